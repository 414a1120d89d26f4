#!/usr/bin/env python3
"""Times the handoff of files of several sizes on the links of farm_handoff.py. Run it as root, with TMPDIR on a tmpfs of 60 GB.

The last line is a JSON object for plot_handoff.py, with the slowest reader's milliseconds for each publication and size.
One wrong byte or failed read ends the run.
"""
import argparse
import json
import statistics
from pathlib import Path

from farm_handoff import WRITER_COUNT, time_handoff
from shaped_farm import start_farm

DEFAULT_SIZES = [4000, 10**5, 10**6, 10**7, 10**8, 10**9]
MAX_ROUND_COUNT = 7
MAX_BYTES_PER_FIGURE = 3 * 10**8  # Larger files get fewer rounds.


def run_benchmark() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("capfs", type=Path)
    parser.add_argument("--sizes", nargs="+", type=int, default=DEFAULT_SIZES, help="in bytes")
    parser.add_argument("--readers", type=int, default=24)
    parser.add_argument("--racks", type=int, default=3)
    parser.add_argument("--link-mbit", type=float, default=1000)
    options = parser.parse_args()
    if min(options.sizes) < 1:
        parser.error(f"--sizes must be positive, got {min(options.sizes)}")
    milliseconds: dict[str, dict[int, float]] = {"rename": {}, "open": {}}
    with start_farm(options.capfs.resolve(), WRITER_COUNT + options.readers, options.racks, options.link_mbit * 1e6 / 8) as farm:
        for size in options.sizes:
            round_count = min(MAX_ROUND_COUNT, max(1, MAX_BYTES_PER_FIGURE // size))
            for publication, figures in milliseconds.items():
                seconds = statistics.median(time_handoff(farm, size, stays_open=publication == "open") for _ in range(round_count))
                figures[size] = round(seconds * 1000, 1)
                print(f"{publication}_{size}_ms {figures[size]}", flush=True)
    print(json.dumps({"readers": options.readers, "link_mbit": options.link_mbit, "milliseconds": milliseconds}))


if __name__ == "__main__":
    run_benchmark()
