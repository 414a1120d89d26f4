#!/usr/bin/env python3
"""A job's write fills three data servers. They lose power, and one stays down. The operator adds two empty servers.

Correct: the job's fsync succeeds within 120 s. WITHOUT_TRIGGER=1 only kills the one server. ADDED_COUNT=3 adds
enough servers for copysets of their own.
"""
import os
import re
import signal
import time

from harness import ChildCall, Cluster, Result, get_outcome, run_reproduction, wait_until
from support_data import HAS_TRIGGER, MIB, run_capfs

DATA_NAMES = [f"data-{index}" for index in range(3)]
TIMEOUT_SECONDS = 120


def check_behavior(cluster: Cluster) -> Result:
    descriptor = os.open(cluster.mounts[0] / "image", os.O_WRONLY | os.O_CREAT)
    get_outcome(os.write, descriptor, os.urandom(60 * MIB))
    print("fsync:", get_outcome(os.fsync, descriptor))
    restarted_names = DATA_NAMES[1:] if HAS_TRIGGER else []
    for name in [DATA_NAMES[0], *restarted_names]:
        cluster.send_signal(name, signal.SIGKILL)
    time.sleep(2)
    for name in restarted_names:
        cluster.start_process(name)
    host = re.search(r"address = .([\d.]+):", cluster.cluster_file.read_text())[1]
    for index in range(3, 3 + int(os.environ.get("ADDED_COUNT", 2))):
        name = f"data-{index}"
        run_capfs(cluster, "server", "add", name, "--role", "data", "--address", f"{host}:{9120 + index}", "--failure-domain", name)
        cluster.start_process(name)
    start_time = time.monotonic()
    is_saved = wait_until(lambda: time.sleep(1) or ChildCall(os.fsync, descriptor).wait_for_outcome(20) is None, TIMEOUT_SECONDS)
    print(run_capfs(cluster, "status", check=False).stdout, run_capfs(cluster, "progress", check=False).stdout)
    os.unlink(cluster.mounts[0] / "image")
    return Result(is_saved, "is_saved=True", f"{is_saved=} after {time.monotonic() - start_time:.0f} s")


run_reproduction(check_behavior, "--shards", "1", "--mounts", "1", "--reserved-space", "4MiB",
                 disk_sizes=dict.fromkeys(DATA_NAMES, "48m"), timeout_seconds=240)
