#!/usr/bin/env python3
"""KB826: restored ranges of lost chunks give EIO until `capfs recover --accept-zeros` (docs/backup.md, Restore; A19).

A synced file is being overwritten during a backup of the metadata, and its old chunks are collected afterwards. After
the restore of the metadata, it is incomplete and has lost chunks. A backup with data and its restore follow.
With WITHOUT_TRIGGER=1, the overwrite starts after the backup of the metadata, so the file only has lost chunks.
"""
import os

from harness import (CAPFS, Result, get_outcome, require_condition, run_command, run_reproduction, wait_until,
                     write_synced)
from support_operations import HAS_TRIGGER, count_stored_chunks, restore_backup, run_administrator_command

SIZE = 2 << 20


def check_behavior(cluster):
    mount = cluster.mounts[0]
    metadata_target, target = cluster.base_directory / "metadata-backup", cluster.base_directory / "backup"
    write_synced(mount / "image", os.urandom(SIZE).replace(b"\0", b"\1"))
    with open(mount / "image", "r+b", buffering=0) as file:
        if HAS_TRIGGER:
            file.write(b"n" * SIZE)
        run_administrator_command(cluster, "backup", "create", metadata_target)
    (mount / "image").unlink()
    require_condition(wait_until(lambda: count_stored_chunks(cluster) == 0, 30), "the chunks were not collected")
    restore_backup(cluster, metadata_target)
    print(run_administrator_command(cluster, "backup", "create", target, "--with-data", check=False).stdout, end="")
    run_administrator_command(cluster, "backup", "restore", target, "--path", "/image", "--to", "/restored",
                              check=False)
    print(run_command(CAPFS, "recover", mount / "restored", check=False).stdout, end="")
    content = get_outcome((mount / "restored").read_bytes)
    return Result(content == "EIO", "EIO",
                  content if isinstance(content, str) else f"size={len(content)}, zero_count={content.count(0)}")


run_reproduction(check_behavior, "--mounts", "1", "--shards", "1", "--lease", "3s", "--garbage-retention", "0s",
                 "--write-back-delay", "1h")
