#!/usr/bin/env python3
# Slow: it measures creates for 50 s
"""The leader of a shard loses 20% of the packets that it sends from its port, and the other two replicas lose none.

Correct: after 20 s, the leader has changed, or each create of the next 30 s takes less than 2 s.
WITHOUT_TRIGGER=1 drops the packets of a follower instead.
"""
import itertools
import time

from harness import ChildCall, Cluster, Result, run_reproduction
from support_data import HAS_TRIGGER, wait_until_healthy
from support_metadata import get_status
from support_network import enter_private_network, get_server_port, restore_network, run_iptables

DETECTION_SECONDS, MEASUREMENT_SECONDS, MAX_LATENCY_SECONDS = 20, 30, 2


def check_behavior(cluster: Cluster) -> Result:
    wait_until_healthy(cluster)
    replicas = get_status(cluster)["shards"][0]["replicas"]
    name = next(replica["name"] for replica in replicas if (replica["state"] == "leader") == HAS_TRIGGER)
    run_iptables("-A", "INPUT", "-p", "tcp", "--sport", get_server_port(cluster, name), "-m", "statistic",
                 "--mode", "random", "--probability", "0.2", "-j", "DROP")
    measurement_time, outcome = time.monotonic() + DETECTION_SECONDS, None
    for index in itertools.count():
        elapsed_seconds = time.monotonic() - measurement_time
        if outcome or elapsed_seconds > MEASUREMENT_SECONDS:
            break
        call = ChildCall((cluster.mounts[0] / str(index)).mkdir)
        if elapsed_seconds < 0:
            call.wait_for_outcome(DETECTION_SECONDS)
        else:
            outcome = call.wait_for_outcome(MAX_LATENCY_SECONDS)
        time.sleep(0.05)
    restore_network()
    has_kept_shard = get_status(cluster)["shards"][0]["leader"] == name
    return Result(not (outcome and has_kept_shard), f"another leader, or creates within {MAX_LATENCY_SECONDS} s",
                  f"{has_kept_shard=} outcome={outcome or 'ok'}")


enter_private_network()
run_reproduction(check_behavior, "--shards", "1", "--mounts", "1")
