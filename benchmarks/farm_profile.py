#!/usr/bin/env python3
"""Runs scenarios of farm_handoff.py, and prints where the time of each handoff goes. Run it in the same way.

Times are in ms from the return of the last write(). Rates are in percent of the link rate, for consecutive intervals of that time.
"""
import argparse
import statistics
import threading
import time
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path

from farm_handoff import SCENARIOS, WRITER_COUNT, Timeline, timelines
from shaped_farm import DATA_NAMES, SWITCH, ShapedFarm, start_farm

SAMPLE_INTERVAL_SECONDS = 0.01
INTERVAL_COUNT = 10


@dataclass
class Sample:
    time: float
    sent_bytes: dict[str, int]
    received_bytes: dict[str, int]
    idle_ticks: int
    total_ticks: int


def read_sample(farm: ShapedFarm) -> Sample:
    rows = Path(f"/proc/{farm.namespace_holders[SWITCH].pid}/net/dev").read_text().splitlines()[2:]
    counters = {name.strip(): fields.split() for name, _, fields in (row.partition(":") for row in rows)}
    with open("/proc/stat") as statistics_file:
        ticks = [int(field) for field in statistics_file.readline().split()[1:9]]
    # The switch receives what a machine sends.
    return Sample(time.monotonic(), {name: int(fields[0]) for name, fields in counters.items()},
                  {name: int(fields[8]) for name, fields in counters.items()}, ticks[3], sum(ticks))


def collect_samples(farm: ShapedFarm, samples: list[Sample], stop_event: threading.Event) -> None:
    while not stop_event.wait(SAMPLE_INTERVAL_SECONDS):
        samples.append(read_sample(farm))


def print_phases(runs: list[Timeline]) -> None:
    def format_median(get_time: Callable[[Timeline], float]) -> str:
        return f"{statistics.median(get_time(run) - run.last_write_time for run in runs) * 1000:.0f}"

    def format_quantiles(get_times: Callable[[Timeline], list[float]]) -> str:
        return "/".join(format_median(lambda run: sorted(get_times(run))[(len(run.end_times) - 1) * percent // 100])
                        for percent in (50, 90, 100))

    print(f" start={format_median(lambda run: run.start_time)} published={format_median(lambda run: run.publication_time)}",
          f"open={format_quantiles(lambda run: run.open_times)} end={format_quantiles(lambda run: run.end_times)}")


def print_rates(farm: ShapedFarm, run: Timeline, samples: list[Sample]) -> None:
    step_seconds = (max(run.end_times) - run.last_write_time) / INTERVAL_COUNT
    if step_seconds < 3 * SAMPLE_INTERVAL_SECONDS:
        return
    bounds = [min(samples, key=lambda sample: abs(sample.time - run.last_write_time - index * step_seconds))
              for index in range(INTERVAL_COUNT + 1)]
    intervals = [(first, second) for first, second in zip(bounds, bounds[1:]) if first is not second]
    for label, names, field in (("writer", farm.worker_names[:1], "sent_bytes"), ("servers", DATA_NAMES, "sent_bytes"),
                                ("readers", farm.worker_names[-len(run.end_times):], "received_bytes")):
        rates = (statistics.mean(getattr(second, field)[name] - getattr(first, field)[name] for name in names)
                 / (second.time - first.time) / farm.link_rate for first, second in intervals)
        print(f" {label}", *(f"{100 * rate:.0f}" for rate in rates), end=";")
    print(" cpu", *(100 - 100 * (second.idle_ticks - first.idle_ticks) // max(1, second.total_ticks - first.total_ticks)
                    for first, second in intervals))


def profile_scenarios() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("capfs", type=Path)
    parser.add_argument("--scenarios", nargs="+", choices=SCENARIOS, default=["dirty"])
    parser.add_argument("--readers", type=int, default=24)
    parser.add_argument("--racks", type=int, default=3)
    parser.add_argument("--link-mbit", type=float, default=1000)
    options = parser.parse_args()
    with start_farm(options.capfs.resolve(), WRITER_COUNT + options.readers, options.racks, options.link_mbit * 1e6 / 8) as farm:
        for name in options.scenarios:
            samples: list[Sample] = []
            stop_event = threading.Event()
            sampler = threading.Thread(target=collect_samples, args=(farm, samples, stop_event), daemon=True)
            timelines.clear()
            sampler.start()
            figures = SCENARIOS[name](farm)
            stop_event.set()
            sampler.join()
            print(*(f"{label}={value:.2f}" for label, value in figures.items()), end="")
            print_phases([run for run in timelines if run.size == timelines[0].size])
            print_rates(farm, timelines[len(timelines) // 2], samples)


if __name__ == "__main__":
    profile_scenarios()
