#!/usr/bin/env python3
"""With a stopped daemon, sendfile and copy_file_range do not report an old end of file.

A job has a file open on mount 1, which is then detached with `umount -l`. Its daemon, which keeps serving the open
file, is paused past its lease while the watchdog runs. Mount 0 appends and syncs.
Correct: a transfer at the old end of file returns the appended bytes, blocks or fails.
WITHOUT_TRIGGER=1 leaves `umount -l` out.
"""
import os
import signal

from harness import (MNT_DETACH, ChildCall, compare_values, require_condition, run_reproduction, unmount_path,
                     write_synced)

HAS_TRIGGER = os.environ.get("WITHOUT_TRIGGER") != "1"
OLD_SIZE, APPENDED_SIZE = 200000, 1000


def check_behavior(cluster):
    write_synced(cluster.mounts[0] / "log", b"a" * OLD_SIZE)
    descriptor = os.open(cluster.mounts[1] / "log", os.O_RDONLY)
    copy = os.open(cluster.mounts[1] / "copy", os.O_WRONLY | os.O_CREAT)
    local_copy = os.memfd_create("copy")
    require_condition(os.sendfile(local_copy, descriptor, 0, OLD_SIZE) == OLD_SIZE, "the first sendfile was short")
    if HAS_TRIGGER:
        require_condition(unmount_path(cluster.mounts[1], MNT_DETACH), "umount -l has failed")
    cluster.send_signal("client-1", signal.SIGSTOP)
    try:
        write_synced(cluster.mounts[0] / "log", b"b" * APPENDED_SIZE, os.O_APPEND)
        calls = {"sendfile": (os.sendfile, local_copy, descriptor, OLD_SIZE, APPENDED_SIZE),
                 "copy_file_range": (os.copy_file_range, descriptor, copy, APPENDED_SIZE, OLD_SIZE)}
        outcomes = {name: ChildCall(*call).wait_for_outcome(2) for name, call in calls.items()}
    finally:
        cluster.send_signal("client-1", signal.SIGCONT)
    actual = {name: "end of file" if outcome == 0 else "ok" for name, outcome in outcomes.items()}
    return compare_values(dict.fromkeys(actual, "ok"), actual)


run_reproduction(check_behavior, "--shards", "1", "--lease", "3s")
