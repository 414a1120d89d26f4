"""Grows a file while a reader with a descriptor table of its own is preempted inside a cached read."""
import mmap
import os
import threading
import time
from collections.abc import Callable
from pathlib import Path

from harness import LIBC, Cluster, require_condition, write_synced

CLONE_FILES = 0x400
FILE_SIZE = (8 << 20) + 1


def create_cached_file(cluster: Cluster) -> Path:
    write_synced(cluster.mounts[1] / "file", b"x" * FILE_SIZE)
    return cluster.mounts[0] / "file"


def read_repeatedly(get_descriptor: Callable[[], int], core: int, has_read: threading.Event) -> None:
    require_condition(LIBC.unshare(CLONE_FILES) == 0, "unshare() has failed")
    descriptor, buffer = get_descriptor(), bytearray(2 * FILE_SIZE)
    os.preadv(descriptor, [buffer], 0)
    os.sched_setaffinity(0, {core})
    has_read.set()
    while True:
        os.preadv(descriptor, [buffer], 0)


def preempt_reader(task: Path, core: int, state: mmap.mmap) -> None:
    """Sets the first byte of `state` while it occupies the core, and ends when the second is set or after 0.8 s."""
    os.sched_setaffinity(0, {core})
    os.sched_setscheduler(0, os.SCHED_FIFO, os.sched_param(1))
    for _ in range(10_000):
        time.sleep(0.001)
        if "filemap_read" in (task / "stack").read_text() and (task / "wchan").read_text() == "0":
            state[0] = 1
            deadline = time.monotonic() + 0.8
            while state[1] == 0 and time.monotonic() < deadline:
                pass
            return


def has_growth_waited(cluster: Cluster, process_id: int, thread_id: int, core: int,
                      on_preempted: Callable[[], None] = lambda: None) -> bool:
    """Returns whether the reader has run between its preemption and the growth of the kernel's size."""
    task, state = Path(f"/proc/{process_id}/task/{thread_id}"), mmap.mmap(-1, 2)
    appender = os.open(cluster.mounts[1] / "file", os.O_WRONLY)
    observer = os.open(cluster.mounts[0] / "file", os.O_PATH)
    if (child_id := os.fork()) == 0:
        try:
            preempt_reader(task, core, state)
        finally:
            os._exit(0)
    while state[0] == 0:
        require_condition(os.waitpid(child_id, os.WNOHANG)[0] == 0, "the reader was not preempted inside a read")
        time.sleep(0.001)
    on_preempted()
    statistics = (task / "schedstat").read_text()
    os.pwrite(appender, b"x", FILE_SIZE)
    os.fstat(observer)
    has_run = (task / "schedstat").read_text() != statistics
    state[1] = 1
    return has_run


def check_reader(cluster: Cluster, get_descriptor: Callable[[], int], on_started: Callable[[], None]) -> bool:
    """Both the reader's process and this one call `on_started` once the reader has its descriptor."""
    core = max(os.sched_getaffinity(0))
    os.sched_setaffinity(0, os.sched_getaffinity(0) - {core})
    receiver, sender = os.pipe()
    if (process_id := os.fork()) == 0:
        has_read = threading.Event()
        thread = threading.Thread(target=read_repeatedly, args=(get_descriptor, core, has_read))
        thread.start()
        has_read.wait()
        on_started()
        os.write(sender, str(thread.native_id).encode())
        thread.join()
        os._exit(0)
    thread_id = int(os.read(receiver, 100))
    on_started()
    return has_growth_waited(cluster, process_id, thread_id, core)
