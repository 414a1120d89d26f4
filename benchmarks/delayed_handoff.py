#!/usr/bin/env python3
"""Times the handoff of small files on links with a delay. Run it as root, with TMPDIR on a tmpfs.

Each figure is the median time of the slowest reader in milliseconds, from the return of the last write(). The last line is a JSON
object with all figures. One wrong byte or failed read ends the run.
"""
import argparse
import contextlib
import json
import statistics
import subprocess
import time
from pathlib import Path

from farm_handoff import WRITER_COUNT, Handoff
from shaped_farm import SWITCH, ShapedFarm

QUEUE_MICROSECONDS = 10_000
PUBLICATIONS = ("rename", "close", "open")


class DelayedFarm(ShapedFarm):
    """All processes are on one `delay_switch`, with an MTU of 1500."""

    def __init__(self, capfs: Path, worker_count: int, link_rate: float, switch_program: Path, round_trip_ms: float) -> None:
        super().__init__(capfs, worker_count, rack_count=1, link_rate=link_rate)
        self.switch_program, self.round_trip_ms = switch_program, round_trip_ms
        self.switch_process: subprocess.Popen[bytes] | None = None

    def create_network(self) -> None:
        self.create_namespaces()
        addresses = {SWITCH: "192.0.2.1", **self.addresses}
        arguments = [round(self.round_trip_ms * 500), self.link_rate * 8 / 1e6, QUEUE_MICROSECONDS,
                     *(f"/proc/{self.namespace_holders[name].pid}/ns/net" for name in addresses)]
        self.switch_process = subprocess.Popen([self.switch_program, *map(str, arguments)], stdout=subprocess.PIPE)
        assert self.switch_process.stdout and self.switch_process.stdout.readline(), f"{self.switch_program} failed"
        for name, address in addresses.items():
            self.run_batch(name, "ip", "link set lo up", f"address add {address}/24 dev link0", "link set link0 up")

    def stop_processes(self) -> None:
        super().stop_processes()
        if self.switch_process:
            self.switch_process.kill()


def time_handoff(farm: ShapedFarm, size: int, publication: str, idle_seconds: float) -> float:
    handoff = Handoff(farm, size)
    time.sleep(idle_seconds)
    handoff.publish_file(stays_open=publication == "open", is_renamed=publication == "rename")
    return handoff.wait_for_readers()


def run_benchmark() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("capfs", type=Path)
    parser.add_argument("delay_switch", type=Path, help="build/bin/delay_switch")
    parser.add_argument("--sizes", nargs="+", type=int, default=[4000, 10**6, 10**7], help="in bytes")
    parser.add_argument("--publications", nargs="+", choices=PUBLICATIONS, default=list(PUBLICATIONS),
                        help="what the writer does before the readers start: close and rename, close, or leave the file open")
    parser.add_argument("--readers", type=int, default=1)
    parser.add_argument("--rounds", type=int, default=11)
    parser.add_argument("--link-mbit", type=float, default=10_000)
    parser.add_argument("--round-trip-ms", type=float, default=2)
    parser.add_argument("--idle-seconds", type=float, default=0.3, help="before each handoff; TCP restarts slow start after 0.2")
    options = parser.parse_args()
    farm = DelayedFarm(options.capfs.resolve(), WRITER_COUNT + options.readers, options.link_mbit * 1e6 / 8,
                       options.delay_switch.resolve(), options.round_trip_ms)
    figures: dict[str, float] = {}
    with contextlib.ExitStack() as cleanup:
        cleanup.callback(farm.stop_processes)
        farm.create_network()
        farm.start_processes()
        for size in options.sizes:
            for publication in options.publications:
                times = [time_handoff(farm, size, publication, options.idle_seconds) * 1000 for _ in range(options.rounds)]
                label = f"{publication}_{size}_ms"
                figures[label] = round(statistics.median(times), 1)
                print(f"{label} {figures[label]} ({min(times):.1f} to {max(times):.1f})", flush=True)
    print(json.dumps(figures))


if __name__ == "__main__":
    run_benchmark()
