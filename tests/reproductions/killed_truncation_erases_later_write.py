#!/usr/bin/env python3
"""A process is killed during ftruncate() in a metadata outage. After its exit, another one writes and syncs the file.

Correct: another mount reads the synced write. WITHOUT_TRIGGER=1 omits the truncation.
"""
import os
import signal

from harness import ChildCall, Cluster, Result, compare_values, require_condition, run_reproduction
from support_clients import HAS_TRIGGER


def write_and_sync(descriptor: int) -> None:
    os.pwrite(descriptor, b"new content", 0)
    os.fsync(descriptor)


def check_behavior(cluster: Cluster) -> Result:
    descriptor = os.open(cluster.mounts[0] / "file", os.O_WRONLY | os.O_CREAT)
    # The intent of this write also covers the later one, which therefore needs no server.
    os.write(descriptor, b"old content")
    for index in range(3):
        cluster.send_signal(f"metadata-{index}", signal.SIGSTOP)
    if HAS_TRIGGER:
        truncation = ChildCall(os.ftruncate, descriptor, 0)
        truncation.wait_for_outcome(1)
        require_condition(truncation.receiver.poll(60), "the truncating process did not exit within 60 s")
    write = ChildCall(write_and_sync, descriptor)
    write.receiver.poll(1)
    for index in range(3):
        cluster.send_signal(f"metadata-{index}", signal.SIGCONT)
    outcome = write.wait_for_outcome(60) or "synced"
    return compare_values(("synced", b"new content"), (outcome, (cluster.mounts[1] / "file").read_bytes()))


run_reproduction(check_behavior, "--shards", "1", "--lease", "30s")
