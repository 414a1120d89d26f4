#!/usr/bin/env python3
"""A3, A8: a scheduled `backup create --keep` finds that the backup that it has just written cannot be restored.

One byte of the page of segments is damaged in the target. The next backups share that page, because no file has changed.
Correct: the command fails, or its backup can be restored. WITHOUT_TRIGGER=1 damages nothing.
"""
import os

from harness import Result, describe_exit, require_condition, run_reproduction, write_synced
from support_operations import HAS_TRIGGER, run_administrator_command


def check_behavior(cluster):
    target, content = cluster.base_directory / "backup", os.urandom(100_000)
    (cluster.mounts[0] / "tree").mkdir()
    write_synced(cluster.mounts[0] / "tree" / "file", content)
    run_administrator_command(cluster, "backup", "create", target, "--with-data")
    (pack,) = (path for path in (target / "packs").rglob("*") if path.is_file())
    intact_bytes = pack.read_bytes()
    # `verify` counts the damaged blobs only if it could read the pages of segments.
    for offset in range(20, len(intact_bytes), 40) if HAS_TRIGGER else ():
        if intact_bytes[offset:offset + 16] in content or intact_bytes[offset - 16:offset] in content:
            continue
        pack.write_bytes(intact_bytes[:offset] + bytes([intact_bytes[offset] ^ 1]) + intact_bytes[offset + 1:])
        output = run_administrator_command(cluster, "backup", "verify", target, check=False).stdout
        if pack.name in output and "blobs are damaged or missing" not in output:
            print(f"{offset=}: {output}")
            break
    else:
        require_condition(not HAS_TRIGGER, "no offset is in the page of segments")
    creation = run_administrator_command(cluster, "backup", "create", target, "--with-data", "--keep", "2", check=False)
    print(creation.stdout)
    restore = run_administrator_command(cluster, "backup", "restore", target, "--path", "/tree", "--to", "/restored", check=False)
    return Result(creation.returncode != 0 or restore.returncode == 0, "a failed create or a successful restore",
                  {"create": describe_exit(creation), "restore": describe_exit(restore)})


run_reproduction(check_behavior, "--shards", "1", "--mounts", "1")
