#!/usr/bin/env python3
"""A descriptor that is closed while the daemon is paused releases its flock, and lets the daemon exit.

The daemon is paused until its watchdog acts, at 80% of the lease, and continues before the lease ends. During the
pause, four jobs each start a write of 128 KiB, and then another job closes the descriptor that holds a flock.
Correct: the other mount gets the lock within 30 s (three leases), and the daemon exits within 20 s after an unmount.
WITHOUT_TRIGGER=1 makes the writes 1 KiB.
"""
import fcntl
import os
import signal
import time

from harness import (ChildCall, compare_values, get_outcome, is_running, require_condition, run_reproduction,
                     unmount_path, wait_until, write_synced)

HAS_TRIGGER = os.environ.get("WITHOUT_TRIGGER") != "1"
WRITE_SIZE = (128 if HAS_TRIGGER else 1) * 1024


def check_behavior(cluster):
    log_path = cluster.directory / "log" / "client-0.log"
    write_synced(cluster.mounts[0] / "lock", b"")
    descriptors = [os.open(cluster.mounts[0] / f"output-{index}", os.O_WRONLY | os.O_CREAT) for index in range(4)]
    for descriptor in descriptors:
        os.write(descriptor, b"header")
        os.fsync(descriptor)
    read_end, write_end = os.pipe()
    # Forked before the lock is opened, so that the close() below is the last one.
    writers = [ChildCall(lambda: os.read(read_end, 1) and os.write(descriptor, bytes(WRITE_SIZE)))
               for descriptor in descriptors]
    lock = os.open(cluster.mounts[0] / "lock", os.O_RDONLY)
    fcntl.flock(lock, fcntl.LOCK_EX)
    cluster.send_signal("client-0", signal.SIGSTOP)
    try:
        time.sleep(0.2)
        os.write(write_end, b"x" * len(writers))
        time.sleep(0.5)
        os.close(lock)
        require_condition(wait_until(lambda: "missed a lease deadline" in log_path.read_text()),
                          "the watchdog has not acted")
        time.sleep(0.2)
    finally:
        cluster.send_signal("client-0", signal.SIGCONT)
    print(f"write_outcomes={[writer.wait_for_outcome(20) for writer in writers]}")
    waiter = os.open(cluster.mounts[1] / "lock", os.O_RDONLY)
    is_granted = wait_until(lambda: get_outcome(fcntl.flock, waiter, fcntl.LOCK_EX | fcntl.LOCK_NB) is None, 30)
    for descriptor in descriptors:
        get_outcome(os.close, descriptor)
    require_condition(wait_until(lambda: unmount_path(cluster.mounts[0], 0), 5), "the mount is busy")
    has_exited = wait_until(lambda: not is_running(cluster.get_process_id("client-0")), 20)
    return compare_values({"lock is granted": True, "daemon has exited": True},
                          {"lock is granted": is_granted, "daemon has exited": has_exited})


run_reproduction(check_behavior, "--shards", "1")
