#!/usr/bin/env python3
"""An io_uring read with the explicit offset 0 succeeds through an overlayfs with a metadata-only copy in a lower layer.

The descriptor does not have the inode number of the capfs file. WITHOUT_TRIGGER=1 omits the chmod() that creates the copy.
"""
import os

from harness import MNT_DETACH, Cluster, Result, compare_values, run_command, run_reproduction, unmount_path
from support_blocked_read import PAGE_SIZE, write_uncacheable_file
from support_io_uring import IORING_OP_READ, Ring

HAS_TRIGGER = os.environ.get("WITHOUT_TRIGGER") != "1"


def check_behavior(cluster: Cluster) -> Result:
    (cluster.mounts[1] / "base").mkdir()
    write_uncacheable_file(cluster.mounts[1] / "base" / "input")
    base = cluster.mounts[0] / "base"
    layer, work, merged = map(cluster.make_local_directory, ("layer", "work", "merged"))
    run_command("mount", "-t", "overlay", "overlay", merged, "-o",
                f"metacopy=on,lowerdir={base},upperdir={layer},workdir={work}")
    if HAS_TRIGGER:
        (merged / "input").chmod(0o755)
    run_command("umount", merged)
    run_command("mount", "-t", "overlay", "overlay", merged, "-o", f"metacopy=on,lowerdir={layer}:{base}")
    try:
        descriptor, ring = os.open(merged / "input", os.O_RDONLY), Ring()
        outcomes = [ring.run_transfer(IORING_OP_READ, descriptor, bytearray(PAGE_SIZE), PAGE_SIZE, offset)
                    for offset in (0, PAGE_SIZE, 0)]
    finally:
        unmount_path(merged, MNT_DETACH)
    return compare_values([PAGE_SIZE] * 3, outcomes)


run_reproduction(check_behavior, "--shards", "1")
