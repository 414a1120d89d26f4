#!/usr/bin/env python3
"""Below 5% of available space, the servers purge the entries that expire next, only until more is available (H2, H6).

The trash has 20 directories of 8 MiB that expire in one hour, on shard 1, and one small directory that expires in 30
days, on shard 2. A job's writes then take the available space to less than 4 MiB below 5%, so one of the 20 suffices.
No fault is injected. Correct: the small directory can be restored. With WITHOUT_TRIGGER=1, it is on shard 1 too.
With TRIGGER=backup, it is on shard 1 too, and a backup with data runs meanwhile, so that no purge frees any space.

With CASE=default, no directory has a retention, and the shortage lasts for 90 s. Then exactly the oldest directory must
go, or none during the backup.
"""
# Slow: the shortage lasts for 90 s
# Variant: TRIGGER=backup
# Variant: CASE=default
# Variant: CASE=default TRIGGER=backup
import os
import subprocess
import time

from harness import CAPFS, compare_values, get_outcome, run_command, run_reproduction, wait_until, write_synced
from support_trash import list_trash

MIB = 1 << 20
SCRATCH_COUNT, SCRATCH_SIZE = 20, 8 * MIB
TRIGGER = None if os.environ.get("WITHOUT_TRIGGER") else os.environ.get("TRIGGER", "shards")
HAS_DEFAULT_RETENTION = os.environ.get("CASE") == "default"


def create_directory_on_shard(path, shard_id, retention):
    path.mkdir()
    while path.stat().st_ino >> 48 != shard_id:
        path.rmdir()
        path.mkdir()
    if not HAS_DEFAULT_RETENTION:
        run_command(CAPFS, "policy", "set", path, "--trash-retention", retention)
    return path


def remove_new_directory(path, content):
    path.mkdir()
    write_synced(path / "file", content)
    run_command(CAPFS, "remove", path)


def get_surplus_bytes(mount):
    """Returns the available bytes above 5% of the capacity."""
    time.sleep(2)
    space = os.statvfs(mount)
    return (space.f_bavail - space.f_blocks // 20) * space.f_frsize


def check_behavior(cluster):
    mount = cluster.mounts[0]
    scratch = create_directory_on_shard(mount / "scratch", 1, "1h")
    releases = create_directory_on_shard(mount / "releases", 2 if TRIGGER == "shards" else 1, "30d")
    for index in range(SCRATCH_COUNT):
        remove_new_directory(scratch / f"job-{index}", os.urandom(SCRATCH_SIZE))
    remove_new_directory(releases / "version-1", b"release")
    if HAS_DEFAULT_RETENTION:
        remove_new_directory(releases / "version-2", os.urandom(SCRATCH_SIZE))

    write_synced(mount / "output-0", os.urandom(get_surplus_bytes(mount) - 16 * MIB))
    if TRIGGER == "backup":
        subprocess.Popen([CAPFS, "backup", "create", cluster.base_directory / "backup", "--with-data", "--rate-limit",
                          "1MiB" if HAS_DEFAULT_RETENTION else "2MiB", "--cluster", cluster.cluster_file],
                         stderr=subprocess.DEVNULL)
    write_synced(mount / "output-1", os.urandom(get_surplus_bytes(mount) + 2 * MIB))
    time.sleep(90 if HAS_DEFAULT_RETENTION else 12)
    if HAS_DEFAULT_RETENTION:
        purged_count = 0 if TRIGGER == "backup" else 1
        wait_until(lambda: time.sleep(1) or len(list_trash(scratch)) <= SCRATCH_COUNT - purged_count, 90)
        expected_names = [f"job-{index}" for index in range(purged_count, SCRATCH_COUNT)] + ["version-1", "version-2"]
        return compare_values(sorted(expected_names), sorted(os.path.basename(row["path"]) for row in list_trash(mount)))
    print(f"remaining_scratch_count={len(list_trash(scratch))} of {SCRATCH_COUNT} "
          f"surplus_mib={get_surplus_bytes(mount) // MIB}")
    restore = run_command(CAPFS, "trash", "restore", releases / "version-1", check=False)
    print(restore.stdout, end="")
    return compare_values("release", get_outcome((releases / "version-1/file").read_text))


run_reproduction(check_behavior, "--mounts", "1", timeout_seconds=400,
                 disk_sizes={f"data-{index}": "512M" for index in range(3)})
