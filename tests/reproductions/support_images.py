"""Attaches images by their descriptors."""
import ctypes
import errno
import fcntl
import mmap
import os
import struct
from pathlib import Path

from harness import LIBC, Cluster, require_condition, run_command
from support_system_call_filter import SYS_BPF, make_filter_prefix

LOOP_CONFIGURE, LOOP_CTL_GET_FREE, LO_FLAGS_AUTOCLEAR = 0x4C0A, 0x4C82, 4
SYS_FSOPEN, SYS_FSCONFIG, SYS_FSMOUNT = 430, 431, 432
FSCONFIG_SET_FLAG, FSCONFIG_SET_STRING, FSCONFIG_SET_FD, FSCONFIG_CMD_CREATE = 0, 1, 5, 6
MOUNT_ATTR_RDONLY = 1
BLOCK_SIZE = 4096
# Larger than the kernel's read-ahead.
EROFS_FILE_SIZE = 3 << 20
COMMAND_PREFIXES = {"no_bpf": make_filter_prefix(SYS_BPF), "hidden": ["unshare", "--pid", "--fork", "--kill-child"]}


def start_worker_mount(cluster: Cluster) -> Path:
    """With DAEMON=no_bpf, its daemon cannot load BPF programs. With DAEMON=hidden, it cannot see the callers."""
    if "DAEMON" not in os.environ:
        return cluster.mounts[1]
    mount_point = cluster.make_local_directory("worker")
    prefix = COMMAND_PREFIXES[os.environ["DAEMON"]]
    if os.environ["DAEMON"] == "hidden":
        prefix = [*prefix, "sh", "-c", 'exec "$@" --allow-stale-end-of-file', "sh"]
    require_condition(cluster.start_mount("worker", mount_point, prefix) is not None, "the worker has not mounted")
    return mount_point


def attach_image(image_descriptor: int) -> int:
    """Closes the image's descriptor. Returns an O_DIRECT descriptor of a new loop device, which is detached at its close."""
    configuration = struct.pack("II52xI", image_descriptor, 0, LO_FLAGS_AUTOCLEAR).ljust(304, b"\0")
    with open("/dev/loop-control", "rb") as control:
        while True:
            device = os.open(f"/dev/loop{fcntl.ioctl(control, LOOP_CTL_GET_FREE)}", os.O_RDWR | os.O_DIRECT)
            try:
                fcntl.ioctl(device, LOOP_CONFIGURE, configuration)
                os.close(image_descriptor)
                return device
            except OSError as error:
                os.close(device)
                if error.errno != errno.EBUSY:
                    raise


def read_device_byte(device: int, offset: int = 0) -> bytes:
    buffer = mmap.mmap(-1, BLOCK_SIZE)
    os.preadv(device, [buffer], offset)
    return buffer[:1]


def build_erofs(cluster: Cluster, name: str, letter: bytes, *options: str) -> bytes:
    """Returns an image whose files `first` and `second` consist of `letter`, apart from a number in each block."""
    source = cluster.make_local_directory(f"{name}-{letter.decode()}")
    for file_index, file_name in enumerate(("first", "second")):
        blocks = (b"%d%d" % (file_index, index) for index in range(EROFS_FILE_SIZE // BLOCK_SIZE))
        (source / file_name).write_bytes(b"".join(block.ljust(BLOCK_SIZE, letter) for block in blocks))
    run_command("mkfs.erofs", "--quiet", *options, source.with_suffix(".image"), source)
    return source.with_suffix(".image").read_bytes()


def run_system_call(*arguments: object) -> int:
    result = LIBC.syscall(*arguments)
    require_condition(result >= 0, f"the system call with arguments={arguments} has failed: {os.strerror(ctypes.get_errno())}")
    return result


def mount_erofs(source: int | Path, **options: object) -> int:
    """Returns the descriptor of a detached mount, which no mount table lists."""
    context = run_system_call(SYS_FSOPEN, b"erofs", 0)
    if isinstance(source, int):
        run_system_call(SYS_FSCONFIG, context, FSCONFIG_SET_FD, b"source", None, source)
    else:
        options["source"] = source
    for name, value in options.items():
        run_system_call(SYS_FSCONFIG, context, FSCONFIG_SET_STRING, name.encode(), str(value).encode(), 0)
    run_system_call(SYS_FSCONFIG, context, FSCONFIG_SET_FLAG, b"ro", None, 0)
    run_system_call(SYS_FSCONFIG, context, FSCONFIG_CMD_CREATE, None, None, 0)
    return run_system_call(SYS_FSMOUNT, context, 0, MOUNT_ATTR_RDONLY)


def read_letters(root: int, name: str) -> bytes:
    with open(os.open(name, os.O_RDONLY, dir_fd=root), "rb") as file:
        return bytes(sorted(set(file.read()) - set(b"0123456789")))
