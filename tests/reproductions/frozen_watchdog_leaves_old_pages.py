#!/usr/bin/env python3
# Expected failure: KB3 (race)
"""A mount whose daemon and watchdog are both stopped serves no old page.

A suspend or the pause of a virtual machine has the same effect until the watchdog runs again (KB4).
Correct: after another mount's synced overwrite, a load from a mapping and sendfile return the new bytes, block or fail.
WITHOUT_TRIGGER=1 stops only the daemon.
"""
import mmap
import os
import signal
from pathlib import Path

from harness import (ChildCall, Cluster, Result, compare_values, require_condition, run_reproduction, wait_until,
                     write_synced)
from support_processes import is_stopped_or_blocked

HAS_TRIGGER = os.environ.get("WITHOUT_TRIGGER") != "1"


def read_with_sendfile(descriptor: int) -> bytes:
    copy = os.memfd_create("copy")
    return os.pread(copy, os.sendfile(copy, descriptor, 0, 3), 0)


def check_behavior(cluster: Cluster) -> Result:
    write_synced(cluster.mounts[0] / "file", b"old")
    mount_point = cluster.make_local_directory("mount")
    daemon = cluster.start_mount("worker", mount_point)
    require_condition(daemon is not None, "the client has not mounted")
    descriptor = os.open(mount_point / "file", os.O_RDONLY)
    mapping = mmap.mmap(descriptor, 0, prot=mmap.PROT_READ)
    require_condition(mapping[:] == b"old", "the first load returned other bytes")
    watchdog_id = int(Path(f"/proc/{daemon.pid}/task/{daemon.pid}/children").read_text().split()[0])
    process_ids = [daemon.pid, watchdog_id] if HAS_TRIGGER else [daemon.pid]
    try:
        for process_id in process_ids:
            os.kill(process_id, signal.SIGSTOP)
        require_condition(wait_until(lambda: all(map(is_stopped_or_blocked, process_ids))), f"process_ids={process_ids} still run")
        write_synced(cluster.mounts[0] / "file", b"new")
        outcomes = {"mapping": ChildCall(lambda: mapping[:]).wait_for_outcome(3),
                    "sendfile": ChildCall(read_with_sendfile, descriptor).wait_for_outcome(3)}
    finally:
        for process_id in process_ids:
            os.kill(process_id, signal.SIGCONT)
    return compare_values({"old": []}, {"old": [name for name, outcome in outcomes.items() if outcome == b"old"]})


run_reproduction(check_behavior, "--shards", "1", "--mounts", "1", "--lease", "3s")
