#!/usr/bin/env python3
"""After a daemon's death, its sessions end at once, and the next mount of its cache directory starts (KB485).

A daemon is killed. Correct: another mount's write does not wait for the lease, and the next mount is not refused.
CASE=emptied: the cache directory is emptied, the closer's disk access takes 2.5 s, and the next mount starts.
CASE=slow: the same with its files. CASE=late: the watchdog is paused until the next mount waits for it.
CASE=plain: no mount follows. CASE=supervisor: the mount has --restart, and the supervisor is killed too.
CASE=spooled: the mount has --restart and --spooled-programs, so the supervisor starts no successor.
CASE=preempted: as CASE=emptied, but the closer is delayed right after it has locked the directory.
With WITHOUT_TRIGGER=1, the next mount starts after 4 s.
"""
import os
import signal
import subprocess
import threading
import time
from pathlib import Path

from harness import CAPFS, Result, is_serving, list_processes, run_command, run_reproduction, wait_until, write_synced
from support_clients import HAS_TRIGGER, read_client_log, start_client

ROUND_COUNT, LEASE_SECONDS = int(os.environ.get("ROUND_COUNT", 3)), 6
CASE = os.environ.get("CASE", "emptied")
IS_EMPTIED = CASE in ("emptied", "preempted")
MOUNT_OPTIONS = {"supervisor": ["--restart"], "spooled": ["--restart", "--spooled-programs", "tar"]}.get(CASE, [])


def run_round(cluster, environment, delay_path):
    """Returns whether the next mount was refused, and whether the other mount's write waited for the lease."""
    cache_directory, pid_path = cluster.base_directory / "worker-cache", cluster.base_directory / "worker.pid"
    write_synced(cluster.mounts[0] / "file", os.urandom(1 << 20))
    mount_point, process = start_client(cluster, "worker", "--pid-file", pid_path, *MOUNT_OPTIONS, environment=environment)
    (mount_point / "file").read_bytes()
    daemon_id = int(pid_path.read_text())
    watchdog_id = next(process_id for process_id, parent_id, _ in list_processes() if parent_id == daemon_id)
    if IS_EMPTIED:
        run_command("find", cache_directory, "-mindepth", "1", "-delete")
    if IS_EMPTIED or CASE == "slow":
        delay_path.touch()
    if CASE == "late":
        os.kill(watchdog_id, signal.SIGSTOP)
        threading.Timer(1, os.kill, (watchdog_id, signal.SIGCONT)).start()
    for process_id in {daemon_id, process.pid if CASE == "supervisor" else daemon_id}:
        os.kill(process_id, signal.SIGKILL)
    start_time, next_process = time.monotonic(), None
    if IS_EMPTIED or CASE in ("slow", "late"):
        time.sleep(0.3 if HAS_TRIGGER else 4)
        start_time = time.monotonic()
        with open(cluster.directory / "log" / "worker.log", "a") as log_file:
            next_process = subprocess.Popen([CAPFS, "mount", mount_point, "--cluster", cluster.cluster_file, "--name", "worker",
                                             "--cache-directory", cache_directory], stdout=log_file, stderr=log_file)
    write_synced(cluster.mounts[0] / "file", b"new")
    # An emptied directory has no record of the sessions.
    has_waited = not IS_EMPTIED and time.monotonic() - start_time > 0.6 * LEASE_SECONDS
    process.wait()
    is_refused = False
    if next_process:
        wait_until(lambda: next_process.poll() is not None or is_serving(mount_point), 30)
        is_refused = next_process.poll() is not None
        next_process.terminate()
        next_process.wait()
    delay_path.unlink(missing_ok=True)
    time.sleep(1)
    return is_refused, has_waited


def check_behavior(cluster):
    library, delay_path = cluster.base_directory / "slow.so", cluster.base_directory / "slow-disk"
    run_command("gcc", "-O1", "-shared", "-fPIC", "-o", library, Path(__file__).with_name("support_slow_session_file.c"))
    delay_variable = "MOCK_SLOW_LOCK_FILE" if CASE == "preempted" else "MOCK_SLOW_DISK_FILE"
    environment = os.environ | {"LD_PRELOAD": str(library), delay_variable: str(delay_path)}
    for round_count in range(1, ROUND_COUNT + 1):
        is_refused, has_waited = run_round(cluster, environment, delay_path)
        if is_refused or has_waited:
            break
    lines = [line for line in read_client_log(cluster, "worker").splitlines() if "is locked by another" in line]
    print(*lines[:2], sep="\n")
    closer_count = sum("cannot end the dead daemon's sessions" in line for line in lines)
    return Result(not is_refused and not has_waited, "no refusal and no wait",
                  f"in round {round_count}: {is_refused=}, {has_waited=}, "
                  f"the closer found the directory locked in {closer_count}")


run_reproduction(check_behavior, "--shards", "1", "--mounts", "1", "--lease", f"{LEASE_SECONDS}s", timeout_seconds=300)
