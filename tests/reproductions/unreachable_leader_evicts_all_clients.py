#!/usr/bin/env python3
# Expected failure: KB107
"""The clients cannot reach one of three metadata servers, which leads the shard. It still reaches the other servers.

Promises: F3 (a shard is available while a majority is up), D11 (an outage of metadata servers loses no buffered write
and ends no session). The clients reach two of three replicas at all times.
Correct: the buffered write is not lost, so fsync() succeeds, at the latest after the network is restored.
Without the trigger, the unreachable server is a follower.
"""
import os
import time

from harness import ChildCall, Result, describe_content, get_outcome, run_reproduction, write_synced
from support_metadata import get_status
from support_network import drop_group_packets, enter_private_network, restore_network

CLIENT_GROUP_ID = 4242
OUTAGE_SECONDS = 25
CONTENT = b"buffered" * 100


def check_behavior(cluster):
    mount = cluster.make_local_directory("worker")
    cluster.start_mount("worker", mount, ("setpriv", "--regid", str(CLIENT_GROUP_ID), "--clear-groups"))
    replicas = get_status(cluster)["shards"][0]["replicas"]
    state = "follower" if os.environ.get("WITHOUT_TRIGGER") else "leader"
    server_name = next(replica["name"] for replica in replicas if replica["state"] == state)

    descriptor = os.open(mount / "file", os.O_WRONLY | os.O_CREAT)
    os.write(descriptor, CONTENT)
    drop_group_packets(cluster, server_name, CLIENT_GROUP_ID)
    end_time = time.monotonic() + OUTAGE_SECONDS
    create_call = ChildCall(write_synced, mount / "other-file", CONTENT)
    is_available = create_call.receiver.poll(OUTAGE_SECONDS)
    time.sleep(max(0, end_time - time.monotonic()))
    is_healthy = cluster.is_healthy()
    restore_network()
    actual = {"fsync": get_outcome(os.fsync, descriptor) or "ok", "content": describe_content(mount / "file", CONTENT)}
    expected = {"fsync": "ok", "content": "intact"}
    return Result(actual == expected, expected,
                  actual | {"is_available_during_fault": is_available, "is_healthy_during_fault": is_healthy})


enter_private_network()
run_reproduction(check_behavior, "--shards", "1", "--mounts", "1", "--data-servers", "1", "--data-replicas", "1")
