#!/usr/bin/env python3
"""A write of several requests sleeps in a page fault of its buffer, and ends short after another mount has rewritten the file.

A job on mount 1 appends a header and a mapped input to `output` with one writev(). The input's writer on mount 2 is paused, so
the fault waits for a lease, and then fails. Meanwhile mount 0 rewrites `output` with 100 bytes, and a server on mount 1 sends it.
Correct: after the job's call has returned, sendfile() gives the bytes that read() gives, or fails.
WITHOUT_TRIGGER=1 rewrites `output` only after the job's call has returned.
"""
import mmap
import os
import signal
import time
from pathlib import Path

from harness import ChildCall, Cluster, Result, get_outcome, require_condition, run_reproduction, wait_until, write_synced

HAS_TRIGGER = not os.environ.get("WITHOUT_TRIGGER")
MIB = 1 << 20
OLD_SIZE = 8192
CONTENT = b"n" * 100


def send_file(descriptor: int) -> bytes:
    output = os.memfd_create("output")
    return os.pread(output, os.sendfile(output, descriptor, 0, 4 * MIB), 0)


def write_output(path: Path, mapping: mmap.mmap) -> int:
    header = mmap.mmap(-1, MIB)
    header.write(b"h" * MIB)
    return os.writev(os.open(path, os.O_WRONLY | os.O_APPEND), [header, mapping])


def describe_bytes(content: object) -> object:
    return f"size={len(content)} zero_count={content.count(0)}" if isinstance(content, bytes) else content


def check_behavior(cluster: Cluster) -> Result:
    retrying, worker, paused = (cluster.directory / "mnt" / str(index) for index in range(3))
    write_synced(retrying / "input", b"i" * MIB)
    write_synced(retrying / "output", b"o" * OLD_SIZE)
    served = os.open(worker / "output", os.O_RDONLY)
    mapping = mmap.mmap(os.open(worker / "input", os.O_RDONLY), 0, prot=mmap.PROT_READ)
    os.write(os.open(paused / "input", os.O_WRONLY), b"j" * MIB)
    cluster.send_signal("client-2", signal.SIGSTOP)
    try:
        job = ChildCall(write_output, worker / "output", mapping)
        require_condition(wait_until(lambda: (retrying / "output").stat().st_size == OLD_SIZE + MIB, 5), "the header was not written")
        outcome = None if HAS_TRIGGER else job.wait_for_outcome(60)
        write_synced(retrying / "output", CONTENT, os.O_TRUNC)
        require_condition(send_file(served) == CONTENT, "the first sendfile() is wrong")
        print(f"writev={outcome or job.wait_for_outcome(60)}")
    finally:
        cluster.send_signal("client-2", signal.SIGCONT)
    time.sleep(1)
    sent = get_outcome(send_file, served)
    expected = (retrying / "output").read_bytes()
    return Result(sent == expected or isinstance(sent, str), describe_bytes(expected), describe_bytes(sent))


run_reproduction(check_behavior, "--shards", "1", "--mounts", "3")
