"""Runs `capfs check` while the daemons of both mounts are replaced. DURATION_SECONDS=660 gives about 1,000 replacements."""
import json
import os
import random
import signal
import socket
import subprocess
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

from harness import CAPFS, Cluster, Result, compare_values

DURATION_SECONDS = int(os.environ.get("DURATION_SECONDS", "10"))
Replacement = Callable[[Cluster, str], None]


def run_worker(cluster: Cluster, index: int, address: str) -> list[int]:
    """Returns the exit status of each start."""
    statuses: list[int] = []
    while not statuses or statuses[-1] == -signal.SIGKILL:
        statuses.append(subprocess.call([CAPFS, "check", "worker", cluster.mounts[index], "--recorder", address, "--name",
                                         f"worker-{index}", "--rate", "600", "--image-size", "4MiB"]))
    return statuses


def replace_repeatedly(cluster: Cluster, index: int, replace_daemon: Replacement) -> int:
    end_time = time.monotonic() + DURATION_SECONDS
    replacement_count = 0
    duration = 0.0
    while True:
        # The supervisor stops after several daemons that end within a second, and a mostly paused run is inconclusive.
        time.sleep(max(random.uniform(1, 1.1), 2 * duration))
        if time.monotonic() > end_time:
            return replacement_count
        start_time = time.monotonic()
        replace_daemon(cluster, f"client-{index}")
        duration = time.monotonic() - start_time
        replacement_count += 1


def check_replacements(cluster: Cluster, replace_daemon: Replacement, may_lose_writes: bool) -> Result:
    with socket.create_server(("127.0.0.1", 0)) as listener:
        address = f"127.0.0.1:{listener.getsockname()[1]}"
    recorder = subprocess.Popen([CAPFS, "check", "record", "--listen", address, "--duration", f"{DURATION_SECONDS + 2}s",
                                 "--history", cluster.base_directory / "history", "--json"], stdout=subprocess.PIPE)
    with ThreadPoolExecutor(max_workers=4) as pool:
        workers = [pool.submit(run_worker, cluster, index, address) for index in range(2)]
        replacers = [pool.submit(replace_repeatedly, cluster, index, replace_daemon) for index in range(2)]
        report = json.loads(recorder.communicate()[0])
    statuses = [worker.result() for worker in workers]
    print(f"replacement_count={sum(replacer.result() for replacer in replacers)} statuses={statuses}", report["violation_counts"],
          report["coverage"])
    if not may_lose_writes:
        return compare_values(([], [], [[0], [0]]), (report["violations"], report["shortcomings"], statuses))
    # The end of any session can cause KB17, as in the other checks with faults.
    violations = [entry for entry in report["violations"] if entry["kind"] != "synced_cached_file_incomplete"]
    return compare_values(([], [], [0, 0]), (violations, report["shortcomings"], [starts[-1] for starts in statuses]))
