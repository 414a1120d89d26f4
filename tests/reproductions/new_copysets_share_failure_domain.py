#!/usr/bin/env python3
# Expected failure: KB58
"""O16, and docs/protocol/data.md: a copyset's members are in different failure domains if the configuration allows it.

Three data servers are in three domains. While data-2 is full for a few seconds, data-3 is added to the domain of
data-0. Correct: a file that is written after data-2 has room again has no chunk on both data-0 and data-3.
WITHOUT_TRIGGER=1 does not fill data-2.
"""
import json
import os
import re
import time

from harness import compare_values, run_reproduction, write_synced
from support_data import HAS_TRIGGER, MIB, run_capfs, wait_until_healthy


def check_behavior(cluster):
    filler_path = cluster.fill_disk("data-2") if HAS_TRIGGER else None
    time.sleep(2)
    host = re.search(r"address = .([\d.]+):", cluster.cluster_file.read_text())[1]
    run_capfs(cluster, "server", "add", "data-3", "--role", "data", "--address", f"{host}:9123",
              "--failure-domain", "data-0")
    cluster.start_process("data-3")
    time.sleep(5)
    if filler_path:
        filler_path.unlink()
    time.sleep(5)
    run_capfs(cluster, "progress", "--wait")
    wait_until_healthy(cluster)
    write_synced(cluster.mounts[0] / "image", os.urandom(60 * MIB))
    copysets = json.loads(run_capfs(cluster, "inspect", "/image", "--json").stdout)["copysets"]
    member_lists = [sorted(server["name"] for server in copyset["servers"]) for copyset in copysets]
    return compare_values([], [members for members in member_lists if {"data-0", "data-3"} <= set(members)])


run_reproduction(check_behavior, "--shards", "1", "--mounts", "1", disk_sizes={"data-2": "128m"})
