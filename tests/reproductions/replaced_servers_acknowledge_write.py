#!/usr/bin/env python3
"""A saved write is on the current members of its copyset, not only on servers that have been replaced.

Three of five data servers are down, and a worker learns that. They return while the other two are cut off from all servers,
but not from the worker. After 50 s, or once `capfs status` reports full replication, the idle worker saves a file. If the two
have been replaced, they are then switched off.
Correct: the fsync fails or blocks, or another mount reads the file. WITHOUT_TRIGGER=1 restarts the worker before it saves.
"""
import os
import signal
import time

from harness import ChildCall, Cluster, Result, describe_content, run_command, run_reproduction, wait_until, write_synced
from support_data import HAS_TRIGGER, MIB, get_status, run_capfs
from support_partition import Network, enter_network_namespace

ISOLATED_NAMES, RETURNING_NAMES = ["data-0", "data-1"], ["data-2", "data-3", "data-4"]
METADATA_NAME = "metadata-0"


def is_fully_replicated(cluster: Cluster) -> bool:
    return bool(get_status(cluster).get("data", {}).get("is_fully_replicated"))


def check_behavior(cluster: Cluster) -> Result:
    network = Network(cluster)
    for name in RETURNING_NAMES:
        cluster.stop_process(name, signal.SIGKILL)
    write_synced(cluster.mounts[0] / "temporary", os.urandom(16 * MIB))
    (cluster.mounts[0] / "temporary").unlink()
    time.sleep(4)
    for name in ISOLATED_NAMES:
        # A closed socket has no owner, but still retransmits its heartbeats.
        run_command("iptables", "-A", "OUTPUT", "-m", "owner", "!", "--socket-exists", "-p", "tcp", "--dport", network.ports[name],
                    "-j", "DROP")
        for other_name in [METADATA_NAME, *RETURNING_NAMES]:
            network.separate_servers(name, other_name)
    for name in RETURNING_NAMES:
        cluster.start_process(name)
    are_replaced = wait_until(lambda: time.sleep(1) or is_fully_replicated(cluster), 50)
    if not HAS_TRIGGER:
        cluster.stop_process("client-0")
        cluster.start_process("client-0")

    content = os.urandom(100_000)
    sync_outcome = ChildCall(write_synced, cluster.mounts[0] / "file", content).wait_for_outcome(15) or "ok"
    print(run_capfs(cluster, "status", check=False).stdout)
    for name in ISOLATED_NAMES if are_replaced else ():
        cluster.stop_process(name, signal.SIGKILL)
    read_outcome = ChildCall(describe_content, cluster.mounts[1] / "file", content).wait_for_outcome(15)
    return Result(sync_outcome != "ok" or read_outcome == "intact", "no successful fsync, or an intact file",
                  f"fsync={sync_outcome} read={read_outcome} is_fully_replicated={is_fully_replicated(cluster)}")


if __name__ == "__main__":
    enter_network_namespace()
    run_reproduction(check_behavior, "--shards", "1", "--metadata-servers", "1", "--data-servers", "5", "--peers", "off")
