#!/usr/bin/env python3
"""Running processes need no new cluster.toml when the metadata servers are replaced (docs/operations.md).

All three metadata servers are drained, removed and stopped, and cluster.toml is updated, while no browser has the
status page open. Correct: the page then reports a healthy cluster. WITHOUT_TRIGGER=1 loads it before they stop.
"""
import json
import subprocess
import time
import urllib.request

from harness import CAPFS, Cluster, Result, compare_values, get_outcome, require_condition, run_reproduction, wait_until
from support_operations import HAS_TRIGGER, query_json, run_administrator_command, stop_processes, wait_until_healthy


def is_page_healthy(address: str) -> bool:
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    response = get_outcome(opener.open, f"http://{address}/status.json")
    return not isinstance(response, str) and json.load(response)["status"]["is_healthy"]


def check_behavior(cluster: Cluster) -> Result:
    host = query_json(cluster, "server", "list")[0]["address"].partition(":")[0]
    page_address = f"{host}:9999"
    subprocess.Popen([CAPFS, "status-page", "--cluster", cluster.cluster_file, "--listen", page_address])
    require_condition(wait_until(lambda: is_page_healthy(page_address)), "the page reports no healthy cluster")
    old_names = [f"metadata-{index}" for index in range(3)]
    for index in range(3, 6):
        name = f"metadata-{index}"
        run_administrator_command(cluster, "server", "add", name, "--role", "metadata", "--address",
                                  f"{host}:{9000 + index}", "--failure-domain", name)
        cluster.start_process(name)
    # The cluster has had no mount, and the only creation token leaves with metadata-0.
    (cluster.get_state_directory("metadata-3") / "new-file-system").touch()
    run_administrator_command(cluster, "server", "drain", *old_names, "--wait")
    run_administrator_command(cluster, "server", "remove", *old_names)
    cluster.cluster_file.write_text(run_administrator_command(cluster, "config").stdout)
    time.sleep(15)
    if not HAS_TRIGGER:
        is_page_healthy(page_address)
    stop_processes(cluster, old_names)
    wait_until_healthy(cluster)
    return compare_values(True, wait_until(lambda: is_page_healthy(page_address)))


run_reproduction(check_behavior, "--mounts", "0")
