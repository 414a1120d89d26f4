#!/usr/bin/env python3
"""A restore and a purge end correctly although their command and the shard's leader are killed.

Correct: a repeated `trash restore` returns the whole tree that `rm -rf` took. The servers finish a purge without its
command, and keep the files outside the tree. `fsck` finds no fault.
"""
import json
import os
import signal
import subprocess

from harness import (CAPFS, Cluster, Result, compare_values, require_condition, run_command, run_reproduction,
                     wait_until, write_synced)
from support_trash import create_tree, describe_tree, list_trash, run_capfs


def find_leader_name(cluster):
    status = json.loads(run_command(CAPFS, "status", "--json", "--cluster", cluster.cluster_file).stdout)
    return status["shards"][0]["leader"]


def interrupt_command(cluster, arguments, has_started):
    """Kills the command and the leader once `has_started`, and then starts that server again."""
    require_condition(wait_until(cluster.is_healthy, 60), "the cluster is not healthy")
    leader_name = find_leader_name(cluster)
    process = subprocess.Popen([CAPFS, *arguments])
    require_condition(wait_until(has_started, 60), f"{arguments} has no effect")
    process.kill()
    cluster.stop_process(leader_name, signal.SIGKILL)
    process.wait()
    cluster.start_process(leader_name)


def check_behavior(cluster: Cluster) -> Result:
    tree, remote_tree = (mount / "tree" for mount in cluster.mounts)
    create_tree(tree, directory_count=20, file_count=30)
    write_synced(cluster.mounts[0] / "kept", b"kept")
    run_command(CAPFS, "policy", "set", tree, "--trash-retention", "1h")
    expected_tree = describe_tree(remote_tree, includes_directory_times=False)
    with open(remote_tree / "outer-0" / "inner-0" / "file-0") as first_file:
        run_command("rm", "-rf", tree)
        interrupt_command(cluster, ["trash", "restore", tree], lambda: os.fstat(first_file.fileno()).st_nlink == 1)
    # A change that the killed command has already sent may finish the restore.
    wait_until(lambda: tree.exists() or run_capfs("trash", "restore", tree).returncode == 0, 60)
    is_restored = describe_tree(remote_tree, includes_directory_times=False) == expected_tree

    run_command(CAPFS, "remove", tree)
    interrupt_command(cluster, ["trash", "purge", tree],
                      lambda: all(row["expires"] == "purging" for row in list_trash(remote_tree)))
    is_purged = wait_until(lambda: not list_trash(remote_tree), 90)
    check = run_capfs("fsck", "--cluster", cluster.cluster_file)
    return compare_values((True, True, b"kept", 0),
                          (is_restored, is_purged, (cluster.mounts[1] / "kept").read_bytes(), check.returncode))


run_reproduction(check_behavior, "--shards", "1", timeout_seconds=300)
