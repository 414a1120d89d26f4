#!/usr/bin/env python3
# Variant: CASE=after_refusal
"""O25, B9: the daemon of a mount with --restart is killed while the metadata servers are down for a restore.

The mount has a mapping of a sealed file and a log with a synced record, both newer than the backup.
Correct: the mount from before the restore fails, so it neither serves the mapping's bytes nor confirms a later record.
With CASE=after_refusal, the kill follows the restore. With WITHOUT_TRIGGER=1, there is no kill.
"""
import mmap
import multiprocessing
import os
import shutil
import signal
import time

from harness import (CAPFS, TIMED_OUT, ChildCall, Cluster, Result, get_outcome, require_condition, run_command, run_reproduction,
                     write_synced)
from support_operations import HAS_TRIGGER, list_process_names, run_administrator_command, start_processes, stop_processes
from support_restart import write_and_sync

IS_KILL_LATE = os.environ.get("CASE") == "after_refusal"


def run_appender(path, connection) -> None:
    """Runs in its own process, because each subprocess would flush the descriptor while the servers are down."""
    descriptor = os.open(path, os.O_WRONLY | os.O_CREAT | os.O_APPEND)
    while True:
        connection.send(write_and_sync(descriptor, connection.recv()))


def check_behavior(cluster: Cluster) -> Result:
    writer, old_mount = cluster.mounts
    backup = cluster.base_directory / "backup"
    (writer / "sealed").mkdir()
    run_command(CAPFS, "policy", "set", writer / "sealed", "--write-once")
    write_synced(writer / "sealed" / "file", b"version 1")
    connection, job_connection = multiprocessing.Pipe()
    ChildCall(run_appender, old_mount / "log", job_connection)

    def append_record(record: bytes) -> object:
        connection.send(record)
        return connection.recv() if connection.poll(10) else TIMED_OUT

    require_condition(append_record(b"1;") == "ok", "cannot append record 1")
    run_administrator_command(cluster, "backup", "create", backup)
    require_condition(append_record(b"2;") == "ok", "cannot append record 2")
    write_synced(writer / "sealed" / "file", b"version 2")
    mapping = mmap.mmap(os.open(old_mount / "sealed" / "file", os.O_RDONLY), 0, prot=mmap.PROT_READ)
    require_condition(mapping[:] == b"version 2", "the mapping has old bytes")

    stop_processes(cluster, ["client-0"])
    names = list_process_names(cluster, "metadata")
    stop_processes(cluster, names)
    for name in names:
        shutil.rmtree(cluster.get_state_directory(name))
    if HAS_TRIGGER and not IS_KILL_LATE:
        cluster.send_signal("client-1", signal.SIGKILL)
    start_processes(cluster, names)
    run_administrator_command(cluster, "backup", "restore", backup)
    names = list_process_names(cluster, "data")
    stop_processes(cluster, names)
    start_processes(cluster, [*names, "client-0"])
    time.sleep(5)
    if HAS_TRIGGER and IS_KILL_LATE:
        cluster.send_signal("client-1", signal.SIGKILL)
        time.sleep(5)

    restored_content = get_outcome((writer / "sealed" / "file").read_bytes)
    load_outcome = ChildCall(lambda: mapping[:]).wait_for_outcome(10)
    append_outcome = append_record(b"3;")
    is_correct = (isinstance(load_outcome, str) or load_outcome == restored_content) and append_outcome != "ok"
    return Result(is_correct, f"load=an error or {restored_content}, append=an error",
                  f"load={load_outcome}, append={append_outcome}, log={get_outcome((writer / 'log').read_bytes)}")


run_reproduction(check_behavior, "--restart-clients", "--shards", "1", "--lease", "3s")
