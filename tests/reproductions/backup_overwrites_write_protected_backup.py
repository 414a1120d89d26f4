#!/usr/bin/env python3
"""`backup create` refuses a directory that already has a backup.

An administrator without root has removed the write permission from a backup's files, and later repeats
`backup create` with the same directory. Correct: the command fails, and the files are unchanged.
WITHOUT_TRIGGER=1 leaves the files writable.
"""
import shutil

from harness import CAPFS, Result, describe_exit, run_command, run_reproduction
from support_operations import HAS_TRIGGER

USER_ID = 65534


def read_files(directory):
    return {path.name: path.read_bytes() for path in directory.iterdir()}


def check_behavior(cluster):
    directory = cluster.make_local_directory("administrator")
    shutil.copytree(cluster.directory / "credentials", directory / "credentials")
    shutil.copy(cluster.cluster_file, directory)
    shutil.copy(CAPFS, directory / "capfs")
    run_command("chown", "-R", f"{USER_ID}:{USER_ID}", directory)
    backup_directory = directory / "backup"
    command = (directory / "capfs", "backup", "create", backup_directory, "--cluster", directory / "cluster.toml")
    run_command(*command, user=USER_ID, group=USER_ID)
    if HAS_TRIGGER:
        for path in backup_directory.iterdir():
            path.chmod(0o400)
    first_backup = read_files(backup_directory)
    result = run_command(*command, user=USER_ID, group=USER_ID, check=False)
    is_unchanged = read_files(backup_directory) == first_backup
    return Result(result.returncode != 0 and is_unchanged, "a refusal, and an unchanged backup",
                  f"{describe_exit(result)}; the first backup is {'unchanged' if is_unchanged else 'overwritten'}")


run_reproduction(check_behavior, "--mounts", "0")
