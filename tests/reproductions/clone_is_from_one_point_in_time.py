#!/usr/bin/env python3
"""While another mount writes a counter to the first file of a tree and then to the last, no clone has a later value in the last.

A clone of a changing tree may fail, and then leaves no entry. One of an incomplete file always does.
"""
import mmap
import os
import signal
import threading
from pathlib import Path

from harness import CAPFS, Cluster, Result, compare_values, run_command, run_reproduction

FILE_COUNT = 8
SIZE = 128 << 10


def write_counter(directory: Path, value: int) -> None:
    for index in range(FILE_COUNT):
        with open(os.open(directory / str(index), os.O_WRONLY | os.O_CREAT), "wb", buffering=0) as file:
            file.write(bytes([value]) * SIZE)


def is_consistent(directory: Path) -> bool:
    contents = [(directory / str(index)).read_bytes() for index in range(FILE_COUNT)]
    values = [content[0] for content in contents]
    return (contents == [bytes([value]) * SIZE for value in values] and values == sorted(values, reverse=True)
            and values[0] - values[-1] <= 1)


def check_behavior(cluster: Cluster) -> Result:
    origin, worker = cluster.mounts
    (origin / "tree").mkdir()
    (origin / "clones").mkdir()
    write_counter(origin / "tree", 0)
    writer = threading.Thread(target=lambda: [write_counter(origin / "tree", value) for value in range(1, 40)])
    writer.start()
    names: list[str] = []
    while writer.is_alive():
        if run_command(CAPFS, "clone", worker / "tree", worker / f"clones/{len(names)}", check=False).returncode == 0:
            names.append(str(len(names)))
    run_command(CAPFS, "clone", worker / "tree", worker / "clones/last")
    names.append("last")
    checks: list[tuple[object, object]] = [([], [name for name in names if not is_consistent(origin / "clones" / name)])]

    # A store to a mapping stays covered by a write intent while the file is open.
    mapping = mmap.mmap(os.open(origin / "tree/0", os.O_RDWR), 0)
    mapping[0] = 255
    cluster.stop_process("client-0", signal.SIGKILL)
    checks.append((1, run_command(CAPFS, "clone", worker / "tree", worker / "clones/incomplete", check=False).returncode))
    checks.append((sorted(names), sorted(os.listdir(worker / "clones"))))
    return compare_values(*zip(*checks))


run_reproduction(check_behavior, "--shards", "2")
