#!/usr/bin/env python3
"""An old cluster.toml works, and a server that `server add` has accepted joins the cluster.

data-0 is drained and removed, and its name is added again with another address. cluster.toml is the old one.
Correct: data-0 comes up, or `server add` or the server's start fails. WITHOUT_TRIGGER=1 installs `capfs config` first.
"""
import re
import shutil

from harness import CAPFS, Result, run_command, run_reproduction, wait_until
from support_operations import HAS_TRIGGER, query_json, run_administrator_command, stop_processes


def get_server_state(cluster):
    servers = query_json(cluster, "status")["data"]["servers"]
    return next((server["state"] for server in servers if server["name"] == "data-0"), "not listed")


def check_behavior(cluster):
    host = re.search(r'address = "(.*):', cluster.cluster_file.read_text())[1]
    run_administrator_command(cluster, "server", "drain", "data-0", "--wait")
    run_administrator_command(cluster, "server", "remove", "data-0")
    stop_processes(cluster, ["data-0"])
    shutil.rmtree(cluster.get_state_directory("data-0"))
    if run_administrator_command(cluster, "server", "add", "data-0", "--role", "data", "--address", f"{host}:9100",
                                 "--failure-domain", "rack-9", check=False).returncode:
        return Result(True, "up, or a refusal", "server add was refused")
    if not HAS_TRIGGER:
        cluster.cluster_file.write_text(run_administrator_command(cluster, "config").stdout)
    if run_command(CAPFS, "dev", "start", cluster.directory, "data-0", check=False).returncode:
        return Result(True, "up, or a refusal", "the start was refused")
    is_up = wait_until(lambda: get_server_state(cluster) == "up", 15)
    address = re.findall(r"listening on (\S+)", (cluster.directory / "log" / "data-0.log").read_text())[-1]
    return Result(is_up, f"data-0 is up on {host}:9100", f"it is {get_server_state(cluster)}, and listens on {address}")


run_reproduction(check_behavior, "--mounts", "0", "--data-servers", "4")
