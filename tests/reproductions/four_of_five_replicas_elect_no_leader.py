#!/usr/bin/env python3
"""After an outage of five metadata servers, they return one by one. The former leader returns first and fails again.

Every disk is kept. Four of five replicas then run, connected to each other.
Two of them could have old disks that lack an entry which only the fifth server still has, so they may wait for it.
Promises: F13 (servers start in any order), O27 (`status` names the missing server, and override-restart-wait ends a
replica's wait).
Correct: within 40 s of the fourth server's start, a create succeeds; or all four replicas are `waiting`, `status`
names only the fifth server as their cause, and the create succeeds within 40 s of the override. The synced file is intact.
Without the trigger, the former leader does not return at all, which is the larger outage.
"""
import os
import re
import signal
import time

from harness import CAPFS, ChildCall, compare_values, describe_content, run_command, run_reproduction, wait_until, write_synced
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

    def is_wait_explained() -> bool:
        status = get_status(cluster)
        states = [replica["state"] for replica in status["shards"][0]["replicas"] if replica["name"] != leader_name]
        return states == ["waiting"] * 4 and re.findall(r"no answer from: ([^)]*)", str(status["problems"])) == [leader_name] * 4

    is_explained = wait_until(lambda: pending_call.receiver.poll(0) or is_wait_explained(), AVAILABILITY_TIMEOUT_SECONDS)
    print(*get_status(cluster)["problems"], sep="\n")
    if not pending_call.receiver.poll(0):
        for name in follower_names:
            print(run_command(CAPFS, "override-restart-wait", "--name", name, "--cluster", cluster.cluster_file,
                              check=False).stdout, end="")
    is_available = pending_call.receiver.poll(AVAILABILITY_TIMEOUT_SECONDS)
    return compare_values({"is_available_or_explained": True, "is_available_after_override": True, "file": "intact"},
                          {"is_available_or_explained": bool(is_explained), "is_available_after_override": is_available,
                           "file": ChildCall(describe_content, mount / "file", b"saved").wait_for_outcome(20)})


run_reproduction(check_behavior, "--shards", "1", "--mounts", "1", "--metadata-servers", "5", "--data-servers", "1",
                 "--data-replicas", "1")
