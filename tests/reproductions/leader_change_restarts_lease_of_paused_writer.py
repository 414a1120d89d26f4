#!/usr/bin/env python3
"""F1: a paused writer delays a reader for one lease, also if the shard's leadership is transferred meanwhile.

The trigger is SIGTERM for the leader, as in a rolling restart, after half of the lease. Correct: the reader waits at most the lease plus 2 s.
"""
import os
import signal
import time

from harness import ChildCall, Result, get_outcome, require_condition, run_reproduction
from support_metadata import get_status

LEASE_SECONDS = 30


def stop_leader(cluster, receiver):
    os.read(receiver, 1)
    time.sleep(LEASE_SECONDS / 2)
    cluster.send_signal(get_status(cluster)["shards"][0]["leader"], signal.SIGTERM)


def check_behavior(cluster):
    time.sleep(8)  # A new cluster first moves the leadership to the preferred server.
    # A process that inherited the descriptor would block in its close().
    receiver, sender = os.pipe()
    ChildCall(stop_leader, cluster, receiver)
    descriptor = os.open(cluster.mounts[0] / "file", os.O_CREAT | os.O_WRONLY)
    os.write(descriptor, b"unsaved")
    cluster.send_signal("client-0", signal.SIGSTOP)
    start_time = time.monotonic()
    if not os.environ.get("WITHOUT_TRIGGER"):
        os.write(sender, b"x")
    outcome = get_outcome((cluster.mounts[1] / "file").read_bytes)
    wait_seconds = time.monotonic() - start_time
    cluster.send_signal("client-0", signal.SIGCONT)
    require_condition(outcome == "EIO", f"the read gave {outcome}")
    return Result(wait_seconds <= LEASE_SECONDS + 2, f"at most {LEASE_SECONDS + 2} s", f"{wait_seconds:.1f} s")


run_reproduction(check_behavior, "--shards", "1", "--lease", f"{LEASE_SECONDS}s")
