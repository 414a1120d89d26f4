#!/usr/bin/env python3
"""An AIO read into private memory succeeds, also if its batch reads a local file into a shared mapping.

WITHOUT_TRIGGER=1 reads the local file into private memory too.
"""
import mmap
import os
import struct

from harness import Cluster, Result, compare_values, run_reproduction
from support_blocked_read import PAGE_SIZE, write_uncacheable_file
from support_io_uring import IOCB_CMD_PREAD, AioContext, convert_result, get_address, run_system_call

HAS_TRIGGER = os.environ.get("WITHOUT_TRIGGER") != "1"
SYS_IO_GETEVENTS, SYS_IO_SUBMIT = 208, 209


def check_behavior(cluster: Cluster) -> Result:
    write_uncacheable_file(cluster.mounts[1] / "input")
    (cluster.base_directory / "local").write_bytes(os.urandom(PAGE_SIZE))
    output = os.open(cluster.mounts[0] / "output", os.O_RDWR | os.O_CREAT)
    os.ftruncate(output, PAGE_SIZE)
    mapping = mmap.mmap(output, PAGE_SIZE)
    reads = [(cluster.base_directory / "local", mapping if HAS_TRIGGER else bytearray(PAGE_SIZE)),
             (cluster.mounts[0] / "input", bytearray(PAGE_SIZE))]
    blocks = [bytearray(struct.pack("QIIHhIQQq16x", index, 0, 0, IOCB_CMD_PREAD, 0, os.open(path, os.O_RDONLY),
                                    get_address(buffer), PAGE_SIZE, 0)) for index, (path, buffer) in enumerate(reads)]
    pointers, events, context = bytearray(struct.pack("2Q", *map(get_address, blocks))), bytearray(64), AioContext()
    run_system_call(SYS_IO_SUBMIT, context.identifier, 2, get_address(pointers))
    run_system_call(SYS_IO_GETEVENTS, context.identifier, 2, 2, get_address(events), 0)
    results = [convert_result(event[2]) for event in sorted(struct.iter_unpack("QQqq", events))]
    return compare_values([PAGE_SIZE] * 2, results)


run_reproduction(check_behavior, "--shards", "1")
