#!/usr/bin/env python3
"""A worker mounts again after its cache disk has become read-only, as ext4 does after an I/O error.

docs/formats/disk-cache.md: "Unusable at mount: the client caches in memory only until it restarts".
Correct: the mount starts and reads a file. WITHOUT_TRIGGER=1 leaves the disk writable.
CACHE_FAULT=full uses a new cache directory on a full disk instead.
"""
import os

from harness import compare_values, describe_content, require_condition, run_command, run_reproduction, write_synced
from support_clients import HAS_TRIGGER, read_client_log, start_client

CONTENT = b"x" * 100_000


def check_behavior(cluster):
    write_synced(cluster.mounts[0] / "file", CONTENT)
    cache_disk = cluster.make_local_directory("cache-disk")
    run_command("mount", "-t", "tmpfs", "-o", "size=16m", "tmpfs", cache_disk)
    if os.environ.get("CACHE_FAULT") == "full":
        if HAS_TRIGGER:
            run_command("dd", "if=/dev/zero", f"of={cache_disk / 'filler'}", "bs=4k", check=False)
    else:
        mount_point, process = start_client(cluster, "worker", cache_directory=cache_disk / "cache")
        require_condition(mount_point and describe_content(mount_point / "file", CONTENT) == "intact",
                          "the first mount failed")
        process.terminate()
        process.wait(30)
        if HAS_TRIGGER:
            run_command("sh", "-c", f"for i in 1 2 3 4 5; do mount -o remount,ro {cache_disk} && exit; sleep 1; done; false")
    mount_point, _ = start_client(cluster, "worker", cache_directory=cache_disk / "cache")
    if mount_point is None:
        return compare_values("intact", "no mount: " + read_client_log(cluster, "worker").splitlines()[-1])
    return compare_values("intact", describe_content(mount_point / "file", CONTENT))


run_reproduction(check_behavior, "--mounts", "1")
