#!/usr/bin/env python3
"""A dead data server is replaced, or else can be drained, while enough servers have room for its data.

Of six data servers, one has 2 MiB left and the others have about 250 MiB each. data-0, which stores 120 MiB, dies.
After 50 s the operator drains it. Correct: full replication before the drain or within 60 s of it.
WITHOUT_TRIGGER=1 leaves each server the same room.
"""
import json
import os
import signal
import time

from harness import Result, run_command, run_reproduction, wait_until, write_synced
from support_data import HAS_TRIGGER, MIB, get_data_servers, get_status, run_capfs


def wait_for_replication(cluster, timeout_seconds):
    is_replicated = wait_until(lambda: get_status(cluster)["data"]["is_fully_replicated"] or time.sleep(1),
                               timeout_seconds)
    print({name: f"{server['state']}, {server['available_bytes'] // MIB} MiB free"
           for name, server in get_data_servers(cluster).items()})
    return is_replicated


def check_behavior(cluster):
    write_synced(cluster.mounts[0] / "image", os.urandom(240 * MIB))
    copysets = json.loads(run_capfs(cluster, "inspect", "/image", "--json").stdout)["copysets"]
    member_sets = [{server["name"] for server in copyset["servers"]} for copyset in copysets]
    small_name = min(get_data_servers(cluster),
                     key=lambda name: sum({name, "data-0"} <= members for members in member_sets))
    if HAS_TRIGGER:
        time.sleep(1)
        filler_size = get_data_servers(cluster)[small_name]["available_bytes"] - 2 * MIB
        run_command("fallocate", "-l", str(filler_size), cluster.get_state_directory(small_name) / "filler")
    cluster.stop_process("data-0", signal.SIGKILL)
    time.sleep(2)
    stages = {"automatic replacement": wait_for_replication(cluster, 48)}
    if not stages["automatic replacement"]:
        run_capfs(cluster, "server", "drain", "data-0")
        stages["drain of data-0"] = wait_for_replication(cluster, 60)
        print(run_capfs(cluster, "progress").stdout, end="")
    return Result(any(stages.values()), "full replication", stages)


run_reproduction(check_behavior, "--shards", "1", "--mounts", "1", "--data-servers", "6", "--reserved-space", "2MiB",
                 disk_sizes={f"data-{index}": "400m" for index in range(6)})
