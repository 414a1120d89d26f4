#!/usr/bin/env python3
"""A reader of a write-once file gets the whole file or an error, although its creator fails (W1, W4, L1).

A job writes the first half, calls fsync, and keeps the file open. A reader on another mount waits for the close.
The creator's daemon is then killed (FAULT=kill), paused past its lease (FAULT=pause) or evicted (FAULT=evict).
With SAVE=write-back, the job calls no fsync, and the periodic write-back commits the first half.
Correct: the reader fails, or reads both halves. With WITHOUT_TRIGGER=1, there is no fault.
"""
# Variant: FAULT=pause
# Variant: FAULT=evict
# Variant: SAVE=write-back
import os
import signal
import subprocess
import time

from harness import CAPFS, Cluster, Result, get_outcome, run_command, run_reproduction
from support_operations import HAS_TRIGGER, query_json, run_administrator_command

HALF_SIZE = 2 << 20


def inject_fault(cluster: Cluster, fault_name: str) -> None:
    if fault_name == "kill":
        cluster.send_signal("client-0", signal.SIGKILL)
        time.sleep(1)
    elif fault_name == "pause":
        cluster.send_signal("client-0", signal.SIGSTOP)
        time.sleep(6)
        cluster.send_signal("client-0", signal.SIGCONT)
    else:
        run_administrator_command(cluster, "client", "evict", "client-0")


def check_behavior(cluster: Cluster) -> Result:
    writer, reader = cluster.mounts
    content = os.urandom(2 * HALF_SIZE)
    run_command(CAPFS, "policy", "set", writer, "--write-once")
    descriptor = os.open(writer / "archive", os.O_WRONLY | os.O_CREAT)
    os.write(descriptor, content[:HALF_SIZE])
    if os.environ.get("SAVE") == "write-back":
        time.sleep(8)
    else:
        os.fsync(descriptor)
    copy_path = cluster.base_directory / "copy"
    process = subprocess.Popen(["cp", reader / "archive", copy_path])
    time.sleep(2)
    if HAS_TRIGGER:
        inject_fault(cluster, os.environ.get("FAULT", "kill"))
    write_outcome = get_outcome(os.write, descriptor, content[HALF_SIZE:])
    close_outcome = get_outcome(os.close, descriptor)
    process.wait()
    copied_content = copy_path.read_bytes() if copy_path.exists() else b""
    return Result(process.returncode != 0 or copied_content == content, f"{len(content)} bytes or an error",
                  f"cp exited with {process.returncode} and copied {len(copied_content)} bytes; second write={write_outcome}, "
                  f"close={close_outcome}, incomplete_file_count={query_json(cluster, 'status')['incomplete_file_count']}")


run_reproduction(check_behavior, "--lease", "3s", "--shards", "1")
