#!/usr/bin/env python3
"""A lock request does not continue after its process was killed.

The only metadata server is down. Each job requests a lock through its parent's descriptor, and is killed and reaped.
Then the server starts. Correct: another mount can lock each file. WITHOUT_TRIGGER=1 kills jobs that request nothing.
"""
import fcntl
import multiprocessing
import os
import signal
import struct
import time

from harness import ChildCall, Cluster, Result, compare_values, get_outcome, run_reproduction, wait_until, write_synced
from support_clients import HAS_TRIGGER

# The open flags, the fcntl command (None for flock) and the lock type.
CASES = {"record_write": (os.O_RDWR, fcntl.F_SETLKW, fcntl.F_WRLCK),
         "record_read_only": (os.O_RDONLY, fcntl.F_SETLKW, fcntl.F_RDLCK),
         "ofd": (os.O_RDWR, fcntl.F_OFD_SETLKW, fcntl.F_WRLCK),
         "flock": (os.O_RDWR, None, fcntl.LOCK_EX)}


def request_lock(descriptor: int, command: int | None, lock_type: int) -> None:
    if HAS_TRIGGER and command is None:
        fcntl.flock(descriptor, lock_type)
    elif HAS_TRIGGER:
        fcntl.fcntl(descriptor, command, struct.pack("hhqqi4x", lock_type, 0, 0, 10, 0))
    signal.pause()


def check_behavior(cluster: Cluster) -> Result:
    for name in [*CASES, "barrier"]:
        write_synced(cluster.mounts[0] / name, b"content")
    # This process has no descriptor of the mount, whose close could wait for the shard.
    may_start = multiprocessing.Event()
    ChildCall(lambda: may_start.wait() and cluster.start_process("metadata-0"))
    descriptors = {name: os.open(cluster.mounts[0] / name, case[0]) for name, case in CASES.items()}
    barrier = os.open(cluster.mounts[0] / "barrier", os.O_RDWR)
    cluster.stop_process("metadata-0")
    process_ids = [ChildCall(request_lock, descriptors[name], *case[1:]).process_id for name, case in CASES.items()]
    time.sleep(1)
    for process_id in process_ids:
        os.kill(process_id, signal.SIGKILL)
    for process_id in process_ids:
        os.waitpid(process_id, 0)
    may_start.set()
    fcntl.flock(barrier, fcntl.LOCK_EX)
    locked_names = []
    for name in CASES:
        descriptor = os.open(cluster.mounts[1] / name, os.O_RDWR)
        function = fcntl.flock if name == "flock" else fcntl.lockf
        if not wait_until(lambda: get_outcome(function, descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB) is None, 4):
            locked_names.append(name)
    return compare_values({"locked": []}, {"locked": locked_names})


run_reproduction(check_behavior, "--shards", "1", "--metadata-servers", "1", "--data-servers", "1", "--data-replicas",
                 "1", "--lease", "30s")
