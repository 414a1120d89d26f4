#!/usr/bin/env python3
"""Another mount overwrites or truncates an image that a loop device or a file-backed EROFS mount has read in part.

Before each read above the image, a process maps the new version, so that the kernel could have its pages.
Correct: no byte of the new version and no zero appears above the image, and a loop device cannot write to the new version.
A direct and a new descriptor follow the change, a change of attributes has no effect, and a new attachment has the new version.
"""
import contextlib
import ctypes
import functools
import mmap
import os
from collections.abc import Callable
from pathlib import Path

from harness import (LIBC, MNT_DETACH, ChildCall, Cluster, Result, compare_values, get_outcome, require_condition,
                     run_command, run_reproduction, unmount_path, wait_until, write_synced)

BLOCK_SIZE = 4096
EMBEDDING_FILE_SIZE = 16 << 20
FILE_SIZE = 128 << 10
# Enough inodes for several blocks of metadata, so that the last one is not cached after a read of the first.
INLINE_FILE_COUNT = 100


def build_erofs(cluster: Cluster, letter: bytes) -> bytes:
    source = cluster.make_local_directory(f"source-{letter.decode()}")
    for name in ("first", "second"):
        (source / name).write_bytes(letter * FILE_SIZE)
    for index in range(INLINE_FILE_COUNT):
        (source / f"inline-{index:03}").write_bytes(letter * 2000)
    run_command("mkfs.erofs", "--quiet", source.with_suffix(".image"), source)
    return source.with_suffix(".image").read_bytes()


def read_letters(path: Path) -> object:
    """Returns the distinct bytes of the file, or the name of the error."""
    return get_outcome(lambda: bytes(sorted(set(path.read_bytes()))))


def load_pages(image: Path) -> None:
    def read_mapping() -> int:
        return len(mmap.mmap(os.open(image, os.O_RDONLY), 0, prot=mmap.PROT_READ)[:])
    ChildCall(read_mapping).wait_for_outcome(60)


def mount_loop_device(image: Path, root: Path) -> None:
    device = run_command("losetup", "--find", "--show", "--read-only", image).stdout.strip()
    run_command("mount", "-t", "erofs", "-o", "ro", device, root)
    run_command("losetup", "--detach", device)


def mount_file(image: Path, root: Path, options: bytes = b"") -> None:
    status = LIBC.mount(bytes(image), bytes(root), b"erofs", ctypes.c_ulong(os.ST_RDONLY), options)
    require_condition(status == 0, f"cannot mount {image}: {os.strerror(ctypes.get_errno())}")


def check_reader(cluster: Cluster, name: str, attach: Callable[[Path, Path], None], versions: list[bytes]) -> dict[str, object]:
    """Returns the outcomes that differ from the expected ones."""
    source, image, root = cluster.mounts[0] / name, cluster.mounts[1] / name, cluster.make_local_directory(name)
    write_synced(source, versions[0])
    if "rewritten" in name:  # Its descriptors have direct_io.
        write_synced(source, versions[0])
    if "cached" in name:
        load_pages(image)
    actual: dict[str, object] = {}
    with contextlib.ExitStack() as cleanup:
        attach(image, root)
        cleanup.callback(unmount_path, root, MNT_DETACH)
        descriptor = os.open(image, os.O_RDONLY | os.O_DIRECT)
        cleanup.callback(os.close, descriptor)
        source.chmod(0o600)
        os.utime(source)
        actual["before"] = read_letters(root / "first")
        os.stat(root / "second")
        if "truncated" in name:
            os.truncate(source, 0)
        else:
            write_synced(source, versions[1])
        load_pages(image)
        actual["data"] = read_letters(root / "second")
        actual["metadata"] = read_letters(root / f"inline-{INLINE_FILE_COUNT // 2:03}")
        content = b"" if "truncated" in name else versions[1]
        actual["follows"] = os.pread(descriptor, len(versions[1]), 0) == content and image.read_bytes() == content
        write_synced(source, versions[1])
        require_condition(unmount_path(root, 0), f"cannot unmount {root}")
        require_condition(wait_until(lambda: ChildCall(lambda: mmap.mmap(descriptor, 1, prot=mmap.PROT_READ)[0])
                                     .wait_for_outcome(60) == 0), f"{image} cannot be mapped after the unmount")
        attach(image, root)
        actual["after"] = read_letters(root / "second")
    # Read-ahead may have cached the old bytes.
    expected = {"before": [b"a"], "data": ["EIO", b"a"], "metadata": ["EIO", b"a"], "follows": [True], "after": [b"b"]}
    return {f"{name}.{key}": value for key, value in actual.items() if value not in expected[key]}


def check_writer(cluster: Cluster) -> dict[str, object]:
    source, image = cluster.mounts[0] / "written", cluster.mounts[1] / "written"
    write_synced(source, b"a" * BLOCK_SIZE)
    device = Path(run_command("losetup", "--find", "--show", image).stdout.strip())
    try:
        # Neither its own writes, nor local ones, nor another mount's reads end the device's version.
        for path in (device, image, device):
            write_synced(path, b"c" * BLOCK_SIZE, flags=0)
            require_condition(read_letters(source) == b"c", f"the write to {path} is not saved")
        write_synced(source, b"b" * BLOCK_SIZE)
        outcome = get_outcome(write_synced, device, b"d" * BLOCK_SIZE, 0), read_letters(source)
    finally:
        run_command("losetup", "--detach", device)
    return {} if outcome == ("EIO", b"b") else {"written": outcome}


def check_behavior(cluster: Cluster) -> Result:
    faults = check_writer(cluster)
    versions = [build_erofs(cluster, letter) for letter in (b"a", b"b")]
    for attach in (mount_loop_device, mount_file):
        for variant in ("new", "cached", "rewritten", "truncated"):
            faults |= check_reader(cluster, f"{attach.__name__}-{variant}", attach, versions)
    faults |= check_reader(cluster, "embedded", functools.partial(mount_file, options=b"fsoffset=%d" % BLOCK_SIZE),
                           [(bytes(BLOCK_SIZE) + version).ljust(EMBEDDING_FILE_SIZE, b"\0") for version in versions])
    return compare_values({}, faults)


run_reproduction(check_behavior, "--shards", "1")
