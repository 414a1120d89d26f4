#!/usr/bin/env python3
"""KB822: a restore into a running cluster replaces nothing (docs/backup.md, Restore; A14).

The operator restores a user's private directory with `--to /`. The root, which is in use, must keep its owner, mode and
policy, or the command must fail. With WITHOUT_TRIGGER=1, the destination is `/restored`.
"""
import os

from harness import CAPFS, compare_values, run_command, run_reproduction, write_synced
from support_operations import HAS_TRIGGER, run_administrator_command


def describe_root(mount):
    status = os.stat(mount)
    return {"uid": status.st_uid, "mode": oct(status.st_mode & 0o7777),
            "policy": run_command(CAPFS, "policy", "get", mount).stdout.split(),
            "other_user_can_read": run_command("cat", mount / "shared", check=False, user=2000).returncode == 0}


def check_behavior(cluster):
    mount, other_mount = cluster.mounts
    target = cluster.base_directory / "backup"
    write_synced(mount / "shared", b"shared")
    home = mount / "home"
    home.mkdir(0o700)
    os.chown(home, 1000, 1000)
    write_synced(home / "notes", b"notes")
    run_command(CAPFS, "policy", "set", mount, "--write-once", "--trash-retention", "30d")
    run_command(CAPFS, "policy", "set", home, "--no-write-once", "--trash-retention", "1h")
    run_administrator_command(cluster, "backup", "create", target, "--with-data")
    expected = describe_root(other_mount)
    run_administrator_command(cluster, "backup", "restore", target, "--path", "/home", "--to",
                              "/" if HAS_TRIGGER else "/restored", check=False)
    return compare_values(expected, describe_root(other_mount))


run_reproduction(check_behavior, "--shards", "1")
