#!/usr/bin/env python3
# Variant: CASE=existing
"""J2, J3: a job creates its output, sets its size, and loads from a shared mapping of it. Then the daemon is killed.

Correct: the job's later write is readable, or that write or the close reports the loss.
With CASE=existing, the job extends a synced file instead. With WITHOUT_TRIGGER=1, the job does not load from the mapping.
"""
# Expected failure: KB713
import mmap
import os
import time

from harness import Cluster, Result, get_outcome, run_reproduction, write_synced
from support_operations import HAS_TRIGGER
from support_restart import crash_daemon

FILE_SIZE = 1 << 20


def check_behavior(cluster: Cluster) -> Result:
    local, remote = cluster.mounts
    if os.environ.get("CASE") == "existing":
        write_synced(remote / "output", b"synced")
    output = os.open(local / "output", os.O_RDWR | os.O_CREAT)
    os.ftruncate(output, FILE_SIZE)
    mapping = mmap.mmap(output, 0)
    if HAS_TRIGGER:
        mapping.read(1)
    time.sleep(1)
    crash_daemon(cluster)
    mapping.close()
    outcomes = (get_outcome(os.write, output, b"result"), get_outcome(os.close, output))
    content = get_outcome(lambda: (remote / "output").read_bytes()[:6])
    return Result(outcomes != (6, None) or content == b"result", "an error of write or close, or content=b'result'",
                  f"write={outcomes[0]}, close={outcomes[1]}, content={content}")


run_reproduction(check_behavior, "--restart-clients", "--shards", "1")
