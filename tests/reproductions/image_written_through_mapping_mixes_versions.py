#!/usr/bin/env python3
"""A file-backed EROFS mount never mixes two versions of an image that its own mount has written through a mapping.

The superblock is then in the page cache, but was in no reply to a read. Another mount overwrites the mounted image.
Correct: an unread file has the old bytes, or gives EIO. WITHOUT_TRIGGER=1 writes the image with write().
"""
import ctypes
import mmap
import os
from pathlib import Path

from harness import (LIBC, MNT_DETACH, Cluster, Result, get_outcome, require_condition, run_command, run_reproduction,
                     unmount_path, write_synced)
from support_clients import HAS_TRIGGER, MIB


def build_image(cluster: Cluster, letter: str) -> bytes:
    source = cluster.make_local_directory(letter)
    for name in ("first", "second"):
        (source / name).write_bytes(letter.encode() * 2 * MIB)
    run_command("mkfs.erofs", "--quiet", source.with_suffix(".image"), source)
    return source.with_suffix(".image").read_bytes()


def write_through_mapping(path: Path, content: bytes) -> None:
    with open(path, "w+b") as file:
        file.truncate(len(content))
        with mmap.mmap(file.fileno(), 0) as mapping:
            mapping[:] = content
            mapping.flush()


def check_behavior(cluster: Cluster) -> Result:
    image, remote_image = (mount / "image" for mount in cluster.mounts)
    root = cluster.make_local_directory("root")
    old_content, new_content = build_image(cluster, "a"), build_image(cluster, "b")
    (write_through_mapping if HAS_TRIGGER else write_synced)(image, old_content)
    status = LIBC.mount(bytes(image), bytes(root), b"erofs", ctypes.c_ulong(os.ST_RDONLY), b"")
    require_condition(status == 0, f"cannot mount {image}: {os.strerror(ctypes.get_errno())}")
    try:
        require_condition(set((root / "first").read_bytes()) == set(b"a"), "the mount does not have the old version")
        write_synced(remote_image, new_content)
        letters = get_outcome(lambda: bytes(sorted(set((root / "second").read_bytes()))))
    finally:
        unmount_path(root, MNT_DETACH)
    return Result(letters in (b"a", "EIO"), "b'a' or EIO", letters)


run_reproduction(check_behavior, "--shards", "1")
