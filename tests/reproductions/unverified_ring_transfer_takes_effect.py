#!/usr/bin/env python3
"""A daemon that cannot test io_uring assumes the kernel's bug, and refuses transfers before any effect.

Correct: with tracepoints, it refuses only the offset -1. Without them, it refuses all of io_uring, and other calls work.
"""
import io
import mmap
import os

from harness import Cluster, Result, compare_values, require_condition, run_reproduction
from support_blocked_read import FILE_SIZE, write_uncacheable_file
from support_io_uring import IORING_OP_READ, IORING_OP_WRITE, Ring
from support_system_call_filter import SYS_BPF, SYS_IO_URING_SETUP, make_filter_prefix

CURRENT_POSITION = 2**64 - 1


def run_transfers(cluster: Cluster, name: str, *denied_numbers: int) -> dict[str, object]:
    mount_point = cluster.make_local_directory(name)
    require_condition(cluster.start_mount(name, mount_point, make_filter_prefix(*denied_numbers)), f"{name} has not mounted")
    content = write_uncacheable_file(cluster.mounts[0] / name)
    descriptor = os.open(mount_point / name, os.O_RDWR)
    ring = Ring()
    outcomes: dict[str, object] = {
        label: [ring.run_transfer(opcode, descriptor, bytearray(data), 4, offset) for opcode in (IORING_OP_READ, IORING_OP_WRITE)]
        for label, offset, data in (("explicit", 0, content[:4]), ("current", CURRENT_POSITION, b"ring"))}
    outcomes["position"] = os.lseek(descriptor, 0, os.SEEK_CUR)
    output = os.open(mount_point / f"{name}-copy", os.O_RDWR | os.O_CREAT)
    os.ftruncate(output, FILE_SIZE)
    with mmap.mmap(output, FILE_SIZE) as mapping:
        outcomes["ring into mapping"] = ring.run_transfer(IORING_OP_READ, descriptor, mapping, FILE_SIZE, 0)
        io.FileIO(descriptor, closefd=False).readinto(mapping)
    outcomes["is_copy_intact"] = (cluster.mounts[0] / f"{name}-copy").read_bytes() == content
    return outcomes


def check_behavior(cluster: Cluster) -> Result:
    refusals = ["ENOTSUP"] * 2
    expected = {"current": refusals, "position": 0, "ring into mapping": "ENOTSUP", "is_copy_intact": True}
    return compare_values([{"explicit": [4, 4]} | expected, {"explicit": refusals} | expected],
                          [run_transfers(cluster, "traced", SYS_IO_URING_SETUP),
                           run_transfers(cluster, "untraced", SYS_IO_URING_SETUP, SYS_BPF)])


run_reproduction(check_behavior, "--shards", "1", "--mounts", "1")
