#!/usr/bin/env python3
"""A blocked read() into a shared mapping is unaffected by dup2() onto its descriptor number.

Another thread reopens the file, as a log follower does. The new descriptor has the position 0.
Correct: the synced output has the read's bytes, followed by its previous content. WITHOUT_TRIGGER=1 omits dup2().
"""
import mmap
import os
import signal
import threading

from harness import Cluster, Result, compare_values, get_outcome, require_condition, run_reproduction, wait_until, write_synced
from support_blocked_read import FILE_SIZE, has_direct_read, write_uncacheable_file

HAS_TRIGGER = os.environ.get("WITHOUT_TRIGGER") != "1"
TAIL_SIZE = 65536


def check_behavior(cluster: Cluster) -> Result:
    content = write_uncacheable_file(cluster.mounts[1] / "input")
    source, reopened = (os.open(cluster.mounts[0] / "input", os.O_RDONLY) for _ in range(2))
    os.lseek(source, -TAIL_SIZE, os.SEEK_END)
    write_synced(cluster.mounts[0] / "output", b"x" * FILE_SIZE)
    output = os.open(cluster.mounts[0] / "output", os.O_RDWR)
    mapping = mmap.mmap(output, FILE_SIZE)
    outcomes: list[int | str] = []
    thread = threading.Thread(target=lambda: outcomes.append(get_outcome(os.readv, source, [mapping])))
    paused_names = [*(path.stem for path in (cluster.directory / "run").glob("data-*.pid")), "client-1"]
    for name in paused_names:
        cluster.send_signal(name, signal.SIGSTOP)
    try:
        thread.start()
        require_condition(wait_until(has_direct_read), "the read has not started")
        if HAS_TRIGGER:
            os.dup2(reopened, source)
    finally:
        for name in paused_names:
            cluster.send_signal(name, signal.SIGCONT)
    thread.join()
    os.fsync(output)
    expected = content[-TAIL_SIZE:].ljust(FILE_SIZE, b"x")
    wrong_count = sum(left != right for left, right in zip(expected, (cluster.mounts[1] / "output").read_bytes()))
    return compare_values({"result": TAIL_SIZE, "wrong bytes": 0}, {"result": outcomes[0], "wrong bytes": wrong_count})


run_reproduction(check_behavior, "--shards", "1", "--lease", "30s")
