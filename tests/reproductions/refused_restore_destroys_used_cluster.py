#!/usr/bin/env python3
"""`backup restore` refuses a cluster that has had a file, and so leaves its saved files readable.

The cluster has 8 shards and a few directories, none of which is on shard 0. Its workers are unmounted, as for an
upgrade. The operator runs `backup restore` without first emptying the metadata servers.
Correct: the command fails, and a new mount reads every synced file. WITHOUT_TRIGGER=1 runs `backup verify` instead.
"""
import os
import shutil

from harness import (CAPFS, ChildCall, Result, describe_content, describe_exit, run_command, run_reproduction,
                     write_synced)
from support_operations import HAS_TRIGGER, get_shard_id, run_administrator_command, stop_processes

CONTENT = os.urandom(200_000)


def make_first_directory(cluster):
    """The first directory has a random shard. Starts an empty cluster again if that is shard 0."""
    directory = cluster.mounts[0] / "artifacts"
    directory.mkdir()
    while get_shard_id(directory) == 0:
        run_command(CAPFS, "dev", "down", cluster.directory)
        shutil.rmtree(cluster.directory / "state")
        run_command(CAPFS, "dev", "up", cluster.directory)
        directory.mkdir()
    return directory


def check_behavior(cluster):
    directory = make_first_directory(cluster)
    write_synced(directory / "before-backup", CONTENT)
    backup_directory = cluster.base_directory / "backup"
    run_administrator_command(cluster, "backup", "create", backup_directory)
    write_synced(directory / "after-backup", CONTENT)
    stop_processes(cluster, ["client-0"])

    if HAS_TRIGGER:
        result = run_administrator_command(cluster, "backup", "restore", backup_directory, check=False)
    else:
        result = run_command(CAPFS, "backup", "verify", backup_directory)
    print(result.stdout, end="")
    print(run_administrator_command(cluster, "status", check=False).stdout, end="")
    cluster.start_process("client-0")
    actual = {name: ChildCall(describe_content, directory / name, CONTENT).wait_for_outcome(25)
              for name in ("before-backup", "after-backup")}
    return Result(set(actual.values()) == {"intact"}, "both files are intact", f"{actual}; {describe_exit(result)}")


run_reproduction(check_behavior, "--mounts", "1", "--shards", "8")
