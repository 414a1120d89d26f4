#!/usr/bin/env python3
"""The members of a copyset are in different failure domains as far as the configuration allows.

Three data servers in three failure domains are full. The operator adds two servers to the first domain, such as two
more disks of that host. A job syncs a file, and the first domain then fails.
Correct: the fsync fails, or the file stays readable from another domain. WITHOUT_TRIGGER=1 does not fill the disks.
"""
import os
import re
import signal
import time

from harness import ChildCall, Result, describe_content, get_outcome, run_reproduction, wait_until, write_synced
from support_operations import (HAS_TRIGGER, clear_client_cache, query_json, run_administrator_command,
                                start_processes, stop_processes)

ADDED_NAMES = ["data-3", "data-4"]
CONTENT = os.urandom(8 << 20)


def check_behavior(cluster):
    mount = cluster.mounts[0]
    for index in range(100 if HAS_TRIGGER else 10):
        if get_outcome(write_synced, mount / f"filler-{index}", os.urandom(2 << 20)):
            (mount / f"filler-{index}").unlink()
            break
    host = re.search(r'address = "(.*):', cluster.cluster_file.read_text())[1]
    domain = next(server["failure_domain"] for server in query_json(cluster, "server", "list")
                  if server["name"] == "data-0")
    for index, name in enumerate(ADDED_NAMES):
        run_administrator_command(cluster, "server", "add", name, "--role", "data", "--address",
                                  f"{host}:{9100 + index}", "--failure-domain", domain)
    start_processes(cluster, ADDED_NAMES)
    run_administrator_command(cluster, "progress", "--wait")
    wait_until(cluster.is_healthy, 10)
    time.sleep(5)  # The former members delete their copies, and the mount's refusals expire.
    if error := get_outcome(write_synced, mount / "file", CONTENT):
        (mount / "file").unlink()
        return Result(True, "a failed fsync or an intact file", f"fsync: {error}")
    print(run_administrator_command(cluster, "status", check=False).stdout, end="")
    member_sets = {tuple(sorted(server["name"] for server in copyset["servers"]))
                   for copyset in query_json(cluster, "inspect", "/file")["copysets"]}

    stop_processes(cluster, ["client-0"])
    clear_client_cache(cluster, "client-0")
    stop_processes(cluster, ["data-0", *ADDED_NAMES], signal.SIGKILL)
    cluster.start_process("client-0")
    state = ChildCall(describe_content, mount / "file", CONTENT).wait_for_outcome(30)
    return Result(state == "intact", "a failed fsync or an intact file", f"the read is {state}; copysets: {member_sets}")


run_reproduction(check_behavior, "--mounts", "1", "--reserved-space", "16MiB",
                 disk_sizes={f"data-{index}": "100M" for index in range(5)})
