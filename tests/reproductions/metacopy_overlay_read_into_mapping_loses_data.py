#!/usr/bin/env python3
"""pread() through an overlayfs into a shared mapping saves its bytes or fails, also for a metadata-only copy.

chmod() with metacopy=on creates that copy. Its layer then becomes a lower layer, as in a container image, so the
descriptor does not have the inode number of the capfs file. WITHOUT_TRIGGER=1 omits the chmod().
"""
import os

from harness import MNT_DETACH, Cluster, Result, run_command, run_reproduction, unmount_path
from support_blocked_read import read_during_invalidation, write_uncacheable_file

HAS_TRIGGER = os.environ.get("WITHOUT_TRIGGER") != "1"


def check_behavior(cluster: Cluster) -> Result:
    (cluster.mounts[1] / "base").mkdir()
    content = write_uncacheable_file(cluster.mounts[1] / "base" / "input")
    base = cluster.mounts[0] / "base"
    layer, work, merged = map(cluster.make_local_directory, ("layer", "work", "merged"))
    run_command("mount", "-t", "overlay", "overlay", merged, "-o",
                f"metacopy=on,lowerdir={base},upperdir={layer},workdir={work}")
    if HAS_TRIGGER:
        (merged / "input").chmod(0o755)
    run_command("umount", merged)
    run_command("mount", "-t", "overlay", "overlay", merged, "-o", f"metacopy=on,lowerdir={layer}:{base}")
    try:
        descriptor = os.open(merged / "input", os.O_RDONLY)
        os.fstat(descriptor)
        data_names = [path.stem for path in (cluster.directory / "run").glob("data-*.pid")]
        outcome = read_during_invalidation(cluster, "output", [*data_names, "client-1"], content,
                                           lambda view: os.preadv(descriptor, [view], 0))
    finally:
        unmount_path(merged, MNT_DETACH)
    return Result(outcome in ("intact", "ENOTSUP"), "intact or ENOTSUP", outcome)


run_reproduction(check_behavior, "--shards", "1", "--lease", "30s")
