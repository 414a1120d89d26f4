#!/usr/bin/env python3
# Expected failure: KB83 (race)
"""FIONREAD and a lock with SEEK_END use the file's size after another mount's change has returned.

docs/kernel-interface.md lists neither under "Where the kernel answers without asking".
Correct: FIONREAD counts the appended bytes, and a lock from the end of a truncated file covers its new end. Either may
also fail, or be documented as an exception (then remove its case).
WITHOUT_TRIGGER=1 makes the changes on the same mount.
"""
import fcntl
import os
import struct
import termios

from harness import ChildCall, compare_values, get_outcome, run_reproduction, write_synced

HAS_TRIGGER = os.environ.get("WITHOUT_TRIGGER") != "1"


def lock_first_appended_byte(path):
    fcntl.lockf(os.open(path, os.O_RDWR), fcntl.LOCK_EX | fcntl.LOCK_NB, 1, 0, os.SEEK_END)


def check_behavior(cluster):
    other_mount = cluster.mounts[1 if HAS_TRIGGER else 0]
    write_synced(cluster.mounts[0] / "grown", b"abc")
    reader = os.open(cluster.mounts[0] / "grown", os.O_RDONLY)
    write_synced(other_mount / "grown", b"defg", os.O_APPEND)
    reply = get_outcome(fcntl.ioctl, reader, termios.FIONREAD, bytes(4))
    actual = {"FIONREAD": 7 if isinstance(reply, str) else struct.unpack("i", reply)[0]}
    write_synced(cluster.mounts[0] / "truncated", b"a" * 1000)
    holder = os.open(cluster.mounts[0] / "truncated", os.O_RDWR)
    os.truncate(other_mount / "truncated", 0)
    is_locked = get_outcome(fcntl.lockf, holder, fcntl.LOCK_EX, 0, 0, os.SEEK_END) is None
    outcome = ChildCall(lock_first_appended_byte, cluster.mounts[1] / "truncated").wait_for_outcome(20)
    actual["second lock at the end"] = "granted" if is_locked and outcome is None else "refused"
    return compare_values({"FIONREAD": 7, "second lock at the end": "refused"}, actual)


run_reproduction(check_behavior, "--shards", "1", has_control=True)
