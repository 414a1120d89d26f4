#!/usr/bin/env python3
"""A certificate that was revoked after a backup stays revoked when that backup is restored.

Correct: `capfs certificate list` reports it as revoked. WITHOUT_TRIGGER=1 revokes it before the backup.
"""
from harness import Cluster, Result, compare_values, run_reproduction
from support_operations import HAS_TRIGGER, query_json, restore_backup, run_administrator_command


def check_behavior(cluster: Cluster) -> Result:
    backup_directory = cluster.base_directory / "backup"
    run_administrator_command(cluster, "certificate", "issue", "retired-worker")
    commands = [("backup", "create", backup_directory), ("certificate", "revoke", "retired-worker")]
    for command in commands if HAS_TRIGGER else reversed(commands):
        run_administrator_command(cluster, *command)
    restore_backup(cluster, backup_directory)
    states = {row["name"]: row["state"] for row in query_json(cluster, "certificate", "list")}
    return compare_values("revoked", states["retired-worker"])


run_reproduction(check_behavior, "--mounts", "0")
