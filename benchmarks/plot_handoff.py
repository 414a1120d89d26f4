#!/usr/bin/env python3
"""Plots the median and range of runs of handoff_by_size.py, and writes the SVG to standard output. Requires gnuplot."""
import argparse
import json
import statistics
import subprocess
from pathlib import Path
from typing import Any

SERIES = {"rename": ("Closed and renamed", "#d55e00", 5), "open": ("Kept open", "#0072b2", 7)}  # Title, color and point type.
SETTINGS = """
set terminal svg size 720,420 font "sans-serif,13" background "white"
set logscale xy
set xrange [2e3:2e9]
set yrange [0.5:4e4]
set xtics ("4 KB" 4e3, "100 KB" 1e5, "1 MB" 1e6, "10 MB" 1e7, "100 MB" 1e8, "1 GB" 1e9) nomirror
set ytics ("1 ms" 1, "10 ms" 10, "100 ms" 100, "1 s" 1e3, "10 s" 1e4) nomirror
set xlabel "File size"
set ylabel "Handoff time of the slowest reader"
set border 3
set grid linetype 1 linecolor "#dddddd"
set key top left reverse Left
"""


def format_data_block(runs: list[Any], publication: str) -> str:
    rows = []
    for size in runs[0]["milliseconds"][publication]:
        values = [run["milliseconds"][publication][size] for run in runs]
        rows.append(f"{size} {statistics.median(values)} {min(values)} {max(values)}")
    return "\n".join([f"${publication} << END", *rows, "END"])


def plot_runs() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("runs", type=Path, help="a file with the last line of each run")
    options = parser.parse_args()
    runs = [json.loads(line) for line in options.runs.read_text().splitlines() if line.strip()]
    setups = {(int(run["readers"]), float(run["link_mbit"])) for run in runs}
    if len(setups) != 1:
        parser.error(f"{options.runs} must have runs with one pair of readers and link_mbit, got {sorted(setups)}")
    reader_count, link_mbit = setups.pop()
    curves = [f'${publication} with yerrorlines linecolor "{color}" linewidth 2 pointtype {point_type} pointsize 0.6 title "{title}"'
              for publication, (title, color, point_type) in SERIES.items()]
    curves.append(f'x * {8e-3 / link_mbit} linecolor "#555555" dashtype 2 title "Size / link rate"')
    commands = [SETTINGS, f'set title "{reader_count} readers on links of {link_mbit / 1000:g} Gbit/s"', "set samples 20",
                *(format_data_block(runs, publication) for publication in SERIES), "plot " + ", ".join(curves)]
    subprocess.run(["gnuplot"], input="\n".join(commands), text=True, check=True)


if __name__ == "__main__":
    plot_runs()
