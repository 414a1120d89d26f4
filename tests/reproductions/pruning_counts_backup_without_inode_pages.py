#!/usr/bin/env python3
"""A8, A12: "A backup that has thereby lost a part of its metadata does not count for --keep" (docs/backup.md).

Only a name changes between backups 1 and 2, so the pack of backup 2 has no page of segments. That pack is damaged, named
by `verify`, and removed as documented. Correct: after `create --keep 2`, two backups can be restored, or the command fails.
WITHOUT_TRIGGER=1 also writes a file before backup 2, so that its pack has a page of segments.
"""
import os

from harness import CAPFS, Result, require_condition, run_command, run_reproduction, write_synced
from support_operations import HAS_TRIGGER, run_administrator_command


def check_behavior(cluster):
    mount_point, target = cluster.mounts[0], cluster.base_directory / "backup"

    def list_packs():
        return {path for path in (target / "packs").rglob("*") if path.is_file()}

    (mount_point / "tree").mkdir()
    write_synced(mount_point / "tree" / "old", os.urandom(100_000))
    run_administrator_command(cluster, "backup", "create", target, "--with-data")
    old_packs = list_packs()
    (mount_point / "tree" / "old").rename(mount_point / "tree" / "renamed")
    if not HAS_TRIGGER:
        write_synced(mount_point / "tree" / "second", os.urandom(100_000))
    run_administrator_command(cluster, "backup", "create", target, "--with-data")
    (pack,) = list_packs() - old_packs
    content = bytearray(pack.read_bytes())
    content[20] ^= 1
    pack.write_bytes(content)
    verification = run_command(CAPFS, "backup", "verify", target, check=False)
    require_condition(verification.returncode and pack.name in verification.stdout, verification.stdout)
    pack.unlink()
    (mount_point / "tree" / "renamed").unlink()
    write_synced(mount_point / "tree" / "new", os.urandom(100_000))
    creation = run_administrator_command(cluster, "backup", "create", target, "--with-data", "--keep", "2", check=False)
    print(creation.stdout)
    restorable_numbers = [number for number in (1, 2, 3) if run_administrator_command(
        cluster, "backup", "restore", target, "--backup", str(number), "--path", "/tree", "--to", f"/restored-{number}",
        check=False).returncode == 0]
    return Result(restorable_numbers == [1, 3] or creation.returncode != 0, "restorable_numbers=[1, 3]", f"{restorable_numbers=}")


run_reproduction(check_behavior, "--shards", "1", "--mounts", "1")
