#!/usr/bin/env python3
"""An unprivileged write that takes effect after a chmod u+s clears that bit.

A user appends with O_SYNC while two data servers are paused. Root on another mount sets the mode 4755 and then reads
the file. Correct: root's read has the record, or the bit is finally clear. WITHOUT_TRIGGER=1 omits O_SYNC.
"""
import os
import signal
import time
from pathlib import Path

from harness import ChildCall, Cluster, Result, require_condition, run_reproduction, write_synced
from support_data import HAS_TRIGGER


def append_record(path: Path) -> int:
    descriptor = os.open(path, os.O_WRONLY | os.O_APPEND | (os.O_SYNC if HAS_TRIGGER else 0))
    os.setgid(1000)
    os.setuid(1000)
    time.sleep(1)
    return os.write(descriptor, b"r" * 65536)


def set_mode_and_read(path: Path) -> int:
    time.sleep(1.5)
    start_time = time.monotonic()
    os.chmod(path, 0o4755)
    size = len(path.read_bytes())
    print(f"elapsed_seconds={time.monotonic() - start_time:.1f}")
    return size


def check_mode(cluster: Cluster) -> Result:
    paths = [mount / "file" for mount in cluster.mounts]
    write_synced(paths[0], b"content")
    os.chmod(paths[0], 0o666)
    append, change = ChildCall(append_record, paths[0]), ChildCall(set_mode_and_read, paths[1])
    time.sleep(0.5)
    for signal_number in (signal.SIGSTOP, signal.SIGCONT):
        cluster.send_signal("data-0", signal_number)
        cluster.send_signal("data-2", signal_number)
        time.sleep(7 if signal_number == signal.SIGSTOP else 0)
    write_outcome, size_after_chmod = append.wait_for_outcome(30), change.wait_for_outcome(30)
    require_condition(isinstance(size_after_chmod, int), f"{size_after_chmod=}")
    status = paths[1].stat()
    return Result(status.st_size == size_after_chmod or not status.st_mode & 0o4000, "an unchanged size or a clear bit",
                  f"{write_outcome=} {size_after_chmod=} final_size={status.st_size} final_mode={status.st_mode:o}")


run_reproduction(check_mode)
