#!/usr/bin/env python3
# Serial: the pages must be removed within a fraction of the lease
"""The watchdog removes dirty mapped pages before the eviction, also if a slow daemon still receives their write-back.

Jobs keep storing to several mappings. Their mount loses its route to the metadata server, and its daemon runs for only
2 ms of every 52 ms, as under a CPU quota. Another mount waits for the eviction, truncates each file and writes its end.
Correct: a later load on the first mount returns the new bytes, blocks or fails. WITHOUT_TRIGGER=1 does not slow the daemon.
"""
import mmap
import os
import signal
import time

from harness import ChildCall, Cluster, Result, get_outcome, require_condition, run_reproduction
from support_clients import HAS_TRIGGER, MIB
from support_network import drop_group_packets, enter_private_network, restore_network

FILE_COUNT = 8
FILE_BYTES = 100 * MIB
# No job stores to these bytes.
CHECKED_OFFSET = FILE_BYTES - 3
GROUP_ID = 5000


def store_repeatedly(mapping: mmap.mmap, ready_descriptor: int) -> None:
    is_first_pass = True
    while True:
        for offset in range(0, FILE_BYTES, mmap.PAGESIZE):
            mapping[offset] = 1
        if is_first_pass:
            os.write(ready_descriptor, b"x")
        is_first_pass = False
        time.sleep(0.1)


def throttle_process(process_id: int) -> None:
    while True:
        os.kill(process_id, signal.SIGSTOP)
        time.sleep(0.05)
        os.kill(process_id, signal.SIGCONT)
        time.sleep(0.002)


def load_checked_bytes(mapping: mmap.mmap) -> bytes:
    return mapping[CHECKED_OFFSET:]


def check_behavior(cluster: Cluster) -> Result:
    mount_point = cluster.make_local_directory("mount")
    daemon = cluster.start_mount("partitioned", mount_point, ["setpriv", "--regid", str(GROUP_ID), "--clear-groups"])
    require_condition(daemon is not None, "the client has exited without mounting")
    names = [f"output-{index}" for index in range(FILE_COUNT)]
    ready_reader, ready_writer = os.pipe()
    mappings, jobs = [], []
    try:
        for name in names:
            descriptor = os.open(mount_point / name, os.O_RDWR | os.O_CREAT)
            os.pwrite(descriptor, b"old", CHECKED_OFFSET)
            mappings.append(mmap.mmap(descriptor, 0))
            jobs.append(ChildCall(store_repeatedly, mappings[-1], ready_writer))
        for _ in names:
            os.read(ready_reader, 1)
        time.sleep(0.5)
        drop_group_packets(cluster, "metadata-0", GROUP_ID)
        if HAS_TRIGGER:
            jobs.append(ChildCall(throttle_process, daemon.pid))
        for name in names:
            remote_descriptor = os.open(cluster.mounts[0] / name, os.O_WRONLY | os.O_TRUNC)
            os.pwrite(remote_descriptor, b"new", CHECKED_OFFSET)
        loads = [ChildCall(load_checked_bytes, mapping) for mapping in mappings]
        outcomes = [load.wait_for_outcome(0.3) for load in loads]
    finally:
        for job in jobs:
            get_outcome(os.kill, job.process_id, signal.SIGKILL)
        daemon.kill()
        restore_network()
    return Result(all(outcome == b"new" or isinstance(outcome, str) for outcome in outcomes),
                  "b'new', a timeout or an error", outcomes)


enter_private_network()
run_reproduction(check_behavior, "--shards", "1", "--lease", "5s", "--mounts", "1",
                 "--metadata-servers", "1", "--data-servers", "1")
