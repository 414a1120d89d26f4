#!/usr/bin/env python3
"""An O_DIRECT read from a loop device into a mapping takes 4 s, and its mount overwrites the last byte of the mapped file meanwhile.

That write removes the pinned pages, and the idle check releases their mapped ranges. Another mount starts to read the file after 3 s.
Correct (B8, K22): a read of that mount after the transfer has returned gets the transfer's bytes or EIO, and never the old ones.
WITHOUT_TRIGGER=1 omits that write.
"""
# Expected failure: KB740 (race)
import mmap
import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor

from harness import Cluster, Result, get_outcome, require_condition, run_command, run_reproduction, wait_until
from support_blocked_read import FILE_SIZE, has_blocked_device_transfer, write_uncacheable_file
from support_clients import HAS_TRIGGER
from support_processes import is_stopped

ROUND_COUNT = 3


def read_after_transfer(cluster: Cluster, name: str) -> str:
    image = cluster.mounts[1] / f"{name}.img"
    image_content = write_uncacheable_file(image)
    device = run_command("losetup", "--find", "--show", image).stdout.strip()
    descriptor = os.open(device, os.O_RDWR | os.O_DIRECT)
    # The device ends with its last descriptor.
    run_command("losetup", "--detach", device)
    output = os.open(cluster.mounts[0] / name, os.O_RDWR | os.O_CREAT)
    os.ftruncate(output, FILE_SIZE)
    remote = os.open(cluster.directory / "mnt" / "2" / name, os.O_RDONLY | os.O_DIRECT)
    mapping = mmap.mmap(output, FILE_SIZE)
    mapping[:] = os.urandom(FILE_SIZE)

    def transfer_and_read() -> bytes | str:
        require_condition(os.preadv(descriptor, [mapping], 0) == FILE_SIZE, "the transfer is short")
        return get_outcome(os.pread, remote, 16, 0)

    with ThreadPoolExecutor() as executor:
        cluster.send_signal("client-1", signal.SIGSTOP)
        try:
            require_condition(wait_until(lambda: is_stopped(cluster.get_process_id("client-1"))), "the daemon still runs")
            transfer = executor.submit(transfer_and_read)
            require_condition(wait_until(has_blocked_device_transfer), "the transfer has not started")
            if HAS_TRIGGER:
                os.pwrite(output, b"x", FILE_SIZE - 1)
            time.sleep(3)
            executor.submit(get_outcome, os.pread, remote, 16, 0)
            time.sleep(1)
        finally:
            cluster.send_signal("client-1", signal.SIGCONT)
    outcome = transfer.result()
    return outcome if isinstance(outcome, str) else "new bytes" if outcome == image_content[:16] else "old bytes"


def check_behavior(cluster: Cluster) -> Result:
    states = [read_after_transfer(cluster, f"file-{index}") for index in range(ROUND_COUNT)]
    return Result(set(states) <= {"new bytes", "EIO"}, "new bytes or EIO", states)


run_reproduction(check_behavior, "--shards", "1", "--mounts", "3", "--lease", "30s")
