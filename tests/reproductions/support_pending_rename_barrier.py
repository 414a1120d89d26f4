"""Opens a moved file while the kernel's lock of its former directory is held, so that no rename barrier can end."""
import contextlib
import ctypes
import fcntl
import mmap
import os
import platform
import select
import struct
import threading
from collections.abc import Iterator
from pathlib import Path

from harness import LIBC, get_outcome, require_condition, wait_until, write_synced
from support_operations import HAS_TRIGGER
from support_processes import read_process_file

CONTENT = b"job"
USERFAULTFD_CALL_NUMBERS = {"x86_64": 323, "aarch64": 282}
UFFD_API, UFFDIO_API, UFFDIO_REGISTER, UFFDIO_REGISTER_MODE_MISSING = 0xAA, 0xC018AA3F, 0xC020AA00, 1


@contextlib.contextmanager
def hold_directory_lock(directory: Path) -> Iterator[None]:
    """A listing blocks in a page fault with the shared lock, and a mkdir() that waits for the exclusive lock excludes new holders."""
    fault_descriptor = LIBC.syscall(USERFAULTFD_CALL_NUMBERS[platform.machine()], os.O_NONBLOCK)
    require_condition(fault_descriptor >= 0, f"userfaultfd() failed with errno={ctypes.get_errno()}")
    page = mmap.mmap(-1, mmap.PAGESIZE, mmap.MAP_PRIVATE)
    address = ctypes.addressof(ctypes.c_char.from_buffer(page))
    fcntl.ioctl(fault_descriptor, UFFDIO_API, struct.pack("3Q", UFFD_API, 0, 0))
    fcntl.ioctl(fault_descriptor, UFFDIO_REGISTER, struct.pack("4Q", address, mmap.PAGESIZE, UFFDIO_REGISTER_MODE_MISSING, 0))
    descriptor = os.open(directory, os.O_RDONLY)
    reader = threading.Thread(target=LIBC.getdents64, args=(descriptor, ctypes.c_void_p(address), mmap.PAGESIZE))
    creator = threading.Thread(target=os.mkdir, args=(directory / "child",))
    try:
        reader.start()
        require_condition(select.select([fault_descriptor], [], [], 60)[0], "getdents64() caused no page fault")
        creator.start()
        require_condition(wait_until(lambda: "filename_create" in read_process_file(creator.native_id or 0, "stack"), 60),
                          "mkdir() does not wait for the directory's lock")
        yield
    finally:
        os.close(fault_descriptor)
    reader.join()
    creator.join()
    os.close(descriptor)


def use_path_descriptor(mount_point: Path, other_mount_point: Path, name: str) -> dict[str, object]:
    """Returns the outcomes of fstat() and of a second open() for an O_PATH descriptor on `mount_point`."""
    for directory_name in ("queue", "running"):
        (other_mount_point / name / directory_name).mkdir(parents=True)
    write_synced(other_mount_point / name / "queue" / "job", CONTENT)
    os.stat(mount_point / name / "queue" / "job")
    with hold_directory_lock(mount_point / name / "queue") if HAS_TRIGGER else contextlib.nullcontext():
        os.rename(other_mount_point / name / "queue" / "job", other_mount_point / name / "running" / "job")
        descriptor = os.open(mount_point / name / "running" / "job", os.O_PATH)
    outcomes = {"size": get_outcome(lambda: os.fstat(descriptor).st_size),
                "content": get_outcome(Path(f"/proc/self/fd/{descriptor}").read_bytes)}
    os.close(descriptor)
    return outcomes
