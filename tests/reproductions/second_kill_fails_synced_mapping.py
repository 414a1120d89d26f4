#!/usr/bin/env python3
"""With --restart, a job has synced its writable mapping. The daemon is killed, and so is its successor during its start.

Correct (J2, J3, KB17): the watchdogs survive and nothing is unsaved, so another mount reads the synced bytes.
WITHOUT_TRIGGER=1 omits the second kill. DELAY_MS is the time from the successor's PID file to its kill.
"""
import mmap
import os
import signal
import time

from harness import ChildCall, Cluster, Result, compare_values, describe_content, get_outcome, run_reproduction
from support_clients import HAS_TRIGGER
from support_restart import count_restorations, wait_for_restoration

CONTENT = b"content!" * 4096
DELAYS_MS = [float(delay) for delay in os.environ.get("DELAY_MS", "0 0 0.5 1 2 4").split()]


def run_round(cluster: Cluster, name: str, delay_ms: float) -> object:
    descriptor = os.open(cluster.mounts[0] / name, os.O_RDWR | os.O_CREAT)
    os.ftruncate(descriptor, len(CONTENT))
    mapping = mmap.mmap(descriptor, len(CONTENT))
    mapping[:] = CONTENT
    mapping.flush()
    os.fsync(descriptor)
    time.sleep(1.5)
    restoration_count = count_restorations(cluster, "client-0")
    pid_file = cluster.directory / "run" / "client-0.pid"
    first_id = cluster.get_process_id("client-0")
    os.kill(first_id, signal.SIGKILL)
    while not (text := str(get_outcome(pid_file.read_text)).strip()).isdigit() or int(text) == first_id:
        time.sleep(0.0001)
    time.sleep(delay_ms / 1000)
    if HAS_TRIGGER:
        os.kill(int(text), signal.SIGKILL)
    wait_for_restoration(cluster, "client-0", restoration_count + 1)
    outcome = ChildCall(describe_content, cluster.mounts[1] / name, CONTENT).wait_for_outcome(30)
    print(f"delay_ms={delay_ms} remote={outcome} local={ChildCall(lambda: mapping[:8]).wait_for_outcome(30)}")
    return outcome


def check_behavior(cluster: Cluster) -> Result:
    return compare_values({"intact"}, {run_round(cluster, f"file-{index}", delay) for index, delay in enumerate(DELAYS_MS)})


run_reproduction(check_behavior, "--restart-clients", "--shards", "1")
