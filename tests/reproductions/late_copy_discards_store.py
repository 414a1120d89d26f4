#!/usr/bin/env python3
# Variant: CASE=read_write
# Serial: its busy jobs would delay the threads of other scripts on their core
"""A caller of copy_file_range() waits for a busy core after the reply, while another job stores to the copied range.

The second job opens the output with O_RDWR only after the copy is committed, loads the copied bytes, and then stores and loads its own.
The metadata servers are paused for half a second, only to start the busy jobs while the copy waits.
Correct: after msync(), both mounts have the stored bytes. The second job may wait for the copy, but does not fail.
With CASE=read_write, the copying job opens the output with O_RDWR. WITHOUT_TRIGGER=1 starts the second job after the copy has returned.
"""
import mmap
import os
import signal
import time
from pathlib import Path

from harness import ChildCall, Cluster, Result, require_condition, run_reproduction, wait_until, write_synced

HAS_TRIGGER = not os.environ.get("WITHOUT_TRIGGER")
BUSY_JOB_COUNT = 24
SIZE = 1 << 20
# Indexes of the shared state.
IS_BUSY, IS_READY, MAY_COPY, HAS_RETURNED = range(4)


def copy_file(directory: Path, core: int, state: mmap.mmap) -> None:
    source = os.open(directory / "source", os.O_RDONLY)
    output = os.open(directory / "output", (os.O_RDWR if os.environ.get("CASE") == "read_write" else os.O_WRONLY) | os.O_CREAT)
    os.sched_setaffinity(0, {core})
    state[IS_READY] = 1
    wait_until(lambda: state[MAY_COPY], 60)
    os.copy_file_range(source, output, SIZE)
    state[HAS_RETURNED] = 1
    time.sleep(3600)


def run_busy_job(core: int, gate: int, state: mmap.mmap) -> None:
    os.sched_setaffinity(0, {core})
    while os.read(gate, 1):
        while state[IS_BUSY]:
            pass


def store_bytes(path: Path, state: mmap.mmap) -> list[bytes]:
    """Returns the first byte before the store, after it, and after the copy has returned."""
    require_condition(wait_until(lambda: path.stat().st_size == SIZE, 10), "the copy was not committed within 10 s")
    wait_until(lambda: HAS_TRIGGER or state[HAS_RETURNED], 60)
    mapping = mmap.mmap(os.open(path, os.O_RDWR), 0)
    loads = [mapping[:1]]
    mapping[:1] = b"s"
    loads.append(mapping[:1])
    state[IS_BUSY] = 0
    require_condition(wait_until(lambda: state[HAS_RETURNED], 60), "the copy has not returned within 60 s")
    mapping.flush()
    return [*loads, mapping[:1]]


def check_behavior(cluster: Cluster) -> Result:
    cores = sorted(os.sched_getaffinity(0))
    core = cores[os.getpid() % len(cores)]
    os.sched_setaffinity(0, set(cores) - {core})
    state, (receiver, gate) = mmap.mmap(-1, 4), os.pipe()
    for _ in range(BUSY_JOB_COUNT):
        ChildCall(run_busy_job, core, receiver, state)
    write_synced(cluster.mounts[1] / "source", b"c" * SIZE)
    copier = ChildCall(copy_file, cluster.mounts[1], core, state)
    require_condition(wait_until(lambda: state[IS_READY], 30), "the copying job is not ready")
    time.sleep(0.5)
    for index in range(3):
        cluster.send_signal(f"metadata-{index}", signal.SIGSTOP)
    state[MAY_COPY] = 1
    wait_until(lambda: "fuse_copy_file_range" in Path(f"/proc/{copier.process_id}/stack").read_text(), 3)
    time.sleep(0.2)
    state[IS_BUSY] = 1
    os.write(gate, bytes(BUSY_JOB_COUNT))
    time.sleep(0.3)
    for index in range(3):
        cluster.send_signal(f"metadata-{index}", signal.SIGCONT)
    loads = ChildCall(store_bytes, cluster.mounts[1] / "output", state).wait_for_outcome(90)
    state[IS_BUSY] = 0
    require_condition(isinstance(loads, list) or loads in ("SIGBUS", "EIO"), f"the second job has ended with {loads}")
    actual = [*loads, (cluster.mounts[0] / "output").read_bytes()[:1]] if isinstance(loads, list) else loads
    expected = [b"c", b"s", b"s", b"s"]
    return Result(actual == expected, expected, actual)


run_reproduction(check_behavior, "--shards", "1")
