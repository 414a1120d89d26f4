#!/usr/bin/env python3
# Serial: the pages must be removed within a fraction of the lease
"""All metadata servers pause for 15 s while a job keeps storing to a shared mapping of 600 MiB.

Correct: the job may block but survives; after the outage, msync and fsync succeed, another client reads every store,
and no session has ended. WITHOUT_TRIGGER=1 leaves the metadata servers running.
"""
import mmap
import os
import random
import signal
import time

from harness import ChildCall, Result, describe_content, get_outcome, run_reproduction
from support_clients import HAS_TRIGGER, MIB, read_client_log, read_metric

FILE_MIB = 600


def signal_metadata_servers(cluster, signal_number):
    for index in range(3 if HAS_TRIGGER else 0):
        cluster.send_signal(f"metadata-{index}", signal_number)


def store_repeatedly(mapping, block, duration_seconds):
    deadline = time.monotonic() + duration_seconds
    index = 0
    while time.monotonic() < deadline:
        mapping[index * MIB:(index + 1) * MIB] = block
        index = (index + 1) % FILE_MIB
    return "ok"


def check_behavior(cluster):
    writer_mount, reader_mount = cluster.mounts
    block = random.randbytes(256) * 4096
    descriptor = os.open(writer_mount / "output", os.O_RDWR | os.O_CREAT)
    os.ftruncate(descriptor, FILE_MIB * MIB)
    mapping = mmap.mmap(descriptor, 0)
    for index in range(FILE_MIB):
        mapping[index * MIB:(index + 1) * MIB] = block
    log_descriptor = os.open(writer_mount / "log", os.O_WRONLY | os.O_CREAT)
    os.write(log_descriptor, b"record")
    signal_metadata_servers(cluster, signal.SIGSTOP)
    job = ChildCall(store_repeatedly, mapping, block, 10)
    time.sleep(15)
    signal_metadata_servers(cluster, signal.SIGCONT)
    job_outcome = job.wait_for_outcome(60)
    time.sleep(3)
    actual = {"job": job_outcome, "msync": get_outcome(mapping.flush) or "ok", "fsync": get_outcome(os.fsync, descriptor) or "ok",
              "output": describe_content(reader_mount / "output", block * FILE_MIB),
              "log": describe_content(reader_mount / "log", b"record"),
              "lost_session_count": int(read_metric(writer_mount, "capfs_client_lost_sessions_total"))}
    print(read_client_log(cluster, "client-0")[:900])
    expected = {"job": "ok", "msync": "ok", "fsync": "ok", "output": "intact", "log": "intact", "lost_session_count": 0}
    return Result(actual == expected, expected, actual)


run_reproduction(check_behavior, "--compression", "on")
