#!/usr/bin/env python3
"""A write changes the modification time, also if a later utimensat() fails or is cancelled.

A job overwrites a file during an outage of the metadata servers of 4 s, and its `touch` of that file is killed.
Correct: after fsync(), rsync on another mount copies the new bytes. WITHOUT_TRIGGER=1 omits the `touch`.
"""
import os
import signal
import time

from harness import ChildCall, Cluster, Result, compare_values, run_command, run_reproduction, write_synced

SERVER_NAMES = [f"metadata-{index}" for index in range(3)]
OLD_TIME_SECONDS = 1_000_000_000


def check_behavior(cluster: Cluster) -> Result:
    writer_path, reader_path = (mount_point / "file" for mount_point in cluster.mounts)
    copy_path = cluster.base_directory / "copy"
    write_synced(writer_path, b"old")
    os.utime(writer_path, (OLD_TIME_SECONDS, OLD_TIME_SECONDS))
    run_command("rsync", "-a", reader_path, copy_path)
    descriptor = os.open(writer_path, os.O_WRONLY)
    os.write(descriptor, b"new")
    for name in SERVER_NAMES:
        cluster.send_signal(name, signal.SIGSTOP)
    if not os.environ.get("WITHOUT_TRIGGER"):
        ChildCall(os.utime, writer_path).wait_for_outcome(0.5)
    time.sleep(3.5)
    for name in SERVER_NAMES:
        cluster.send_signal(name, signal.SIGCONT)
    os.fsync(descriptor)
    os.close(descriptor)
    run_command("rsync", "-a", reader_path, copy_path)
    return compare_values({"content": b"new", "copy": b"new", "has_old_time": False},
                          {"content": reader_path.read_bytes(), "copy": copy_path.read_bytes(),
                           "has_old_time": reader_path.stat().st_mtime == OLD_TIME_SECONDS})


if __name__ == "__main__":
    run_reproduction(check_behavior, "--shards", "1")
