#!/usr/bin/env python3
"""An io_uring read inside a file returns the file's bytes or an error, also if a later part of it fails.

Each case reads a synced file of 2 MiB with one request of exactly that size, whose second mebibyte meets a fault:
its chunk is damaged on the only data server, the reader's daemon is paused past its lease, or a writer dies.
Correct: the result is an error, or a prefix of the file's content. WITHOUT_TRIGGER=1 uses preadv() with the same faults.
"""
import mmap
import os
import signal
import time

from harness import (ChildCall, Cluster, Result, compare_values, get_outcome, require_condition, run_reproduction,
                     write_synced)
from support_io_uring import IORING_OP_READ, Ring

HAS_TRIGGER = os.environ.get("WITHOUT_TRIGGER") != "1"
MIB, LEASE_SECONDS = 1 << 20, 3


def check_read(descriptor: int, content: bytes) -> str:
    buffer = mmap.mmap(-1, len(content))
    if HAS_TRIGGER:
        count = Ring().run_transfer(IORING_OP_READ, descriptor, buffer, len(content), 0)
    else:
        count = get_outcome(os.preadv, descriptor, [buffer], 0)
    print(f"result={count}")
    if isinstance(count, str) or (count > 0 and buffer[:count] == content[:count]):
        return "ok"
    return f"count={count}, second MiB {'repeats the first' if buffer[MIB:] == content[:MIB] else 'differs'}"


def create_file(cluster: Cluster, name: str) -> tuple[int, bytes]:
    """Returns a descriptor on mount 1, which has cached only the first mebibyte, and the file's content."""
    content = os.urandom(2 * MIB)
    write_synced(cluster.mounts[0] / name, content[:MIB])
    require_condition((cluster.mounts[1] / name).read_bytes() == content[:MIB], f"name={name} has another content")
    write_synced(cluster.mounts[0] / name, content[MIB:], os.O_APPEND)
    return os.open(cluster.mounts[1] / name, os.O_RDONLY), content


def read_damaged_chunk(cluster: Cluster) -> str:
    descriptor, content = create_file(cluster, "damaged")
    for path in (cluster.get_state_directory("data-0") / "segments").iterdir():
        if (offset := path.read_bytes().find(content[MIB + 100:MIB + 132])) >= 0:
            with open(path, "r+b") as file:
                os.pwrite(file.fileno(), bytes(32), offset)
    return ChildCall(check_read, descriptor, content).wait_for_outcome(30)


def read_during_pause(cluster: Cluster) -> str:
    descriptor, content = create_file(cluster, "paused")
    cluster.send_signal("data-0", signal.SIGSTOP)
    call = ChildCall(check_read, descriptor, content)
    time.sleep(0.5)
    cluster.send_signal("client-1", signal.SIGSTOP)
    cluster.send_signal("data-0", signal.SIGCONT)
    time.sleep(LEASE_SECONDS + 0.5)
    cluster.send_signal("client-1", signal.SIGCONT)
    return call.wait_for_outcome(30)


def read_during_writer_death(cluster: Cluster) -> str:
    descriptor, content = create_file(cluster, "incomplete")
    cluster.send_signal("data-0", signal.SIGSTOP)
    call = ChildCall(check_read, descriptor, content)
    time.sleep(0.5)
    os.pwrite(os.open(cluster.mounts[0] / "incomplete", os.O_WRONLY), content[MIB:], MIB)
    cluster.stop_process("client-0", signal.SIGKILL)
    cluster.send_signal("data-0", signal.SIGCONT)
    return call.wait_for_outcome(30)


def check_behavior(cluster: Cluster) -> Result:
    actual = {run_case.__name__: run_case(cluster) for run_case in (read_damaged_chunk, read_during_pause, read_during_writer_death)}
    return compare_values(dict.fromkeys(actual, "ok"), actual)


if __name__ == "__main__":
    run_reproduction(check_behavior, "--shards", "1", "--data-servers", "1", "--lease", f"{LEASE_SECONDS}s", "--peers", "off")
