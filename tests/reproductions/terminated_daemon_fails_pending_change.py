#!/usr/bin/env python3
"""A daemon gets SIGTERM during an fchmod, while both followers of the shard are paused.

Correct: a call that has failed during the outage takes no effect after it. WITHOUT_TRIGGER=1 omits the signal.
"""
import os
import signal

from harness import ChildCall, Cluster, Result, get_outcome, require_condition, run_reproduction, wait_until, write_synced
from support_clients import HAS_TRIGGER
from support_metadata import get_status


def check_behavior(cluster: Cluster) -> Result:
    write_synced(cluster.mounts[0] / "file", b"content")
    descriptor = os.open(cluster.mounts[0] / "file", os.O_RDONLY)
    os.fchmod(descriptor, 0o600)
    require_condition(wait_until(cluster.is_healthy, 60), "the cluster was not healthy within 60 s")
    paused_names = {f"metadata-{index}" for index in range(3)} - {get_status(cluster)["shards"][0].get("leader")}
    for name in paused_names:
        cluster.send_signal(name, signal.SIGSTOP)
    change = ChildCall(os.fchmod, descriptor, 0o666)
    change.receiver.poll(0.5)
    if HAS_TRIGGER:
        cluster.send_signal("client-0", signal.SIGTERM)
    has_returned = change.receiver.poll(5)
    for name in paused_names:
        cluster.send_signal(name, signal.SIGCONT)
    outcome = change.wait_for_outcome(60) or "ok"
    get_outcome(os.close, descriptor)
    write_synced(cluster.mounts[1] / "other-file", b"content")
    mode = (cluster.mounts[1] / "file").stat().st_mode & 0o777
    return Result(not has_returned or outcome == "ok" or mode == 0o600, "mode=600 if the call failed during the outage",
                  f"mode={mode:o} outcome={outcome} has_returned={has_returned}")


run_reproduction(check_behavior, "--shards", "1", "--lease", "30s")
