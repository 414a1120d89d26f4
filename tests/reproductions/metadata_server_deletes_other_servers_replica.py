#!/usr/bin/env python3
"""A metadata server refuses a state directory that is not its own, and deletes nothing.

To change the address of metadata-0, the operator adds it under a new name, as docs/operations.md says. The operator
stops the old process, and starts the new name with the old --state-directory.
Correct: the replica of metadata-0 still exists. WITHOUT_TRIGGER=1 gives the new name an empty directory.
"""
import re
import subprocess
import time

from harness import CAPFS, Result, run_reproduction
from support_operations import HAS_TRIGGER, run_administrator_command, stop_processes


def check_behavior(cluster):
    host = re.search(r'address = "(.*):', cluster.cluster_file.read_text())[1]
    run_administrator_command(cluster, "server", "add", "metadata-3", "--role", "metadata", "--address",
                              f"{host}:9100", "--failure-domain", "rack-3")
    stop_processes(cluster, ["metadata-0"])
    server = subprocess.Popen([CAPFS, "metadata-server", "--cluster", cluster.cluster_file, "--name", "metadata-3",
                               "--state-directory",
                               cluster.get_state_directory("metadata-0" if HAS_TRIGGER else "metadata-3")])
    time.sleep(5)
    server.terminate()
    server.wait(20)
    names = sorted(path.name for path in cluster.get_state_directory("metadata-0").iterdir())
    return Result("shard-0" in names, "the directory of metadata-0 has shard-0", f"it has {names}")


run_reproduction(check_behavior, "--mounts", "0", "--shards", "1")
