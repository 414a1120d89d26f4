#!/usr/bin/env python3
"""Another mount reads a mapped file while an O_DIRECT transfer of a loop device has pinned the mapping's pages.

Correct: after a read into the mapping, fsync and the other mount both get EIO, or its bytes are saved. A write from the
mapping damages nothing. If the pages were removed locally instead, the other mount gets no old bytes before the fsync.
"""
import mmap
import os
import signal
from concurrent.futures import ThreadPoolExecutor

from harness import Cluster, Result, describe_content, get_outcome, require_condition, run_command, run_reproduction, wait_until
from support_blocked_read import FILE_SIZE, has_blocked_device_transfer, write_uncacheable_file
from support_processes import is_stopped


def transfer_during_revoke(cluster: Cluster, call, is_local: bool = False) -> tuple[str | None, str]:
    """Returns the error of fsync, and the state of the mapped file on mount 2."""
    name = f"{call.__name__}-{is_local}"
    remote_path = cluster.directory / "mnt" / "2" / name
    image = cluster.mounts[1] / f"{name}.img"
    image_content = write_uncacheable_file(image)
    device = run_command("losetup", "--find", "--show", image).stdout.strip()
    descriptor = os.open(device, os.O_RDWR | os.O_DIRECT)
    # The device ends with its last descriptor.
    run_command("losetup", "--detach", device)
    output = os.open(cluster.mounts[0] / name, os.O_RDWR | os.O_CREAT)
    os.ftruncate(output, FILE_SIZE)
    remote = os.open(remote_path, os.O_RDONLY)
    mapping = mmap.mmap(output, FILE_SIZE)
    mapping[:] = stored_content = os.urandom(FILE_SIZE)
    with ThreadPoolExecutor() as executor:
        cluster.send_signal("client-1", signal.SIGSTOP)
        try:
            require_condition(wait_until(lambda: is_stopped(cluster.get_process_id("client-1"))), "the daemon still runs")
            transfer = executor.submit(call, descriptor, [mapping], 0)
            require_condition(wait_until(has_blocked_device_transfer), "the transfer has not started")
            if is_local:
                mmap.mmap(output, mmap.PAGESIZE).close()
            else:
                os.pread(remote, 1, 0)
        finally:
            cluster.send_signal("client-1", signal.SIGCONT)
    require_condition(transfer.result() == FILE_SIZE, f"{name} is short")
    expected_content = image_content if call is os.preadv else stored_content
    if is_local:
        state = describe_content(remote_path, expected_content)
        return get_outcome(os.fsync, output), state
    return get_outcome(os.fsync, output), describe_content(remote_path, expected_content)


def check_behavior(cluster: Cluster) -> Result:
    read_state, write_state = (transfer_during_revoke(cluster, call) for call in (os.preadv, os.pwritev))
    local_state = transfer_during_revoke(cluster, os.preadv, is_local=True)
    is_correct = {read_state, local_state} <= {(None, "intact"), ("EIO", "EIO")} and write_state == (None, "intact")
    return Result(is_correct, "reads: intact or EIO, write: intact", f"reads: {read_state} {local_state}, write: {write_state}")


run_reproduction(check_behavior, "--shards", "1", "--mounts", "3", "--lease", "30s")
