#!/usr/bin/env python3
"""A member that may have the last copy of a chunk is kept, also if the other copy was on a disk that has been lost.

A job writes while data-2 is down. data-0 then crashes and keeps its disk, data-1 restarts with an empty disk, and
data-2 returns. The operator adds a server, and the job's fsync returns. If `status` then reports full replication, the operator
drains and removes data-0; otherwise it restarts. Correct: the fsync fails, or the file is intact.
WITHOUT_TRIGGER=1 syncs the first part of the file before the crash.
"""
import os
import re
import signal
import time

from harness import ChildCall, Cluster, Result, describe_content, require_condition, run_reproduction, wait_until
from support_data import HAS_TRIGGER, MIB, empty_directory, get_metric, get_status, run_capfs

CONTENT = os.urandom(8 * MIB)


def check_behavior(cluster: Cluster) -> Result:
    cluster.stop_process("data-2", signal.SIGKILL)
    time.sleep(1)
    descriptor = os.open(cluster.mounts[0] / "image", os.O_WRONLY | os.O_CREAT)
    os.write(descriptor, CONTENT[:4 * MIB])
    if not HAS_TRIGGER:
        os.fsync(descriptor)
    is_uploaded = wait_until(lambda: get_metric(cluster, "client-0", "capfs_client_uploaded_bytes_total") >= 4 * MIB)
    require_condition(is_uploaded, "the client did not upload the first 4 MiB")
    for name in ("data-0", "data-1"):
        cluster.stop_process(name, signal.SIGKILL)
    empty_directory(cluster.get_state_directory("data-1"))
    host = re.search(r"address = .([\d.]+):", cluster.cluster_file.read_text())[1]
    cluster.start_process("data-1")
    cluster.start_process("data-2")
    run_capfs(cluster, "server", "add", "data-3", "--role", "data", "--address", f"{host}:9123", "--failure-domain", "data-3")
    cluster.start_process("data-3")
    wait_until(lambda: time.sleep(1) or get_status(cluster)["data"]["is_fully_replicated"], 45)
    os.write(descriptor, CONTENT[4 * MIB:])
    synchronization = ChildCall(os.fsync, descriptor)
    synchronization.receiver.poll(10)
    time.sleep(3)
    print(run_capfs(cluster, "status", check=False).stdout, end="")
    is_removed = get_status(cluster)["data"]["is_fully_replicated"]
    if is_removed:
        run_capfs(cluster, "server", "drain", "data-0", "--wait")
        run_capfs(cluster, "server", "remove", "data-0")
    else:
        cluster.start_process("data-0")
    fsync_outcome = synchronization.wait_for_outcome(60) or "ok"
    state = ChildCall(describe_content, cluster.mounts[1] / "image", CONTENT).wait_for_outcome(30)
    return Result(fsync_outcome.startswith("E") or state == "intact", "an intact file if the fsync succeeds",
                  {"fsync": fsync_outcome, "read": state, "server_was_removed": is_removed,
                   "is_healthy": get_status(cluster)["is_healthy"]})


run_reproduction(check_behavior, "--shards", "1", "--metrics", "--write-back-delay", "2m")
