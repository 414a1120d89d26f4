#!/usr/bin/env python3
"""F3: a shard is available while a majority of its replicas is up, apart from the documented waits after a restart.

The manual has a wait for servers outside the group only for shards of one or three replicas. Here the only shard has
always had five, on seven metadata servers. The two servers without a replica are down, and all five replicas restart
with their disks. Correct: the shard has a leader within 20 s. WITHOUT_TRIGGER=1 stops only one of the two servers.
"""
import signal

from harness import Cluster, Result, compare_values, run_reproduction, wait_until
from support_metadata import get_status
from support_operations import HAS_TRIGGER, start_processes, stop_processes

SERVER_NAMES = [f"metadata-{index}" for index in range(7)]


def check_behavior(cluster: Cluster) -> Result:
    def list_replicas():
        return get_status(cluster)["shards"][0]["replicas"]

    member_names = [replica["name"] for replica in list_replicas()]
    other_names = [name for name in SERVER_NAMES if name not in member_names]
    for name in other_names if HAS_TRIGGER else other_names[:1]:
        cluster.stop_process(name, signal.SIGKILL)
    stop_processes(cluster, member_names)
    start_processes(cluster, member_names)
    has_leader = wait_until(lambda: any(replica["state"] == "leader" for replica in list_replicas()), 20)
    return compare_values({"has_leader": True}, {"has_leader": has_leader})


run_reproduction(check_behavior, "--mounts", "0", "--shards", "1", "--metadata-servers", "7", "--metadata-replicas", "5")
