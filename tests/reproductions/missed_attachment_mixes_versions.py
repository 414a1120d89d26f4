#!/usr/bin/env python3
# Variant: CASE=crash
# Variant: DAEMON=hidden
"""Images are attached in ways that send the daemon no telling request, and another mount then overwrites them.

With CASE=crash, the daemon is replaced in between, and half of the images change before it has read them again.
Correct: each attachment works until the change, and then returns no byte of the new version. A descriptor that is
attached to nothing follows the change.
"""
import fcntl
import functools
import os
from collections.abc import Callable
from pathlib import Path

from harness import Cluster, Result, compare_values, get_outcome, run_reproduction, write_synced
from support_images import BLOCK_SIZE, attach_image, build_erofs, mount_erofs, read_device_byte, read_letters, start_worker_mount
from support_restart import crash_daemon

LOOP_CHANGE_FD = 0x4C06
IMAGE_SIZE = 8 << 20
HAS_CRASH = os.environ.get("CASE") == "crash"
# Two reads of parts that are far apart.
Reads = tuple[Callable[[], bytes], Callable[[], bytes]]


def make_device_reads(device: int) -> Reads:
    return functools.partial(read_device_byte, device), functools.partial(read_device_byte, device, IMAGE_SIZE - BLOCK_SIZE)


def make_mount_reads(root: int) -> Reads:
    return functools.partial(read_letters, root, "first"), functools.partial(read_letters, root, "second")


def change_backing_file(cluster: Cluster, image: Path) -> int:
    (cluster.base_directory / "zeros").write_bytes(bytes(IMAGE_SIZE))
    device = attach_image(os.open(cluster.base_directory / "zeros", os.O_RDONLY))
    fcntl.ioctl(device, LOOP_CHANGE_FD, os.open(image, os.O_RDONLY))
    return device


def build_data_device(cluster: Cluster, letter: bytes) -> bytes:
    """Also leaves the image with the metadata in the file `metadata`."""
    device = cluster.base_directory / "device"
    device.write_bytes(b"")
    write_synced(cluster.mounts[0] / "metadata",
                 build_erofs(cluster, "split", letter, f"--chunksize={1 << 20}", f"--blobdev={device}"))
    return device.read_bytes()


def check_behavior(cluster: Cluster) -> Result:
    writer, worker = cluster.mounts[0], start_worker_mount(cluster)
    versions = {name: [b"a" * IMAGE_SIZE, b"b" * IMAGE_SIZE] for name in ("loop", "overlay", "changed")}
    versions["offset"] = [bytes(BLOCK_SIZE) + build_erofs(cluster, "offset", letter) for letter in (b"a", b"b")]
    versions["device"] = [build_data_device(cluster, letter) for letter in (b"a", b"b")]
    for name, contents in versions.items():
        write_synced(writer / name, contents[0])
    descriptors = {name: os.open(worker / name, os.O_RDONLY | os.O_DIRECT) for name in versions}
    reads = {"loop": make_device_reads(attach_image(os.open(worker / "loop", os.O_RDONLY))),
             "overlay": make_device_reads(attach_image(os.open(cluster.mount_overlay("overlay", worker) / "overlay", os.O_RDONLY))),
             "changed": make_device_reads(change_backing_file(cluster, worker / "changed")),
             "offset": make_mount_reads(mount_erofs(worker / "offset", fsoffset=BLOCK_SIZE)),
             "device": make_mount_reads(mount_erofs(worker / "metadata", device=worker / "device"))}
    early_names = list(versions)[1::2] if HAS_CRASH else []
    actual = {name: [get_outcome(reads[name][0])] for name in early_names}
    for name in early_names:
        write_synced(writer / name, versions[name][1])
    if HAS_CRASH:
        crash_daemon(cluster, "client-1")
    for name in versions.keys() - early_names:
        actual[name] = [get_outcome(reads[name][0])]
        write_synced(writer / name, versions[name][1])
    for name, contents in versions.items():
        actual[name] += [get_outcome(reads[name][1]), get_outcome(os.pread, descriptors[name], len(contents[1]), 0) == contents[1]]
    return compare_values({name: [b"a", "EIO", True] for name in versions}, actual)


run_reproduction(check_behavior, "--shards", "1", *(["--restart-clients"] if HAS_CRASH else []))
