#!/usr/bin/env python3
"""`certificate revoke` exits with 0 only once every data server enforces it, also with an old cluster.toml.

data-3 was added with `server add`, and is paused. After an outage, the command starts one second before the metadata
servers, which is within its --timeout. Correct: exit status 1. WITHOUT_TRIGGER=1 starts it after the servers.
"""
import re
import signal
import subprocess
import time

from harness import CAPFS, Result, run_reproduction
from support_operations import (HAS_TRIGGER, list_process_names, run_administrator_command, start_processes,
                                stop_processes)


def check_behavior(cluster):
    host = re.search(r'address = "(.*):', cluster.cluster_file.read_text())[1]
    run_administrator_command(cluster, "server", "add", "data-3", "--role", "data", "--address", f"{host}:9100",
                              "--failure-domain", "rack-3")
    cluster.start_process("data-3")
    run_administrator_command(cluster, "progress", "--wait")
    run_administrator_command(cluster, "certificate", "issue", "retired-worker")
    names = list_process_names(cluster, "metadata")
    stop_processes(cluster, names)
    cluster.send_signal("data-3", signal.SIGSTOP)

    if not HAS_TRIGGER:
        start_processes(cluster, names)
    revoke = subprocess.Popen([CAPFS, "certificate", "revoke", "retired-worker", "--timeout", "15s", "--cluster",
                               cluster.cluster_file], text=True, stdout=subprocess.PIPE, stderr=subprocess.STDOUT)
    if HAS_TRIGGER:
        time.sleep(1)
        start_processes(cluster, names)
    output = revoke.communicate(timeout=90)[0]
    return Result(revoke.returncode == 1, "exit 1, because data-3 has not confirmed",
                  f"exit {revoke.returncode}: {' '.join(output.split())}")


run_reproduction(check_behavior, "--mounts", "0")
