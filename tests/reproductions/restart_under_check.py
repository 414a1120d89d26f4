#!/usr/bin/env python3
"""With --restart-clients, `capfs check` finds no violation while the daemons of both mounts keep crashing.

A worker may get SIGKILL (KB24), and then starts again. DURATION_SECONDS=660 gives about 1,000 crashes.
"""
import json
import os
import random
import signal
import socket
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

from harness import CAPFS, Cluster, Result, compare_values, run_reproduction
from support_restart import DEV_OPTIONS, crash_daemon

DURATION_SECONDS = int(os.environ.get("DURATION_SECONDS", "10"))


def run_worker(cluster: Cluster, index: int, address: str) -> list[int]:
    """Returns the exit status of each start."""
    statuses: list[int] = []
    while not statuses or statuses[-1] == -signal.SIGKILL:
        statuses.append(subprocess.call([CAPFS, "check", "worker", cluster.mounts[index], "--recorder", address, "--name",
                                         f"worker-{index}", "--rate", "600", "--image-size", "4MiB"]))
    return statuses


def crash_repeatedly(cluster: Cluster, index: int) -> int:
    end_time = time.monotonic() + DURATION_SECONDS
    crash_count = 0
    while True:
        time.sleep(random.uniform(1, 1.1))  # The supervisor stops after several daemons that end within a second.
        if time.monotonic() > end_time:
            return crash_count
        crash_daemon(cluster, f"client-{index}")
        crash_count += 1


def check_behavior(cluster: Cluster) -> Result:
    with socket.create_server(("127.0.0.1", 0)) as listener:
        address = f"127.0.0.1:{listener.getsockname()[1]}"
    recorder = subprocess.Popen([CAPFS, "check", "record", "--listen", address, "--duration", f"{DURATION_SECONDS + 2}s",
                                 "--history", cluster.base_directory / "history", "--json"], stdout=subprocess.PIPE)
    with ThreadPoolExecutor(max_workers=4) as pool:
        workers = [pool.submit(run_worker, cluster, index, address) for index in range(2)]
        crashes = [pool.submit(crash_repeatedly, cluster, index) for index in range(2)]
        report = json.loads(recorder.communicate()[0])
    statuses = [worker.result() for worker in workers]
    print(f"crash_count={sum(crash.result() for crash in crashes)} statuses={statuses}", report["violation_counts"],
          report["coverage"])
    # The end of any session can cause KB17, as in the other checks with faults.
    violations = [entry for entry in report["violations"] if entry["kind"] != "synced_cached_file_incomplete"]
    return compare_values(([], [], [0, 0]), (violations, report["shortcomings"], [starts[-1] for starts in statuses]))


run_reproduction(check_behavior, *DEV_OPTIONS, timeout_seconds=180 + DURATION_SECONDS)
