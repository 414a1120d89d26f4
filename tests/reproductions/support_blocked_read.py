"""Invalidates a shared mapping while a direct read into it has pinned its pages."""
import mmap
import os
import signal
import threading
from collections.abc import Callable
from pathlib import Path

from harness import Cluster, get_outcome, require_condition, wait_until, write_synced

PAGE_SIZE = 4096
FILE_SIZE = 600 * PAGE_SIZE


def write_uncacheable_file(path: Path) -> bytes:
    """Returns the content, which no cache has from another file. The second write makes each later read direct."""
    content = os.urandom(FILE_SIZE)
    for _ in range(2):
        write_synced(path, content)
    return content


def has_direct_read() -> bool:
    """A worker thread of io_uring counts too."""
    stacks = "".join(get_outcome(path.read_text) for path in Path("/proc/self/task").glob("*/stack"))
    return "fuse_direct_io" in stacks or "blkdev_direct_IO" in stacks


def read_during_invalidation(cluster: Cluster, output_name: str, paused_names: list[str], expected_content: bytes,
                             read_into: Callable[[memoryview], int | str]) -> str:
    """Calls `read_into` for a mapping on mount 0, while the processes in `paused_names` delay its bytes.

    Returns "intact", the name of its error, or the number of wrong pages in the synced file.
    """
    output = os.open(cluster.mounts[0] / output_name, os.O_RDWR | os.O_CREAT)
    os.ftruncate(output, FILE_SIZE)
    mapping = mmap.mmap(output, FILE_SIZE)
    mapping[:] = bytes(FILE_SIZE)
    outcomes: list[int | str] = []
    thread = threading.Thread(target=lambda: outcomes.append(get_outcome(read_into, memoryview(mapping))))
    for name in paused_names:
        cluster.send_signal(name, signal.SIGSTOP)
    try:
        thread.start()
        require_condition(wait_until(lambda: has_direct_read() or not thread.is_alive()), "the read has not started")
        # The kernel removes all pages of a file for each mmap() of a direct_io descriptor.
        mmap.mmap(output, PAGE_SIZE).close()
    finally:
        for name in paused_names:
            cluster.send_signal(name, signal.SIGCONT)
    thread.join()
    if outcomes != [FILE_SIZE]:
        return str(outcomes[0])
    if error_name := get_outcome(mapping.flush) or get_outcome(os.fsync, output):
        remote_outcome = get_outcome((cluster.mounts[1] / output_name).read_bytes)
        return error_name if remote_outcome == "EIO" else "the other mount reads the file after a failed sync"
    content = (cluster.mounts[1] / output_name).read_bytes()
    wrong_count = sum(content[offset:offset + PAGE_SIZE] != expected_content[offset:offset + PAGE_SIZE]
                      for offset in range(0, FILE_SIZE, PAGE_SIZE))
    return f"{wrong_count} wrong pages" if wrong_count else "intact"


def has_blocked_device_transfer() -> bool:
    stacks = (get_outcome(path.read_text) for path in Path("/proc/self/task").glob("*/stack"))
    return any("blkdev_direct_IO" in stack and "fault" not in stack for stack in stacks)
