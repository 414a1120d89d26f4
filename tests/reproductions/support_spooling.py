"""Shared by the reproductions of spooled writes. See docs/protocol/write-once.md."""
import ctypes
import mmap
import fcntl
import os
import random
from pathlib import Path

from harness import CAPFS, LIBC, Cluster, run_command, wait_until

MIB = 1 << 20
SPOOLED_PROGRAM = "spooled"
WRITE_ONLY_DEV_OPTIONS = ("--shards", "1", "--spooled-programs", "tar,mkfs.*," + SPOOLED_PROGRAM)
DEV_OPTIONS = (*WRITE_ONLY_DEV_OPTIONS, "--allow-ineffective-msync")


def set_program_name(name: str) -> None:
    Path("/proc/thread-self/comm").write_text(name)


def prepare_directories(cluster: Cluster) -> tuple[Path, Path]:
    """Makes this thread a spooled program. Returns a write-once directory on the first and on the second mount."""
    set_program_name(SPOOLED_PROGRAM)
    local, remote = (mount / "artifacts" for mount in cluster.mounts[:2])
    local.mkdir()
    run_command(CAPFS, "policy", "set", local, "--write-once")
    return local, remote


def read_metric(path: Path, name: str) -> float:
    lines = run_command(CAPFS, "metrics", path).stdout.splitlines()
    return sum(float(line.split()[-1]) for line in lines if line.startswith(name))


def create_file(path: Path, flags: int = 0) -> int:
    return os.open(path, os.O_RDWR | os.O_CREAT | flags, 0o644)


def generate_bytes(size: int) -> bytes:
    return random.Random(size).randbytes(size)


def write_until_copied(directory: Path, descriptor: int, content: bytes) -> bool:
    """Writes whole segments at offset 0. Returns whether the daemon copies them without another call."""
    name = "capfs_fuse_spool_copied_bytes_total"
    expected_bytes = read_metric(directory, name) + len(content)
    os.pwrite(descriptor, content, 0)
    return wait_until(lambda: read_metric(directory, name) >= expected_bytes, 60)


def map_file(descriptor: int, size: int) -> int:
    """Returns the address of a shared mapping. Unlike mmap.mmap(), it keeps no copy of `descriptor`."""
    LIBC.mmap.restype = ctypes.c_void_p
    return int(LIBC.mmap(None, ctypes.c_size_t(size), mmap.PROT_READ | mmap.PROT_WRITE, mmap.MAP_SHARED, descriptor,
                         ctypes.c_long(0)))


def open_with_cleared_direct_flag(path):
    """Writes b"content" to the new file `path`, and returns a reader that was opened with O_DIRECT and has lost that flag."""
    os.write(create_file(path), b"content")
    descriptor = os.open(path, os.O_RDONLY | os.O_DIRECT)
    fcntl.fcntl(descriptor, fcntl.F_SETFL, 0)
    return descriptor
