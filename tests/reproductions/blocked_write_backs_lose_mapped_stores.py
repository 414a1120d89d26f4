#!/usr/bin/env python3
"""A running client that reaches the metadata servers loses no store while its flushes wait for the data servers.

Two of three data servers are down for 35 s. One job's scattered writes fill the dirty memory of mount 0, where other jobs have
stored to 16 mapped files of one shard and to one of another shard. Mount 1 reads the 16 files, and then the last one.
Correct: after the outage, all files are intact. WITHOUT_TRIGGER=1 uses 15 files instead of 16.
"""
import mmap
import os
import signal
import time
from pathlib import Path

from harness import ChildCall, Cluster, Result, describe_content, get_outcome, require_condition, run_reproduction
from support_data import HAS_TRIGGER, MIB

CONTENT = os.urandom(MIB)
PAGE_SIZE = 4096


def make_directories(mount: Path) -> list[str]:
    """Returns the names of three directories on different shards."""
    names = {}
    for name in map(str, range(3)):
        (mount / name).mkdir()
        names[(mount / name).stat().st_ino >> 48] = name
    require_condition(len(names) == 3, f"shards={names}, expected three")
    return [names[shard_id] for shard_id in (1, 2, 0)]


def write_scattered(path: Path) -> None:
    descriptor = os.open(path, os.O_WRONLY | os.O_CREAT)
    for index in range(8000):
        os.pwrite(descriptor, CONTENT[:128 * 1024], index * MIB)


def read_after_signal(start_descriptor: int, delay_seconds: int, path: Path) -> str:
    os.read(start_descriptor, 1)
    time.sleep(delay_seconds)
    return describe_content(path, CONTENT[:64 * PAGE_SIZE])


def stop_data_servers(cluster: Cluster) -> None:
    for name in ("data-1", "data-2"):
        cluster.stop_process(name, signal.SIGKILL)
    time.sleep(35)
    for name in ("data-1", "data-2"):
        cluster.start_process(name)


def check_behavior(cluster: Cluster) -> Result:
    writer, reader = cluster.mounts
    first, second, _ = make_directories(writer)
    names = [f"{first}/mapped-{index}" for index in range(16 if HAS_TRIGGER else 15)] + [f"{second}/mapped"]
    outage = ChildCall(stop_data_servers, cluster)  # It must inherit no descriptor, because close() waits for the write-back.
    descriptors = [os.open(writer / name, os.O_RDWR | os.O_CREAT) for name in names]
    for descriptor in descriptors:
        os.ftruncate(descriptor, 64 * PAGE_SIZE)
    time.sleep(3)
    unrelated = os.open(writer / second / "unrelated", os.O_WRONLY | os.O_CREAT)
    os.write(unrelated, CONTENT)
    ChildCall(write_scattered, writer / first / "image")
    start_reader, start_writer = os.pipe()
    readers = [ChildCall(read_after_signal, start_reader, 2 if name == names[-1] else 1, reader / name) for name in names]
    time.sleep(7)
    mappings = [mmap.mmap(descriptor, 0) for descriptor in descriptors]
    for mapping in mappings:
        mapping[:] = CONTENT[:64 * PAGE_SIZE]
    os.write(start_writer, bytes(len(readers)))
    require_condition(outage.wait_for_outcome(60) is None, "the data servers did not restart")
    actual = {"fsync": get_outcome(os.fsync, unrelated) or "ok", "unrelated": describe_content(reader / second / "unrelated", CONTENT),
              "mapped": sorted({call.wait_for_outcome(60) for call in readers})}
    for path in (cluster.directory / "log").glob("*.log"):
        print(*(f"{path.name}: {line[:220]}\n" for line in path.read_text().splitlines()
                if any(word in line for word in ("evicting", "lapsed", "has ended", "has lost", "watchdog"))), sep="", end="")
    expected = {"fsync": "ok", "unrelated": "intact", "mapped": ["intact"]}
    return Result(actual == expected, expected, actual)


run_reproduction(check_behavior, timeout_seconds=90)
