#!/usr/bin/env python3
"""read() of a file in a compressed, mounted image into a shared mapping returns the file's bytes.

EROFS without a loop device reads its image in the caller's read(), at other offsets and into its own pages.
Correct: the synced output equals the file.
"""
import mmap
import os

from harness import (LIBC, MNT_DETACH, Cluster, Result, compare_values, get_outcome, require_condition, run_command,
                     run_reproduction, unmount_path, write_synced)

MS_RDONLY = 1
MEMBER_SIZE = 8 << 20


def check_behavior(cluster: Cluster) -> Result:
    tree = cluster.make_local_directory("tree")
    content = b"".join(os.urandom(256) * 4 for _ in range(MEMBER_SIZE // 1024))
    (tree / "member").write_bytes(content)
    local_image = cluster.base_directory / "image"
    run_command("mkfs.erofs", "-zlz4", local_image, tree)
    # The second write makes each later read direct.
    for _ in range(2):
        write_synced(cluster.mounts[1] / "image", local_image.read_bytes())
    mount_point = cluster.make_local_directory("erofs")
    status = LIBC.mount(bytes(cluster.mounts[0] / "image"), bytes(mount_point), b"erofs", MS_RDONLY, None)
    require_condition(status == 0, "the kernel cannot mount an EROFS image without a loop device")
    try:
        write_synced(cluster.mounts[0] / "output", b"x" * MEMBER_SIZE)
        output = os.open(cluster.mounts[0] / "output", os.O_RDWR)
        with mmap.mmap(output, MEMBER_SIZE) as mapping, open(mount_point / "member", "rb", buffering=0) as member:
            require_condition(mapping[0] == ord("x"), "the mapping differs from the written content")
            outcome = get_outcome(member.readinto, mapping)
        os.fsync(output)
    finally:
        unmount_path(mount_point, MNT_DETACH)
    wrong_count = sum(left != right for left, right in zip(content, (cluster.mounts[1] / "output").read_bytes()))
    return compare_values({"result": MEMBER_SIZE, "wrong bytes": 0}, {"result": outcome, "wrong bytes": wrong_count})


run_reproduction(check_behavior, "--shards", "1")
