#!/usr/bin/env python3
"""Shows where the time of `capfs bench handoff --timeline FILE` goes, on separate machines.

Run `sample OUTPUT` on every machine during the benchmark, and end it with SIGTERM. Then give
`report` the timeline and the samples. The machines' wall clocks must agree within the interval.
"""
import argparse
import bisect
import contextlib
import gzip
import json
import math
import os
import signal
import socket
import sys
import time
from pathlib import Path
from typing import Any

CLOCK_TICKS_PER_SECOND = os.sysconf("SC_CLK_TCK")
PROCESS_SCAN_INTERVAL = 8  # In samples.
# The counters of a sample, after its time in ms. The first seven are CPU time in ms.
COUNTERS = ["busy", "softirq", "iowait", "idle", "steal", "daemons", "benchmark", "received", "sent", "disk_ms", "disk_bytes"]
Counters = dict[str, float]


def find_processes() -> dict[int, str]:
    """Returns the counter of each capfs process, by its ID."""
    processes = {}
    for path in Path("/proc").glob("[0-9]*/cmdline"):
        with contextlib.suppress(OSError):
            arguments = path.read_bytes().split(b"\0")
            if os.path.basename(arguments[0]).startswith(b"capfs"):
                processes[int(path.parent.name)] = "benchmark" if b"bench" in arguments else "daemons"
    return processes


