#!/usr/bin/env python3
"""Servers start in any order, and a metadata server with an empty disk rejoins its shards.

Of five metadata servers, the operator replaces metadata-0 by metadata-5 as in "Drain and remove servers", which ends with `capfs config`.
Later all metadata servers are stopped, and one of them returns first, with an empty state directory.
Correct: the cluster becomes healthy. WITHOUT_TRIGGER=1 starts the server with the empty disk last.
"""
import re
import shutil

from harness import CAPFS, Result, run_command, run_reproduction, wait_until
from support_operations import (HAS_TRIGGER, run_administrator_command, start_processes, stop_processes,
                                wait_until_healthy)


def check_behavior(cluster):
    host = re.search(r'address = "(.*):', cluster.cluster_file.read_text())[1]
    run_administrator_command(cluster, "server", "add", "metadata-5", "--role", "metadata", "--address",
                              f"{host}:9105", "--failure-domain", "rack-5")
    cluster.start_process("metadata-5")
    # The cluster has had no mount, and the only creation token leaves with metadata-0.
    (cluster.get_state_directory("metadata-5") / "new-file-system").touch()
    run_administrator_command(cluster, "server", "drain", "metadata-0", "--wait")
    run_administrator_command(cluster, "server", "remove", "metadata-0")
    cluster.cluster_file.write_text(run_administrator_command(cluster, "config").stdout)
    stop_processes(cluster, ["metadata-0"])
    wait_until_healthy(cluster)

    names = ["metadata-2", "metadata-1", "metadata-3", "metadata-4", "metadata-5"]
    stop_processes(cluster, names)
    shutil.rmtree(cluster.get_state_directory("metadata-2"))
    start_processes(cluster, names if HAS_TRIGGER else names[::-1])
    if wait_until(cluster.is_healthy, 40):
        return Result(True, "a healthy cluster", "a healthy cluster")
    status = run_administrator_command(cluster, "status", check=False).stdout
    print(status, end="")
    stop_processes(cluster, ["metadata-2"])
    restart = run_command(CAPFS, "dev", "start", cluster.directory, "metadata-2", check=False)
    print(restart.stdout, end="")
    return Result(False, "a healthy cluster", f"after 40 s: {status.splitlines()[1].strip()} "
                  f"A restart of metadata-2 exits with {restart.returncode}")


run_reproduction(check_behavior, "--mounts", "0", "--metadata-servers", "5")
