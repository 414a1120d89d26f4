#!/usr/bin/env python3
"""A mount with --batch-creates dies together with the leader during a burst of creates.

Correct: each file whose close() had returned exists, or its lookup fails with EIO. WITHOUT_TRIGGER=1 omits the option.
"""
import os
import signal
import time

from harness import Cluster, Result, compare_values, get_outcome, run_reproduction
from support_clients import HAS_TRIGGER
from support_metadata import get_status

SAVED_FILE_COUNT = 20
FILE_COUNT = 40


def check_behavior(cluster: Cluster) -> Result:
    worker, other_worker = cluster.mounts
    leader_name = get_status(cluster)["shards"][0]["leader"] or "metadata-0"
    (worker / "output").mkdir()
    for index in range(FILE_COUNT):
        if index == SAVED_FILE_COUNT:
            time.sleep(0.03)
            cluster.send_signal(leader_name, signal.SIGSTOP)
        (worker / "output" / str(index)).touch()
    for name in ("client-0", leader_name):
        cluster.send_signal(name, signal.SIGKILL)
    outcomes = [get_outcome(os.stat, other_worker / "output" / str(index)) for index in range(FILE_COUNT)]
    return compare_values({"ENOENT": 0}, {"ENOENT": outcomes.count("ENOENT")})


run_reproduction(check_behavior, *["--batch-creates"] * HAS_TRIGGER, "--shards", "1")
