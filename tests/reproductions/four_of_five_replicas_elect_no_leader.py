#!/usr/bin/env python3
# Expected failure: KB106
"""After an outage of five metadata servers, they return one by one. The former leader returns first and fails again.

Every disk is kept. Four of five replicas then run, connected to each other.
Promises: F3 (a shard is available while a majority is up; with five replicas a restart does not wait for another
server's outage), F13 (servers start in any order), O27 (override-restart-wait ends a replica's wait).
Correct: within 40 s of the fourth server's start, a create succeeds without an operator.
Without the trigger, the former leader does not return at all, which is the larger outage.
"""
import os
import signal
import time

from harness import CAPFS, ChildCall, Result, run_command, run_reproduction, write_synced
from support_metadata import get_status

SERVER_NAMES = [f"metadata-{index}" for index in range(5)]
AVAILABILITY_TIMEOUT_SECONDS = 40


def check_behavior(cluster):
    mount = cluster.mounts[0]
    write_synced(mount / "file", b"saved")
    leader_name = get_status(cluster)["shards"][0]["leader"]
    follower_names = [name for name in SERVER_NAMES if name != leader_name]

    # The leader runs slightly longer than the others, so its log ends with an uncommitted request.
    for name in follower_names:
        cluster.send_signal(name, signal.SIGKILL)
    time.sleep(0.05)
    pending_call = ChildCall(os.mkdir, mount / "directory")
    time.sleep(0.3)
    cluster.stop_process(leader_name, signal.SIGKILL)

    has_trigger = not os.environ.get("WITHOUT_TRIGGER")
    for name in [leader_name] * has_trigger + follower_names[:2]:
        cluster.start_process(name)
    time.sleep(3)
    if has_trigger:
        cluster.stop_process(leader_name, signal.SIGKILL)
    for name in follower_names[2:]:
        cluster.start_process(name)

    is_available = pending_call.receiver.poll(AVAILABILITY_TIMEOUT_SECONDS)
    actual = {"is_available": is_available,
              "replica_states": [replica["state"] for replica in get_status(cluster)["shards"][0]["replicas"]]}
    if not is_available:
        for name in follower_names:
            print(run_command(CAPFS, "override-restart-wait", "--name", name, "--cluster", cluster.cluster_file,
                              check=False).stdout, end="")
        actual["is_available_after_override"] = pending_call.receiver.poll(10)
    return Result(is_available, {"is_available": True}, actual)


run_reproduction(check_behavior, "--shards", "1", "--mounts", "1", "--metadata-servers", "5", "--data-servers", "1",
                 "--data-replicas", "1")
