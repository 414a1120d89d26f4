#!/usr/bin/env python3
"""KB827: after damage in the target, the next backup copies again what the cluster has (docs/backup.md; A1, A12).

One byte of the newest manifest is changed. With WITHOUT_TRIGGER=1, that of the older manifest is.
"""
from harness import Result, describe_exit, run_reproduction, write_synced
from support_operations import HAS_TRIGGER, run_administrator_command


def check_behavior(cluster):
    target = cluster.base_directory / "backup"
    write_synced(cluster.mounts[0] / "file", b"content")
    for _ in range(2):
        run_administrator_command(cluster, "backup", "create", target, "--with-data")
    manifest_path = sorted((target / "manifests").iterdir())[1 if HAS_TRIGGER else 0]
    content = manifest_path.read_bytes()
    manifest_path.write_bytes(content[:-1] + bytes([content[-1] ^ 1]))
    result = run_administrator_command(cluster, "backup", "create", target, "--with-data", check=False)
    return Result(result.returncode == 0, "ok", describe_exit(result))


run_reproduction(check_behavior, "--shards", "1", "--mounts", "1")
