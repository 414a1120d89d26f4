#!/usr/bin/env python3
"""A machine that has lost the disks of its metadata server and its data server rejoins, also with an old cluster.toml.

A cluster starts with one metadata server and one data server, and grows to three of each with `server add`. No command
updates cluster.toml. The first two servers then start with empty state directories, and a worker mounts again.
Correct: the worker reads the synced file, blocks or fails with an error other than ENOENT, and a file that it syncs is
visible to the other worker; or a server refuses to start. WITHOUT_TRIGGER=1 keeps the disk of the data server.
"""
import re
import shutil
import signal
import time
from collections.abc import Callable

from harness import CAPFS, ChildCall, Cluster, Result, describe_content, run_command, run_reproduction, write_synced
from support_operations import HAS_TRIGGER, run_administrator_command, stop_processes, wait_until_healthy

CONTENT = b"saved content"
OTHER_NAMES = ("metadata-1", "metadata-2")


def call_with_timeout(function: Callable[..., object], *arguments: object) -> object:
    return ChildCall(function, *arguments).wait_for_outcome(20)


def check_behavior(cluster: Cluster) -> Result:
    running_mount, new_mount = cluster.mounts
    host = re.search(r'address = "(.*):', cluster.cluster_file.read_text())[1]
    for index in (1, 2):
        run_administrator_command(cluster, "server", "add", f"metadata-{index}", "--role", "metadata", "--address",
                                  f"{host}:{9100 + index}", "--failure-domain", f"rack-{index}")
        cluster.start_process(f"metadata-{index}")
        run_administrator_command(cluster, "server", "add", f"data-{index}", "--role", "data", "--address",
                                  f"{host}:{9120 + index}", "--failure-domain", f"rack-{index}")
        cluster.start_process(f"data-{index}")
    run_administrator_command(cluster, "set-shards", "--replicas", "3", "--wait")
    wait_until_healthy(cluster)
    write_synced(running_mount / "old-file", CONTENT)
    stop_processes(cluster, ["client-1"])

    stop_processes(cluster, ["metadata-0", "data-0"], signal.SIGKILL)
    shutil.rmtree(cluster.get_state_directory("metadata-0"))
    if HAS_TRIGGER:
        shutil.rmtree(cluster.get_state_directory("data-0"))
    time.sleep(3)
    if run_command(CAPFS, "dev", "start", cluster.directory, "metadata-0", check=False).returncode:
        return Result(True, "one file system", "metadata-0 refused to start")
    time.sleep(1)
    # The heartbeats of both root shards race for the empty disk. The pause only fixes the winner.
    for name in OTHER_NAMES:
        cluster.send_signal(name, signal.SIGSTOP)
    exit_status = run_command(CAPFS, "dev", "start", cluster.directory, "data-0", check=False).returncode
    time.sleep(2)
    for name in OTHER_NAMES:
        cluster.send_signal(name, signal.SIGCONT)
    if exit_status:
        return Result(True, "one file system", "data-0 refused to start")
    time.sleep(5)
    cluster.start_process("client-1")
    actual = {"old-file on the new mount": call_with_timeout(describe_content, new_mount / "old-file", CONTENT)}
    if call_with_timeout(write_synced, new_mount / "new-file", CONTENT) is None:
        actual["new-file on the running mount"] = call_with_timeout(describe_content, running_mount / "new-file", CONTENT)
    print(run_administrator_command(cluster, "status", check=False).stdout, end="")
    return Result("ENOENT" not in actual.values(), "no ENOENT for a synced file", actual)


run_reproduction(check_behavior, "--metadata-servers", "1", "--data-servers", "1", "--shards", "1")
