#!/usr/bin/env python3
"""Sendfile does not report an old end of file while the daemon is paused and another job is frozen.

A first job on mount 1 waits at the read gate of a log, and is frozen there, as by `docker pause`. The daemon admits the
call and opens the gate. Later, the daemon is paused past its lease, and mount 0 appends to the log and syncs it.
A second job on mount 1 then reads at the old end of file.
Correct: the second job's calls return the appended bytes, block or fail.
WITHOUT_TRIGGER=1 thaws the first job before the daemon is paused.
"""
import contextlib
import os
import signal
import time
from collections.abc import Iterator
from pathlib import Path

from harness import ChildCall, Cluster, Result, compare_values, require_condition, run_reproduction, wait_until, write_synced

HAS_TRIGGER = os.environ.get("WITHOUT_TRIGGER") != "1"
OLD_SIZE, APPENDED_SIZE = 200000, 1000


@contextlib.contextmanager
def create_freezer_cgroup() -> Iterator[Path]:
    """Yields a new child of this process's version 1 freezer cgroup."""
    rows = [line.split(":") for line in Path("/proc/self/cgroup").read_text().splitlines()]
    parents = [row[2] for row in rows if row[1] == "freezer"]
    require_condition(bool(parents), "the version 1 freezer is not mounted")
    cgroup = Path(f"/sys/fs/cgroup/freezer{parents[0]}/capfs-test-{os.getpid()}")
    cgroup.mkdir()
    try:
        yield cgroup
    finally:
        (cgroup / "freezer.state").write_text("THAWED")
        wait_until(lambda: not (cgroup / "tasks").read_text())
        cgroup.rmdir()


def signal_metadata_servers(cluster: Cluster, signal_number: int) -> None:
    for index in range(3):
        cluster.send_signal(f"metadata-{index}", signal_number)


def check_behavior(cluster: Cluster) -> Result:
    write_synced(cluster.mounts[0] / "log", b"a" * (OLD_SIZE - APPENDED_SIZE))
    log, copy = os.open(cluster.mounts[1] / "log", os.O_RDONLY), os.memfd_create("copy")
    write_synced(cluster.mounts[0] / "log", b"a" * APPENDED_SIZE, os.O_APPEND)
    with create_freezer_cgroup() as cgroup:
        # The pause of the metadata servers keeps the first job at the gate until it is frozen.
        signal_metadata_servers(cluster, signal.SIGSTOP)
        try:
            first_job = ChildCall(os.sendfile, copy, log, 0, OLD_SIZE)
            time.sleep(0.1)
            stack = Path(f"/proc/{first_job.process_id}/stack").read_text()
            (cgroup / "cgroup.procs").write_text(str(first_job.process_id))
            (cgroup / "freezer.state").write_text("FROZEN")
            time.sleep(0.05)
        finally:
            signal_metadata_servers(cluster, signal.SIGCONT)
        print(f"the first job was frozen at the gate: {'fanotify' in stack}")
        for _ in range(5):
            time.sleep(0.2)
            os.sendfile(copy, log, 0, OLD_SIZE)
        if not HAS_TRIGGER:
            (cgroup / "freezer.state").write_text("THAWED")
            first_job.wait_for_outcome(10)
        cluster.send_signal("client-1", signal.SIGSTOP)
        try:
            write_synced(cluster.mounts[0] / "log", b"b" * APPENDED_SIZE, os.O_APPEND)
            calls = {"sendfile": ChildCall(os.sendfile, copy, log, OLD_SIZE, APPENDED_SIZE),
                     "splice": ChildCall(os.splice, log, os.pipe()[1], APPENDED_SIZE, OLD_SIZE)}
            time.sleep(1)
        finally:
            cluster.send_signal("client-1", signal.SIGCONT)
        outcomes = {name: call.wait_for_outcome(20) for name, call in calls.items()}
    print(f"outcomes={outcomes}")
    actual = {name: "end of file" if outcome == 0 else "ok" for name, outcome in outcomes.items()}
    return compare_values(dict.fromkeys(actual, "ok"), actual)


run_reproduction(check_behavior, "--shards", "1", "--lease", "3s")
