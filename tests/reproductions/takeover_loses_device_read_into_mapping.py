#!/usr/bin/env python3
"""An O_DIRECT read from a device into a shared mapping is saved or gives EIO, also across a takeover (D1, K22, J11, L20).

The source is a loop device whose reads are delayed. The daemon of the mapped file is replaced during the read, by a
takeover, and for a second file by a restart. Correct: the other mount reads the transferred bytes, or fsync fails.
With WITHOUT_TRIGGER=1, the read is delayed for 2 s without a replacement.
"""
import mmap
import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from harness import Cluster, Result, get_outcome, require_condition, run_command, run_reproduction, wait_until
from support_blocked_read import FILE_SIZE, PAGE_SIZE, write_uncacheable_file
from support_operations import HAS_TRIGGER
from support_restart import crash_daemon, take_over_daemon


def has_blocked_transfer() -> bool:
    stacks = (get_outcome(path.read_text) for path in Path("/proc/self/task").glob("*/stack"))
    return any("blkdev_direct_IO" in stack and "fault" not in stack for stack in stacks)


def read_during_replacement(cluster: Cluster, fault: str) -> Result:
    image = cluster.mounts[1] / f"{fault}.image"
    image_content = write_uncacheable_file(image)
    device = run_command("losetup", "--find", "--show", "--read-only", image).stdout.strip()
    source = os.open(device, os.O_RDONLY | os.O_DIRECT)
    # The device ends with its last descriptor.
    run_command("losetup", "--detach", device)
    output = os.open(cluster.mounts[0] / fault, os.O_RDWR | os.O_CREAT)
    os.ftruncate(output, FILE_SIZE)
    mapping = mmap.mmap(output, FILE_SIZE)
    mapping[:] = bytes(FILE_SIZE)
    is_crash = fault == "crash"
    with ThreadPoolExecutor() as executor:
        cluster.send_signal("client-1", signal.SIGSTOP)
        try:
            time.sleep(0.2)
            transfer = executor.submit(os.preadv, source, [mapping], 0)
            require_condition(wait_until(has_blocked_transfer), "the transfer has not started")
            if is_crash:
                os.fsync(output)
                time.sleep(1)
            if not HAS_TRIGGER:
                time.sleep(2)
            elif is_crash:
                crash_daemon(cluster)
            else:
                take_over_daemon(cluster)
        finally:
            cluster.send_signal("client-1", signal.SIGCONT)
    require_condition(transfer.result() == FILE_SIZE, f"the read has returned {transfer.result()}")
    sync_outcome = get_outcome(mapping.flush) or get_outcome(os.fsync, output) or "ok"
    content = get_outcome((cluster.mounts[1] / fault).read_bytes)
    if isinstance(content, str):
        return Result(True, "the transferred bytes or EIO", f"fsync={sync_outcome}, read={content}")
    offsets = range(0, FILE_SIZE, PAGE_SIZE)
    wrong_count = sum(content[offset:offset + PAGE_SIZE] != image_content[offset:offset + PAGE_SIZE] for offset in offsets)
    zero_count = sum(content[offset:offset + PAGE_SIZE] == bytes(PAGE_SIZE) for offset in offsets)
    return Result(wrong_count == 0, "the transferred bytes or EIO",
                  f"fsync={sync_outcome}, {wrong_count} of {len(offsets)} pages are wrong, {zero_count} are zeros")


def check_behavior(cluster: Cluster) -> Result:
    results = {fault: read_during_replacement(cluster, fault) for fault in ("takeover", "crash")}
    return Result(all(result.is_correct for result in results.values()), "the transferred bytes or EIO",
                  {fault: result.actual for fault, result in results.items()})


run_reproduction(check_behavior, "--shards", "1", "--lease", "30s", "--restart-clients")
