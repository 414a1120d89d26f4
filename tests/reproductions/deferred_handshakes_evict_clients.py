#!/usr/bin/env python3
# Serial: its load needs nine cores, and four more stay free for the mounts
"""A restart of the metadata servers under overload delays clients, but ends no session.

As in docs/failures.md, the three metadata servers share one core under `capfs bench opens`, here with 1,000 clients. Four
real mounts keep writing to open files on every shard. The servers are then killed, and restarted 2 s later with their disks.
No client is killed, paused or cut off.

Correct: no session is evicted, and every write of the mounts succeeds. Any delay, and lapsed leases, are accepted.
WITHOUT_TRIGGER=1 leaves the restart out. SERVER_CORE selects the servers' core.
"""
import os
import re
import signal
import subprocess
import time

from harness import CAPFS, ChildCall, Result, require_condition, require_core_count, run_command, run_reproduction, wait_until

MOUNT_COUNT = 4
DURATION_SECONDS = 55
SERVER_CORE = int(os.environ.get("SERVER_CORE", max(os.sched_getaffinity(0))))
SERVER_NAMES = [f"metadata-{index}" for index in range(3)]


def write_until_stopped(path, stop_path):
    with open(path, "wb", buffering=0) as file:
        while not stop_path.exists():
            file.write(b"x" * 5000)
            time.sleep(0.1)
        os.fsync(file.fileno())
    return "ok"


def confine_server(cluster, name):
    run_command("taskset", "-acp", str(SERVER_CORE), str(cluster.get_process_id(name)), check=False)


def check_sessions(cluster):
    stop_path = cluster.base_directory / "stop"
    writers = []
    for mount_index in range(MOUNT_COUNT):
        # New directories go to the shards in rotation.
        for directory_index in range(3):
            output_directory = cluster.directory / "mnt" / str(mount_index) / f"job-{mount_index}-{directory_index}"
            output_directory.mkdir()
            writers.append(ChildCall(write_until_stopped, output_directory / "output", stop_path))
    load_cores = sorted(os.sched_getaffinity(0) - {SERVER_CORE})[-12:-4]
    load = subprocess.Popen(
        ["taskset", "-c", ",".join(map(str, load_cores)), CAPFS, "bench", "opens", "--cluster", cluster.cluster_file,
         *"--clients 1000 --rate 60000 --concurrency 8 --duration 10m --directories 8 --files 8000".split(),
         *"--max-prefetched-entries 0 --cache-size 0 --peers off".split()], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)

    def count_sessions():
        output = run_command(CAPFS, "status", "--json", "--cluster", cluster.cluster_file, check=False).stdout
        return sum(map(int, re.findall(r'"session_count": ?(\d+)', output)))

    def list_evictions():
        return [line for name in SERVER_NAMES for line in (cluster.directory / "log" / f"{name}.log").read_text().splitlines()
                if "evicting" in line]

    require_condition(wait_until(lambda: time.sleep(1) or count_sessions() >= 3000, 60), "the load has no 3,000 sessions")
    time.sleep(8)
    for name in SERVER_NAMES:
        confine_server(cluster, name)
    time.sleep(5)
    print(f"evictions before the restart: {len(list_evictions())}")
    deadline = time.monotonic() + DURATION_SECONDS
    if os.environ.get("WITHOUT_TRIGGER") != "1":
        for name in SERVER_NAMES:
            cluster.send_signal(name, signal.SIGKILL)
        time.sleep(2)
        for name in SERVER_NAMES:
            run_command("taskset", "-c", str(SERVER_CORE), CAPFS, "dev", "start", cluster.directory, name)
    time.sleep(max(0, deadline - time.monotonic()))
    evictions = list_evictions()
    load.kill()
    stop_path.touch()
    deadline = time.monotonic() + 30
    outcomes = [writer.wait_for_outcome(max(0, deadline - time.monotonic())) for writer in writers]
    for name in SERVER_NAMES:
        lines = (cluster.directory / "log" / f"{name}.log").read_text().splitlines()
        delays = [int(delay) for line in lines for delay in re.findall(r"retry_delay=(\d+)ms", line)]
        print(f"{name}: longest logged handshake deferral {max(delays, default=0)} ms;",
              "evictions at", sorted({line[11:19] for line in lines if "evicting" in line}),
              "leading from", [line[11:19] for line in lines if ": leading term" in line])
    failure_count = sum(outcome != "ok" for outcome in outcomes)
    return Result(not evictions and not failure_count, "evicted_sessions=0 failed_writers=0",
                  f"evicted_sessions={len(evictions)} failed_writers={failure_count} of {len(writers)} {set(outcomes)}")


require_core_count(13)
run_reproduction(check_sessions, "--mounts", str(MOUNT_COUNT), timeout_seconds=240)
