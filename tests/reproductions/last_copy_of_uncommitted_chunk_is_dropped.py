#!/usr/bin/env python3
"""A member that may have the last copy of a chunk is kept, and `status` reports the chunk as missing.

Every crash keeps its disk. A job writes while data-2 is down. data-0 and data-1 then crash, data-2 returns, and the
operator adds two servers, after which the job's fsync returns. If `status` is then healthy, the operator drains and
removes the two crashed servers; otherwise they restart. Correct: the fsync fails, or the file is intact.
WITHOUT_TRIGGER=1 syncs the first part of the file before the two crashes.
"""
import os
import re
import signal
import time

from harness import ChildCall, Result, describe_content, require_condition, run_reproduction, wait_until
from support_data import HAS_TRIGGER, MIB, get_metric, get_status, run_capfs

CONTENT = os.urandom(8 * MIB)
CRASHED_NAMES = ("data-0", "data-1")


def check_behavior(cluster):
    cluster.stop_process("data-2", signal.SIGKILL)
    time.sleep(1)
    descriptor = os.open(cluster.mounts[0] / "image", os.O_WRONLY | os.O_CREAT)
    os.write(descriptor, CONTENT[:4 * MIB])
    if not HAS_TRIGGER:
        os.fsync(descriptor)
    is_uploaded = wait_until(lambda: get_metric(cluster, "client-0", "capfs_client_uploaded_bytes_total") >= 4 * MIB)
    require_condition(is_uploaded, "the client did not upload the first 4 MiB")
    for name in CRASHED_NAMES:
        cluster.stop_process(name, signal.SIGKILL)
    os.write(descriptor, CONTENT[4 * MIB:])
    synchronization = ChildCall(os.fsync, descriptor)
    cluster.start_process("data-2")
    host = re.search(r"address = .([\d.]+):", cluster.cluster_file.read_text())[1]
    for index in (3, 4):
        run_capfs(cluster, "server", "add", f"data-{index}", "--role", "data", "--address", f"{host}:{9120 + index}",
                  "--failure-domain", f"data-{index}")
        cluster.start_process(f"data-{index}")
    synchronization.receiver.poll(45)
    time.sleep(5)
    print(run_capfs(cluster, "status", check=False).stdout, end="")
    is_removed = cluster.is_healthy()
    if is_removed:
        run_capfs(cluster, "server", "drain", *CRASHED_NAMES, "--wait")
        run_capfs(cluster, "server", "remove", *CRASHED_NAMES)
    else:
        for name in CRASHED_NAMES:
            cluster.start_process(name)
    fsync_outcome = synchronization.wait_for_outcome(60) or "ok"
    state = ChildCall(describe_content, cluster.mounts[1] / "image", CONTENT).wait_for_outcome(30)
    return Result(fsync_outcome.startswith("E") or state == "intact", "an intact file if the fsync succeeds",
                  {"fsync": fsync_outcome, "read": state, "servers_were_removed": is_removed,
                   "is_healthy": get_status(cluster)["is_healthy"]})


run_reproduction(check_behavior, "--shards", "1", "--metrics")
