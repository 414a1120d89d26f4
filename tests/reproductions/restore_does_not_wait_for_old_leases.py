#!/usr/bin/env python3
"""After a restore, an old mount serves no bytes that a write to the restored file system has replaced.

A script runs "Restore the metadata" within the lease of 30 s. One worker's daemon is paused meanwhile; its watchdog
keeps running. A new mount overwrites a file that the paused worker has mapped.
Correct: after that write and its fsync have returned, the old mount gives the new bytes, blocks or fails.
WITHOUT_TRIGGER=1 waits for one lease before the restore.
"""
import mmap
import os
import shutil
import signal
import time

from harness import ChildCall, Result, require_condition, run_reproduction, write_synced
from support_operations import (HAS_TRIGGER, list_process_names, run_administrator_command, start_processes,
                                stop_processes)

LEASE_SECONDS = 30
OLD_CONTENT = b"o" * 65536
NEW_CONTENT = b"n" * 65536


def check_behavior(cluster):
    writer_mount, reader_mount = cluster.mounts
    write_synced(writer_mount / "file", OLD_CONTENT)
    stop_processes(cluster, ["client-0"])
    backup_directory = cluster.base_directory / "backup"
    run_administrator_command(cluster, "backup", "create", backup_directory)
    mapping = mmap.mmap(os.open(reader_mount / "file", os.O_RDONLY), 0, prot=mmap.PROT_READ)
    require_condition(mapping[:] == OLD_CONTENT, "the first read differs from OLD_CONTENT")

    cluster.send_signal("client-1", signal.SIGSTOP)
    pause_time = time.monotonic()
    try:
        metadata_names, data_names = (list_process_names(cluster, role) for role in ("metadata", "data"))
        stop_processes(cluster, metadata_names)
        for name in metadata_names:
            shutil.rmtree(cluster.get_state_directory(name))
        if not HAS_TRIGGER:
            time.sleep(LEASE_SECONDS)
        start_processes(cluster, metadata_names)
        run_administrator_command(cluster, "backup", "restore", backup_directory)
        stop_processes(cluster, data_names)
        start_processes(cluster, [*data_names, "client-0"])
        write_synced(writer_mount / "file", NEW_CONTENT, flags=0)
        write_seconds = time.monotonic() - pause_time
        outcome = ChildCall(lambda: mapping[:4]).wait_for_outcome(2)
    finally:
        cluster.send_signal("client-1", signal.SIGCONT)
    return Result(outcome != OLD_CONTENT[:4], "new bytes, a blocked read or an error",
                  f"{outcome}; fsync returned {write_seconds:.1f} s after the pause")


run_reproduction(check_behavior, "--lease", f"{LEASE_SECONDS}s")
