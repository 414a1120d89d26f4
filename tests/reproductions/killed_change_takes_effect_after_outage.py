#!/usr/bin/env python3
# Expected failure: KB7 (race)
"""A process is killed during an fchmod and exits, while both followers of the shard are paused.

Correct: the change does not take effect when the followers continue. WITHOUT_TRIGGER=1 also pauses the leader.
"""
import os
import signal
import time

from harness import TIMED_OUT, ChildCall, Cluster, Result, run_reproduction, write_synced
from support_clients import HAS_TRIGGER
from support_metadata import get_status


def check_behavior(cluster: Cluster) -> Result:
    write_synced(cluster.mounts[0] / "file", b"content")
    descriptor = os.open(cluster.mounts[0] / "file", os.O_RDONLY)
    os.fchmod(descriptor, 0o600)
    leader_name = get_status(cluster)["shards"][0]["leader"]
    paused_names = {f"metadata-{index}" for index in range(3)} - ({leader_name} if HAS_TRIGGER else set())
    for name in paused_names:
        cluster.send_signal(name, signal.SIGSTOP)
    time.sleep(0.05)
    change = ChildCall(os.fchmod, descriptor, 0o666)
    has_exited = change.wait_for_outcome(0.5) == TIMED_OUT and change.receiver.poll(10)
    for name in paused_names:
        cluster.send_signal(name, signal.SIGCONT)
    write_synced(cluster.mounts[0] / "other-file", b"content")
    mode = (cluster.mounts[1] / "file").stat().st_mode & 0o777
    return Result(not has_exited or mode == 0o600, "mode=600 if the process has exited", f"mode={mode:o} has_exited={has_exited}")


run_reproduction(check_behavior, "--shards", "1", "--lease", "30s")
