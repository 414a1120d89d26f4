#!/usr/bin/env python3
"""`backup verify` and `backup restore` accept an intact backup on a read-only file system.

The backup is on a read-only mount, like a snapshot or an archive. Correct: both commands exit with 0.
WITHOUT_TRIGGER=1 leaves that mount writable.
"""
from harness import CAPFS, Result, describe_exit, run_command, run_reproduction
from support_operations import HAS_TRIGGER, reset_metadata_servers, run_administrator_command


def check_behavior(cluster):
    archive_directory = cluster.make_local_directory("archive")
    run_command("mount", "-t", "tmpfs", "tmpfs", archive_directory)
    backup_directory = archive_directory / "backup"
    run_administrator_command(cluster, "backup", "create", backup_directory)
    if HAS_TRIGGER:
        run_command("mount", "-o", "remount,ro", archive_directory)
    reset_metadata_servers(cluster)
    actual = {"verify": describe_exit(run_command(CAPFS, "backup", "verify", backup_directory, check=False)),
              "restore": describe_exit(run_administrator_command(cluster, "backup", "restore", backup_directory,
                                                                 check=False))}
    return Result(set(actual.values()) == {"ok"}, "both commands succeed", actual)


run_reproduction(check_behavior, "--mounts", "0")
