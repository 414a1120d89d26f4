#!/usr/bin/env python3
"""B7, O25, A15: a descriptor from a lost cluster must not reach a file of the rebuilt one.

All server disks are lost. The operator starts the servers with empty disks and the old cluster_id, and restores a
backup with data, which assigns the inode numbers again. A job on an old mount with --restart still has writable
descriptors of its scratch files. That mount's daemon is killed, and the job writes. Correct: every restored file stays
intact. WITHOUT_TRIGGER=1 does not kill the daemon.
"""
import multiprocessing
import os
import shutil
import signal
import time

from harness import (ChildCall, Cluster, Result, compare_values, get_outcome, require_condition, run_reproduction,
                     write_synced)
from support_operations import (HAS_TRIGGER, list_process_names, run_administrator_command, start_processes,
                                stop_processes, wait_until_healthy)

SCRATCH_FILE_COUNT = 4
RELEASE_FILE_COUNT = 12


def write_descriptor(descriptor):
    os.pwrite(descriptor, b"SCRATCH", 0)
    os.fsync(descriptor)
    return "saved"


def run_job(mount, connection):
    descriptors = [os.open(mount / f"scratch-{index}", os.O_WRONLY | os.O_CREAT) for index in range(SCRATCH_FILE_COUNT)]
    connection.send([write_descriptor(descriptor) for descriptor in descriptors])
    connection.recv()
    return [get_outcome(write_descriptor, descriptor) for descriptor in descriptors]


def check_behavior(cluster: Cluster) -> Result:
    old_mount, new_mount = cluster.mounts
    connection, job_connection = multiprocessing.Pipe()
    job = ChildCall(run_job, old_mount, job_connection)
    require_condition(connection.poll(30) and connection.recv(), "the job did not write its files")
    contents = {f"release-{index}": f"content of release {index}".encode() for index in range(RELEASE_FILE_COUNT)}
    for name, content in contents.items():
        write_synced(new_mount / name, content)
    time.sleep(1)
    backup_directory = cluster.base_directory / "backup"
    run_administrator_command(cluster, "backup", "create", backup_directory, "--with-data")

    stop_processes(cluster, ["client-1"])
    names = list_process_names(cluster, "metadata") + list_process_names(cluster, "data")
    stop_processes(cluster, names, signal.SIGKILL)
    for name in names:
        shutil.rmtree(cluster.get_state_directory(name))
    start_processes(cluster, names)
    (cluster.get_state_directory("metadata-0") / "new-file-system").touch()
    wait_until_healthy(cluster)
    run_administrator_command(cluster, "backup", "restore", backup_directory)
    cluster.start_process("client-1")
    require_condition(all((new_mount / name).read_bytes() == content for name, content in contents.items()),
                      "the restored files differ")
    if HAS_TRIGGER:
        cluster.send_signal("client-0", signal.SIGKILL)
        time.sleep(3)
    connection.send(None)
    print(f"writes={job.wait_for_outcome(60)}")
    actual_contents = {name: get_outcome((new_mount / name).read_bytes) for name in contents}
    return compare_values({}, {name: actual for name, actual in actual_contents.items() if actual != contents[name]})


run_reproduction(check_behavior, "--shards", "1", "--lease", "3s", "--restart-clients")
