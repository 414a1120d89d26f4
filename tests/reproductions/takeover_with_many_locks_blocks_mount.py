#!/usr/bin/env python3
# Expected failure: KB617 (race)
# Slow: it takes 10,000 locks
"""A mount with 10,000 shared locks on one file, which is within the limit, is taken over.

Correct: each create on that mount meanwhile takes less than 2 s. WITHOUT_TRIGGER=1 takes 16 locks.
"""
import fcntl
import itertools
import os
import resource
import signal
import time

from harness import ChildCall, Cluster, Result, require_condition, run_reproduction, write_synced
from support_operations import HAS_TRIGGER, stop_processes
from support_restart import take_over_daemon

LOCK_COUNT, MAX_LATENCY_SECONDS = 10_000 if HAS_TRIGGER else 16, 2


def hold_locks(path, ready_descriptor):
    resource.setrlimit(resource.RLIMIT_NOFILE, (LOCK_COUNT + 100,) * 2)
    for _ in range(LOCK_COUNT):
        fcntl.flock(os.open(path, os.O_RDONLY), fcntl.LOCK_SH)
    os.write(ready_descriptor, b"x")
    time.sleep(200)


def check_behavior(cluster: Cluster) -> Result:
    mount = cluster.mounts[0]
    write_synced(mount / "file", b"content")
    ready_reader, ready_writer = os.pipe()
    ChildCall(hold_locks, mount / "file", ready_writer)
    os.close(ready_writer)
    require_condition(os.read(ready_reader, 1), "the locking process has failed")
    takeover = ChildCall(take_over_daemon, cluster)
    for index in itertools.count():
        has_ended = takeover.receiver.poll(0.05)
        outcome = ChildCall((mount / str(index)).mkdir).wait_for_outcome(MAX_LATENCY_SECONDS)
        if outcome or has_ended:
            break
    takeover_outcome = takeover.wait_for_outcome(60)
    # Spares the shard the release of each lock.
    stop_processes(cluster, ["client-0"], signal.SIGKILL)
    return Result(outcome is None and takeover_outcome is None, f"a takeover, and each create within {MAX_LATENCY_SECONDS} s",
                  f"takeover={takeover_outcome or 'ok'} create={outcome or 'ok'}")


run_reproduction(check_behavior, "--shards", "1", "--mounts", "1", timeout_seconds=800)
