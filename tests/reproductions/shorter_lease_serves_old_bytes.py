#!/usr/bin/env python3
"""No cache serves old bytes, also while lease_duration is changed with a rolling restart.

The operator lowers lease_duration in cluster.toml and restarts the metadata servers one at a time, each after
`ok-to-stop`. One worker's daemon is paused meanwhile; its watchdog keeps running. Another worker then overwrites a
file that the first has mapped.
Correct: after the write and its fsync have returned, the reader sees the new bytes, blocks or fails; or a server
refuses the changed value. WITHOUT_TRIGGER=1 restarts the servers with the unchanged file.
"""
import mmap
import os
import signal
import time

from harness import CAPFS, ChildCall, Result, require_condition, run_command, run_reproduction, write_synced
from support_operations import HAS_TRIGGER, run_administrator_command, stop_processes

OLD_CONTENT = b"o" * 65536
NEW_CONTENT = b"n" * 65536


def check_behavior(cluster):
    writer_mount, reader_mount = cluster.mounts
    write_synced(writer_mount / "file", OLD_CONTENT)
    time.sleep(1)
    descriptor = os.open(reader_mount / "file", os.O_RDONLY)
    mapping = mmap.mmap(descriptor, 0, prot=mmap.PROT_READ)
    require_condition(mapping[:] == OLD_CONTENT, "the first read differs from OLD_CONTENT")
    if HAS_TRIGGER:
        cluster.cluster_file.write_text(cluster.cluster_file.read_text().replace('"30s"', '"10s"'))

    cluster.send_signal("client-1", signal.SIGSTOP)
    pause_time = time.monotonic()
    try:
        for name in ("metadata-0", "metadata-1", "metadata-2"):
            run_administrator_command(cluster, "server", "ok-to-stop", name, "--wait")
            stop_processes(cluster, [name])
            if run_command(CAPFS, "dev", "start", cluster.directory, name, check=False).returncode:
                return Result(True, "no old bytes", f"{name} refused to start")
        write_synced(writer_mount / "file", NEW_CONTENT, flags=0)
        write_seconds = time.monotonic() - pause_time
        outcomes = {"mapping": ChildCall(lambda: mapping[:4]), "read": ChildCall(os.pread, descriptor, 4, 0)}
        outcomes = {name: call.wait_for_outcome(2) for name, call in outcomes.items()}
    finally:
        cluster.send_signal("client-1", signal.SIGCONT)
    return Result(OLD_CONTENT[:4] not in outcomes.values(), "new bytes, a blocked read or an error",
                  f"{outcomes}; fsync returned {write_seconds:.1f} s after the pause")


run_reproduction(check_behavior, "--lease", "30s", "--shards", "1")
