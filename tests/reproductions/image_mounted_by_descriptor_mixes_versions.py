#!/usr/bin/env python3
# Variant: DAEMON=no_bpf
"""A job verifies an EROFS image, and then mounts that descriptor with fsconfig(FSCONFIG_SET_FD, "source").

The verification has cached the superblock, so the mount sends no request. Mount 0 then overwrites the image in place.
Correct: a file of the mounted image has the first version's bytes, or fails.
WITHOUT_TRIGGER=1 omits the verification.
"""
import hashlib
import os

from harness import Cluster, Result, get_outcome, require_condition, run_reproduction, write_synced
from support_images import build_erofs, mount_erofs, read_letters, start_worker_mount

HAS_TRIGGER = not os.environ.get("WITHOUT_TRIGGER")


def check_behavior(cluster: Cluster) -> Result:
    versions = [build_erofs(cluster, "source", letter) for letter in (b"a", b"b")]
    write_synced(cluster.mounts[0] / "image", versions[0])
    descriptor = os.open(start_worker_mount(cluster) / "image", os.O_RDONLY)
    if HAS_TRIGGER:
        digest = hashlib.sha256(os.pread(descriptor, len(versions[0]), 0)).digest()
        require_condition(digest == hashlib.sha256(versions[0]).digest(), "the image has a wrong digest")
    root = mount_erofs(descriptor)
    require_condition(read_letters(root, "first") == b"a", "the mount does not show the first version")
    write_synced(cluster.mounts[0] / "image", versions[1])
    outcome = get_outcome(read_letters, root, "second")
    return Result(outcome in (b"a", "EIO"), "b'a' or EIO", outcome)


run_reproduction(check_behavior, "--shards", "1")
