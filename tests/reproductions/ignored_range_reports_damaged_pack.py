#!/usr/bin/env python3
"""`backup verify` names no intact pack as damaged if the store answers a ranged GET with 200 and the whole object.

docs/backup.md tells the operator to remove a pack that `verify` names. Correct: `verify` succeeds, or fails without
naming a pack as damaged. With CASE=408, one GET is answered with 408, and `verify` must repeat it.
With WITHOUT_TRIGGER=1, the store answers with 206.
"""
# Variant: CASE=408
import os

from harness import Result, require_condition, run_reproduction, write_synced
from support_operations import HAS_TRIGGER
from support_s3 import MockS3Server


def check_behavior(cluster):
    server = MockS3Server(cluster)
    write_synced(cluster.mounts[0] / "file", os.urandom(4 << 20))
    require_condition(server.run_backup_command("create", "--with-data")[0] == 0, "the backup has failed")
    if os.environ.get("CASE") == "408":
        statuses = [408] if HAS_TRIGGER else []
        server.intercept_request = lambda access_key, method, key: statuses.pop() if statuses and key.startswith("packs/") else None
        status, message = server.run_backup_command("verify")
        return Result(status == 0, "exit 0", f"exit {status}: {message}")
    server.ignores_ranges = HAS_TRIGGER
    status, message = server.run_backup_command("verify")
    return Result("damaged" not in message, "no damaged pack", f"exit {status}: {message}")


run_reproduction(check_behavior, "--shards", "1", "--mounts", "1")
