#!/usr/bin/env python3
"""After a paused daemon has continued, sendfile and copy_file_range do not report an old end of file.

Mount 1's daemon is paused past its lease, and mount 0 appends to a log and syncs it. A first job on mount 1 starts a
sendfile of another file during the pause. The daemon continues, and its new session takes 2 s to open, because the
metadata servers are paused for that time. Meanwhile a second job reads at the log's old end of file.
(Without the servers' pause, the same happens for some milliseconds after about one pause in eight.)
Correct: the second job's calls return the appended bytes, block or fail.
WITHOUT_TRIGGER=1 leaves the first job out.
"""
import os
import signal
import time

from harness import ChildCall, compare_values, run_reproduction, write_synced

HAS_TRIGGER = os.environ.get("WITHOUT_TRIGGER") != "1"
OLD_SIZE, APPENDED_SIZE = 200000, 1000


def signal_metadata_servers(cluster, signal_number):
    for index in range(3):
        cluster.send_signal(f"metadata-{index}", signal_number)


def check_behavior(cluster):
    for name in ("log", "other", "copy"):
        write_synced(cluster.mounts[0] / name, b"a" * OLD_SIZE)
    log, other = (os.open(cluster.mounts[1] / name, os.O_RDONLY) for name in ("log", "other"))
    copy, local_copy = os.open(cluster.mounts[1] / "copy", os.O_WRONLY), os.memfd_create("copy")
    cluster.send_signal("client-1", signal.SIGSTOP)
    try:
        write_synced(cluster.mounts[0] / "log", b"b" * APPENDED_SIZE, os.O_APPEND)
        if HAS_TRIGGER:
            ChildCall(os.sendfile, local_copy, other, 0, OLD_SIZE)
        time.sleep(0.3)
        signal_metadata_servers(cluster, signal.SIGSTOP)
        cluster.send_signal("client-1", signal.SIGCONT)
        time.sleep(0.5)
        calls = {"sendfile": ChildCall(os.sendfile, local_copy, log, OLD_SIZE, APPENDED_SIZE),
                 "copy_file_range": ChildCall(os.copy_file_range, log, copy, APPENDED_SIZE, OLD_SIZE)}
        time.sleep(1.5)
    finally:
        cluster.send_signal("client-1", signal.SIGCONT)
        signal_metadata_servers(cluster, signal.SIGCONT)
    outcomes = {name: call.wait_for_outcome(20) for name, call in calls.items()}
    print(f"outcomes={outcomes}")
    actual = {name: "end of file" if outcome == 0 else "ok" for name, outcome in outcomes.items()}
    return compare_values(dict.fromkeys(actual, "ok"), actual)


run_reproduction(check_behavior, "--shards", "1")
