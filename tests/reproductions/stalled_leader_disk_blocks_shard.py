#!/usr/bin/env python3
# Slow: the store needs a snapshot
"""One table read of a shard's leader takes 20 s, and the disks of both followers are healthy.

Correct: an unrelated mkdir returns within 10 s, as after a crash of the leader. WITHOUT_TRIGGER=1 stalls a follower.
"""
import os
import time

import support_slow_store
from harness import TIMED_OUT, ChildCall, Cluster, Result, run_reproduction
from support_clients import HAS_TRIGGER
from support_metadata import get_status

TIMEOUT_SECONDS = 10


def check_behavior(cluster: Cluster) -> Result:
    support_slow_store.READ_DELAY_MILLISECONDS = 20_000
    support_slow_store.prepare_cold_store(cluster)
    leader_name = get_status(cluster)["shards"][0]["leader"]
    stalled_name = min(support_slow_store.SERVER_NAMES, key=lambda name: (name == leader_name) != HAS_TRIGGER)
    trigger_path = cluster.base_directory / "slow-disk"
    # The link's target exists only for that process.
    trigger_path.symlink_to(f"/proc/self/task/{cluster.get_process_id(stalled_name)}")
    ChildCall(os.lchown, cluster.mounts[0] / "cold-3" / "300", 1, 1)
    time.sleep(1)
    trigger_path.unlink()
    outcome = ChildCall(os.mkdir, cluster.mounts[1] / "unrelated").wait_for_outcome(TIMEOUT_SECONDS) or "ok"
    return Result(outcome != TIMED_OUT, f"a result within {TIMEOUT_SECONDS} s", outcome)


run_reproduction(check_behavior, "--shards", "1", timeout_seconds=400)
