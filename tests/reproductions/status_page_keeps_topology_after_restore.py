#!/usr/bin/env python3
"""The status page shows what `capfs status` prints, also after a restore.

`capfs status-page` keeps running during a restore, whose steps do not mention it. Afterwards the operator adds a
metadata server, which takes a replica, and that server dies.
Correct: the page reports a problem, as `capfs status` does, or it has exited. WITHOUT_TRIGGER=1 omits the restore.
"""
import json
import signal
import subprocess
import urllib.request

from harness import (CAPFS, Cluster, Result, get_outcome, require_condition, run_reproduction, wait_until)
from support_operations import (HAS_TRIGGER, query_json, restore_backup, run_administrator_command, stop_processes,
                                wait_until_healthy)
from support_partition import enter_network_namespace

PAGE_ADDRESS = "127.0.0.1:9479"


def get_page_status() -> dict:
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    with opener.open(f"http://{PAGE_ADDRESS}/status.json", timeout=20) as response:
        return json.load(response)["status"]


def check_behavior(cluster: Cluster) -> Result:
    page = subprocess.Popen([CAPFS, "status-page", "--cluster", cluster.cluster_file, "--listen", PAGE_ADDRESS],
                            stderr=subprocess.DEVNULL)
    require_condition(wait_until(lambda: isinstance(get_outcome(get_page_status), dict)), "the page does not answer")
    if HAS_TRIGGER:
        run_administrator_command(cluster, "backup", "create", cluster.base_directory / "backup")
        restore_backup(cluster, cluster.base_directory / "backup")
        wait_until_healthy(cluster)
    run_administrator_command(cluster, "server", "add", "metadata-1", "--role", "metadata", "--address",
                              "127.0.0.1:7101", "--failure-domain", "rack-b")
    cluster.start_process("metadata-1")
    run_administrator_command(cluster, "set-shards", "--count", "2", "--wait")
    wait_until_healthy(cluster)
    stop_processes(cluster, ["metadata-1"], signal.SIGKILL)

    problems = query_json(cluster, "status")["problems"]
    require_condition(problems, "`capfs status` reports no problem")
    print(f"problems={problems}")
    is_reported = wait_until(lambda: page.poll() is not None or not get_page_status()["is_healthy"], 8)
    return Result(is_reported, "is_healthy=False", f"is_healthy={not is_reported}")


enter_network_namespace()
run_reproduction(check_behavior, "--mounts", "1", "--shards", "1", "--metadata-servers", "1")
