#!/usr/bin/env python3
"""One link between two data servers has failed, and one of them gets a new disk (F18, F5).

The third member has every chunk, and reaches both.
Correct: within 20 s the new disk has the chunks.
With WITHOUT_TRIGGER=1, no link fails.
"""
import os
import time

from harness import CAPFS, Result, run_command, run_reproduction, wait_until, write_synced
from support_data import HAS_TRIGGER, MIB, describe_servers, empty_directory, get_data_servers, run_capfs
from support_partition import Network, enter_network_namespace

FILE_SIZE = 8 * MIB


def check_behavior(cluster):
    network = Network(cluster)
    write_synced(cluster.mounts[0] / "file", os.urandom(FILE_SIZE))
    if HAS_TRIGGER:
        network.separate_servers("data-0", "data-1")
    cluster.stop_process("data-1")
    empty_directory(cluster.get_state_directory("data-1"))
    run_command("setpriv", "--regid", network.group_ids["data-1"], "--clear-groups", CAPFS, "dev", "start", cluster.directory, "data-1")
    is_repaired = wait_until(lambda: time.sleep(0.5) or get_data_servers(cluster)["data-1"]["stored_bytes"] >= FILE_SIZE,
                             int(os.environ.get("TIMEOUT_SECONDS", "20")))
    print(run_capfs(cluster, "status", check=False).stdout)
    return Result(is_repaired, "8 MiB on data-1", describe_servers(cluster))


enter_network_namespace()
run_reproduction(check_behavior, "--metadata-servers", "1", "--shards", "1", "--mounts", "1")
