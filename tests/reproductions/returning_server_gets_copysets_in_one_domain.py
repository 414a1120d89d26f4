#!/usr/bin/env python3
"""The members of a copyset are in different failure domains as far as the configuration allows.

Three racks have two data servers each. One server of the first rack is down for long enough to be replaced. It
returns while the third rack is stopped for maintenance, which `ok-to-stop` has approved. The third rack then returns.
Correct: no chunk of a new file has two copies in one rack. WITHOUT_TRIGGER=1 starts the third rack first.
"""
import os
import re
import signal
import time

from harness import Result, require_condition, run_reproduction, wait_until, write_synced
from support_operations import (HAS_TRIGGER, query_json, run_administrator_command, start_processes, stop_processes,
                                wait_until_healthy)

FILE_COUNT = 50


def query_servers(cluster):
    return {server["name"]: server for server in query_json(cluster, "server", "list")}


def check_behavior(cluster):
    host = re.search(r'address = "(.*):', cluster.cluster_file.read_text())[1]
    for index in range(3):
        run_administrator_command(cluster, "server", "add", f"data-{index + 3}", "--role", "data", "--address",
                                  f"{host}:{9100 + index}", "--failure-domain",
                                  query_servers(cluster)[f"data-{index}"]["failure_domain"])
        cluster.start_process(f"data-{index + 3}")
    run_administrator_command(cluster, "progress", "--wait")
    domains = {name: server["failure_domain"] for name, server in query_servers(cluster).items()}
    stop_processes(cluster, ["data-0"], signal.SIGKILL)
    require_condition(wait_until(lambda: time.sleep(1) or query_servers(cluster)["data-0"]["copyset_count"] == 0, 60),
                      "data-0 was not replaced within 60 s")

    third_rack = ["data-2", "data-5"]
    run_administrator_command(cluster, "server", "ok-to-stop", *third_rack, "--wait")
    stop_processes(cluster, third_rack)
    for names in (["data-0"], third_rack) if HAS_TRIGGER else (third_rack, ["data-0"]):
        time.sleep(3)
        start_processes(cluster, names)
    wait_until_healthy(cluster)
    member_sets = set()
    for index in range(FILE_COUNT):
        write_synced(cluster.mounts[0] / f"file-{index}", os.urandom(2 << 20))
        member_sets |= {tuple(sorted(server["name"] for server in copyset["servers"]))
                        for copyset in query_json(cluster, "inspect", f"/file-{index}")["copysets"]}
    shared_sets = sorted(names for names in member_sets if len({domains[name] for name in names}) < len(names))
    return Result(not shared_sets, "no copyset with two members in one rack", shared_sets)


run_reproduction(check_behavior, "--mounts", "1")
