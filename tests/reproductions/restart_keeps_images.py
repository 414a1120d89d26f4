#!/usr/bin/env python3
"""With --restart-clients, loop mounts outlive a crashed daemon, and never mix two versions of an image.

Correct: a read-only and a synced writable image continue. An image that another mount has changed before the crash, or
changes after it, fails with EIO.
"""
import os
from pathlib import Path

from harness import Cluster, Result, compare_values, describe_content, run_command, run_reproduction, write_synced
from support_restart import DEV_OPTIONS, crash_daemon

CONTENT = os.urandom(1 << 20)


def mount_image(cluster: Cluster, name: str, options: str) -> Path:
    source, mount_point = (cluster.make_local_directory(f"{name}-{part}") for part in ("source", "mount"))
    (source / "file").write_bytes(CONTENT)
    image = cluster.base_directory / name
    run_command("mkfs.ext4", "-q", "-d", source, image, "8M")
    write_synced(cluster.mounts[1] / name, image.read_bytes())
    run_command("mount", "-o", options, cluster.mounts[0] / name, mount_point)
    return mount_point


def check_behavior(cluster: Cluster) -> Result:
    mount_points = {name: mount_image(cluster, name, "loop,ro") for name in ("unchanged", "before", "after")}
    writable = mount_points["writable"] = mount_image(cluster, "writable", "loop,noatime,noinit_itable")
    write_synced(writable / "first", CONTENT)
    run_command("fsfreeze", "--freeze", writable)
    run_command("sync", cluster.mounts[0] / "writable")
    write_synced(cluster.mounts[1] / "before", b"new")
    try:
        crash_daemon(cluster)
    finally:
        run_command("fsfreeze", "--unfreeze", writable)
    write_synced(cluster.mounts[1] / "after", b"new")
    write_synced(writable / "second", CONTENT)
    actual = {name: describe_content(path / "file", CONTENT) for name, path in mount_points.items()}
    for path in mount_points.values():
        run_command("umount", path)
    run_command("mount", "-o", "loop,ro", cluster.mounts[1] / "writable", writable)
    actual |= {name: describe_content(writable / name, CONTENT) for name in ("first", "second")}
    return compare_values({"unchanged": "intact", "before": "EIO", "after": "EIO", "writable": "intact",
                           "first": "intact", "second": "intact"}, actual)


run_reproduction(check_behavior, *DEV_OPTIONS)
