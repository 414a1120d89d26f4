#!/usr/bin/env python3
"""KB703 (W1, W4, L1, L18): the unwritten part of a dead creator's write-once file does not read as zeros.

A job sizes an image with ftruncate, and writes its first half without a sync. The periodic write-back commits that,
and the daemon is killed. A reader on another mount copies the image's known size with `head -c`, before and after
`capfs recover`. Correct: each copy fails or has no zeros. With WITHOUT_TRIGGER=1, the job finishes the image.
"""
import os
import signal
import subprocess
import time

from harness import CAPFS, Result, describe_exit, run_command, run_reproduction
from support_operations import HAS_TRIGGER

HALF_SIZE = 2 << 20


def count_copied_zeros(path):
    """Returns 0 if the copy fails."""
    result = subprocess.run(["head", "-c", str(2 * HALF_SIZE), path], capture_output=True)
    return 0 if result.returncode else result.stdout.count(0)


def check_behavior(cluster):
    writer, reader = cluster.mounts
    run_command(CAPFS, "policy", "set", writer, "--write-once")
    descriptor = os.open(writer / "image", os.O_WRONLY | os.O_CREAT)
    os.ftruncate(descriptor, 2 * HALF_SIZE)
    os.write(descriptor, b"a" * HALF_SIZE)
    time.sleep(8)
    if HAS_TRIGGER:
        cluster.stop_process("client-0", signal.SIGKILL)
    else:
        os.write(descriptor, b"b" * HALF_SIZE)
        os.close(descriptor)
    first_count = count_copied_zeros(reader / "image")
    recovery = describe_exit(run_command(CAPFS, "recover", reader / "image", check=False))
    second_count = count_copied_zeros(reader / "image")
    return Result(first_count == second_count == 0, "no zeros",
                  f"zero_count={first_count}, recover={recovery}, then zero_count={second_count}")


run_reproduction(check_behavior, "--lease", "3s", "--shards", "1")
