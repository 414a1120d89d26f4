#!/usr/bin/env python3
"""A flock ends with its descriptor, also under a subtree certificate and during a metadata disk read of 1 s.

Correct: another mount gets the lock within 40 s (four leases) after the holder has closed its only descriptor.
With WITHOUT_TRIGGER=1, the certificate has no subtree, and the mount has --subdirectory; the disk is as slow.
"""
import fcntl
import os

from harness import ChildCall, compare_values, get_outcome, run_reproduction, wait_until, write_synced
from support_certificates import start_restricted_mount
from support_slow_store import prepare_cold_store, stall_store


def check_behavior(cluster):
    prepare_cold_store(cluster)
    (cluster.mounts[0] / "team").mkdir()
    write_synced(cluster.mounts[0] / "team" / "lock", b"")
    certificate_options = [] if os.environ.get("WITHOUT_TRIGGER") else ["--subtree", "/team"]
    mount_point = start_restricted_mount(cluster, "team", certificate_options, ["--subdirectory", "/team"])
    locked_marker, exit_marker = cluster.base_directory / "locked", cluster.base_directory / "exit"

    def hold_lock():
        fcntl.flock(os.open(mount_point / "lock", os.O_RDONLY), fcntl.LOCK_EX)
        locked_marker.touch()
        return wait_until(exit_marker.exists)

    holder = ChildCall(hold_lock)
    wait_until(locked_marker.exists)
    with stall_store(cluster):
        exit_marker.touch()
    holder.wait_for_outcome(10)
    os.waitpid(holder.process_id, 0)
    descriptor = os.open(cluster.mounts[0] / "team" / "lock", os.O_RDONLY)
    is_granted = wait_until(lambda: get_outcome(fcntl.flock, descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB) is None, 40)
    return compare_values("granted", "granted" if is_granted else "still locked 40 s after the holder's exit")


run_reproduction(check_behavior, "--mounts", "1", "--shards", "1")
