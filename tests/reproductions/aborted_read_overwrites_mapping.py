#!/usr/bin/env python3
"""A read that has failed does not change its caller's memory afterwards.

A read of mount 1 waits for paused data servers, and `umount -f` fails it. Its caller then waits in a read from a pipe
into a shared mapping on mount 0. The data servers continue, and the pipe ends without a byte.
Correct: the mapped file keeps its synced content.
"""
import mmap
import os
import signal
import threading
import time
from pathlib import Path

from harness import (MNT_FORCE, Cluster, Result, compare_values, describe_content, get_outcome, require_condition,
                     run_reproduction, unmount_path, wait_until, write_synced)
from support_blocked_read import has_direct_read, write_uncacheable_file

BUFFER_SIZE = 65536


def check_behavior(cluster: Cluster) -> Result:
    write_uncacheable_file(cluster.mounts[0] / "input")
    content = os.urandom(BUFFER_SIZE)
    write_synced(cluster.mounts[0] / "output", content)
    output = os.open(cluster.mounts[0] / "output", os.O_RDWR)
    mapping = mmap.mmap(output, BUFFER_SIZE)
    require_condition(mapping[:] == content, "the mapping differs from the written content")
    source = os.open(cluster.mounts[1] / "input", os.O_RDONLY)
    log = os.open(cluster.mounts[1] / "log", os.O_WRONLY | os.O_CREAT)
    pipe_reader, pipe_writer = os.pipe()
    outcomes: list[object] = []

    def read_with_fallback() -> None:
        outcomes.append(get_outcome(os.readv, source, [bytearray(BUFFER_SIZE)]))
        outcomes.append(os.readv(pipe_reader, [mapping]))

    thread = threading.Thread(target=read_with_fallback)
    data_names = [path.stem for path in (cluster.directory / "run").glob("data-*.pid")]
    for name in data_names:
        cluster.send_signal(name, signal.SIGSTOP)
    try:
        # The daemon runs until it has committed this write.
        os.write(log, os.urandom(BUFFER_SIZE))
        thread.start()
        require_condition(wait_until(has_direct_read), "the read has not started")
        time.sleep(0.2)
        unmount_path(cluster.mounts[1], MNT_FORCE)
        stack_path = Path(f"/proc/self/task/{thread.native_id}/stack")
        require_condition(wait_until(lambda: "pipe_read" in stack_path.read_text()), "the first read has not ended")
    finally:
        for name in data_names:
            cluster.send_signal(name, signal.SIGCONT)
    wait_until(lambda: mapping[:] != content, 3)
    os.close(pipe_writer)
    thread.join()
    require_condition(isinstance(outcomes[0], str) and outcomes[1] == 0, f"outcomes={outcomes}")
    os.fsync(output)
    return compare_values("intact", describe_content(cluster.mounts[0] / "output", content))


run_reproduction(check_behavior, "--shards", "1", "--lease", "30s")