def read_machine_counters(interface: str) -> Counters:
    user, nice, system, idle, iowait, irq, softirq, steal = (
        int(field) * 1000 // CLOCK_TICKS_PER_SECOND for field in Path("/proc/stat").read_text().split()[1:9])
    statistics = Path("/sys/class/net", interface, "statistics")
    disks = [path.read_text().split() for path in Path("/sys/block").glob("[nsv]*/stat")]
    return {
        "busy": user + nice + system + irq + softirq, "softirq": softirq, "iowait": iowait, "idle": idle, "steal": steal,
        "received": int((statistics / "rx_bytes").read_text()), "sent": int((statistics / "tx_bytes").read_text()),
        "disk_ms": max((int(fields[9]) for fields in disks), default=0),
        "disk_bytes": 512 * sum(int(fields[2]) + int(fields[6]) for fields in disks),
    }


def record_samples(output: Path, interface: str, interval: float) -> None:
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(0))
    processes: dict[int, str] = {}
    cpu_times: dict[tuple[int, str], int] = {}
    previous = dict.fromkeys(["time", *COUNTERS], 0.0)
    with gzip.open(output, "wt") as file:
        print(socket.gethostname(), file=file)
        for sample_index in range(sys.maxsize):
            if sample_index % PROCESS_SCAN_INTERVAL == 0:
                processes = find_processes()
            counters = read_machine_counters(interface) | {"time": time.time_ns() // 1_000_000, "daemons": 0, "benchmark": 0}
            for process_id, name in processes.items():
                with contextlib.suppress(OSError):
                    fields = Path(f"/proc/{process_id}/stat").read_text().rsplit(")", 1)[1].split()
                    cpu_times[process_id, name] = (int(fields[11]) + int(fields[12])) * 1000 // CLOCK_TICKS_PER_SECOND
            for (_, name), cpu_time in cpu_times.items():
                counters[name] += cpu_time
            print(*(int(counters[name] - previous[name]) for name in ["time", *COUNTERS]), file=file)
            previous = counters
            time.sleep(interval)


class Machine:
    def __init__(self, path: Path) -> None:
        with gzip.open(path, "rt") as file:
            self.name = file.readline().strip()
            self.rows: list[list[int]] = []
            for line in file:
                increases = [int(field) for field in line.split()]
                self.rows.append([a + b for a, b in zip(increases, self.rows[-1])] if self.rows else increases)

    def interpolate_counters(self, unix_ms: float) -> list[float]:
        index = min(max(bisect.bisect(self.rows, unix_ms, key=lambda row: row[0]), 1), len(self.rows) - 1)
        before, after = self.rows[index - 1], self.rows[index]
        weight = min(max((unix_ms - before[0]) / (after[0] - before[0]), 0), 1)
        return [a + weight * (b - a) for a, b in zip(before[1:], after[1:])]

    def get_increase(self, start_ms: float, end_ms: float) -> Counters:
        start, end = self.interpolate_counters(start_ms), self.interpolate_counters(end_ms)
        return {name: b - a for name, a, b in zip(COUNTERS, start, end)} | {"time": end_ms - start_ms}


def compute_percentile(values: list[float], percent: int) -> float:
    return sorted(values)[max(math.ceil(len(values) * percent / 100), 1) - 1] if values else math.nan


def print_row(*cells: object) -> None:
    print("|", " | ".join(f"{cell:.3g}" if isinstance(cell, float) else str(cell) for cell in cells), "|")


def print_header(*cells: str) -> None:
    print()
    print_row(*cells)
    print("|---" + "|--:" * (len(cells) - 1) + "|")


def print_usage(label: str, increases: list[Counters]) -> None:
    total = {name: sum(increase[name] for increase in increases) for name in ["time", *COUNTERS]}
    cpu_time = total["busy"] + total["iowait"] + total["idle"] + total["steal"]
    if cpu_time <= 0:
        return
    other_time = total["busy"] - total["daemons"] - total["benchmark"]
    shares = [total["daemons"], total["benchmark"], other_time, total["steal"], total["iowait"], total["idle"]]
    print_row(label, total["time"] / len(increases) / 1000, *(f"{share / cpu_time:.0%}" for share in shares),
              f"{total['disk_ms'] / total['time']:.0%}", *(total[name] / total["time"] / 1000 for name in ["received", "sent", "disk_bytes"]))


def print_round(round_data: dict[str, Any], link_rates: dict[str, float], machines: dict[str, Machine]) -> None:
    reads = sorted((read for read in round_data["reads"] if read["is_verified"]), key=lambda read: float(read["end_ms"]))
    origin = round_data["last_write_unix_ms"]
    print(f"\n{round_data['size_bytes'] / 1e6:g} MB, of which {round_data['dirty_bytes'] / 1e6:.0f} MB were dirty; written in "
          f"{round_data['write_ms'] / 1000:.3g} s; {len(reads)} of {len(round_data['reads'])} readers verified")
    if not reads:
        return
    print_header("Seconds after the last `write()`", "Half", "90%", "Last")
    for label, key in [("Told to start", "start_ms"), ("`open()` returned", "opened_ms"), ("Last byte verified", "end_ms")]:
        print_row(label, *(compute_percentile([read[key] for read in reads], percent) / 1000 for percent in (50, 90, 100)))
    if call_reads := [read for read in reads if read["call_median_ms"] is not None]:
        print("\n`read()` of the median reader: median {:.3g} ms, p99 {:.3g} ms".format(
            *(compute_percentile([read[key] for read in call_reads], 50) for key in ["call_median_ms", "call_p99_ms"])))

    cutoff = compute_percentile([read["end_ms"] for read in reads], 90)
    sampled = [(read, machines[name]) for read in reads if (name := read["reader"].split(":")[0]) in machines]
    print_header("Up to the 90%", "Seconds", "CPU: daemons", "Benchmark", "Other", "Stolen", "I/O wait", "Idle", "Disk busy", "In, MB/s", "Out, MB/s", "Disk, MB/s")
    print_usage("Readers in `open()`", [machine.get_increase(origin, origin + min(read["opened_ms"], cutoff)) for read, machine in sampled])
    for label, group in [("Readers in `read()`", sampled), ("The last 1% of them", sampled[-max(len(sampled) // 100, 1):])]:
        print_usage(label, [machine.get_increase(origin + min(read["opened_ms"], cutoff), origin + min(read["end_ms"], cutoff)) for read, machine in group])
    reader_names = {read["reader"].split(":")[0] for read in round_data["reads"]}
    for name in sorted(machines.keys() - reader_names):
        print_usage(name, [machines[name].get_increase(origin, origin + cutoff)])

    print_header("Reader", "End, s", "Link test, MB/s", "CPU-s", "Stolen, s", "Idle, s", "Sent, MB", "From servers, MB")
    for label, (read, machine) in [("The median", entry) for entry in sampled[len(sampled) // 2:][:1]] + [(entry[1].name, entry) for entry in sampled[-5:]]:
        increase = machine.get_increase(origin, origin + read["end_ms"])
        print_row(label, read["end_ms"] / 1000, link_rates.get(read["reader"], math.nan) / 1e6, increase["busy"] / 1000, increase["steal"] / 1000,
                  (increase["idle"] + increase["iowait"]) / 1000, round(increase["sent"] / 1e6), round(read["server_bytes"] / 1e6))


def print_report(timeline: Path, sample_files: list[Path]) -> None:
    machines = {machine.name: machine for machine in map(Machine, sample_files)}
    link_rates: dict[str, float] = {}
    for record in map(json.loads, timeline.read_text().splitlines()):
        if "link_bytes_per_second" in record:
            link_rates = record["link_bytes_per_second"]
            print("Link test: minimum {:.1f}, 10% {:.1f}, median {:.1f} MB/s".format(
                *(compute_percentile(list(link_rates.values()), percent) / 1e6 for percent in (0, 10, 50))))
        else:
            print_round(record, link_rates, machines)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    commands = parser.add_subparsers(dest="command", required=True)
    sample = commands.add_parser("sample", help="Record this machine's counters until SIGTERM")
    sample.add_argument("output", type=Path)
    sample.add_argument("--interface", required=True, help="The network interface that carries capfs's traffic")
    sample.add_argument("--interval", type=float, default=0.25, help="In seconds")
    report = commands.add_parser("report", help="Print Markdown tables for each round")
    report.add_argument("timeline", type=Path)
    report.add_argument("samples", type=Path, nargs="*")
    arguments = parser.parse_args()
    if arguments.command == "sample":
        record_samples(arguments.output, arguments.interface, arguments.interval)
    else:
        print_report(arguments.timeline, arguments.samples)


if __name__ == "__main__":
    main()
