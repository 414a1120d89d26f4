#!/usr/bin/env python3
"""RWF_APPEND overwrites nothing, also in a 32-bit program that uses AIO.

Correct: the append lands after the other mount's synced bytes, or fails without changing the file.
WITHOUT_TRIGGER=1 makes the same call from this 64-bit process.
"""
import os
from pathlib import Path

from harness import compare_values, run_command, run_reproduction, write_synced
from support_io_uring import IOCB_CMD_PWRITE, AioContext

HAS_TRIGGER = os.environ.get("WITHOUT_TRIGGER") != "1"


def check_behavior(cluster):
    program = cluster.base_directory / "append"
    run_command("gcc", "-m32", "-O1", "-static", "-nostdlib", "-fno-pie", "-o", program,
                Path(__file__).with_name("support_aio_append_32_bit.c"))
    descriptor = os.open(cluster.mounts[0] / "log", os.O_WRONLY | os.O_CREAT)
    os.write(descriptor, b"AAAA")
    write_synced(cluster.mounts[1] / "log", b"BBBB", os.O_APPEND)
    if HAS_TRIGGER:
        is_written = run_command(program, stdin=descriptor, check=False).returncode == 0
    else:
        is_written = AioContext().run_transfer(IOCB_CMD_PWRITE, descriptor, bytearray(b"CC"), 2, 0, os.RWF_APPEND) == 2
    return compare_values(b"AAAABBBBCC" if is_written else b"AAAABBBB", (cluster.mounts[1] / "log").read_bytes())


run_reproduction(check_behavior, "--shards", "1", has_control=True)
