#!/usr/bin/env python3
# Variant: CASE=existing
# Variant: CASE=synced
# Variant: CASE=truncate
# Variant: CASE=fallocate
"""J2, J3: a job creates its output, sets its size, and loads from a shared mapping of it. Then the daemon is killed.

Correct: the job's later write is readable, or that write or the close reports the loss.
With CASE=existing, the job extends a synced file instead. With WITHOUT_TRIGGER=1, the job does not load from the mapping.
With CASE=synced, it calls fsync before the load, and must get no error. CASE=truncate and CASE=fallocate call fsync after
the load, and then extend the file with that call.
"""
import mmap
import os
import time

from harness import Cluster, Result, compare_values, get_outcome, run_reproduction, write_synced
from support_operations import HAS_TRIGGER
from support_restart import crash_daemon

FILE_SIZE = 1 << 20


def check_behavior(cluster: Cluster) -> Result:
    local, remote = cluster.mounts
    case = os.environ.get("CASE")
    if case == "existing":
        write_synced(remote / "output", b"synced")
    output = os.open(local / "output", os.O_RDWR | os.O_CREAT)
    os.ftruncate(output, FILE_SIZE)
    mapping = mmap.mmap(output, 0)
    if case == "synced":
        os.fsync(output)
    if HAS_TRIGGER:
        mapping.read(1)
    if case in ("truncate", "fallocate"):
        os.fsync(output)
        if case == "truncate":
            os.ftruncate(output, 2 * FILE_SIZE)
        else:
            os.posix_fallocate(output, 0, 2 * FILE_SIZE)
    time.sleep(1)
    crash_daemon(cluster)
    mapping.close()
    outcomes = (get_outcome(os.write, output, b"result"), get_outcome(os.close, output))
    content = get_outcome(lambda: (remote / "output").read_bytes()[:6])
    if case == "synced":
        return compare_values(((6, None), b"result"), (outcomes, content))
    return Result(outcomes != (6, None) or content == b"result", "an error of write or close, or content=b'result'",
                  f"write={outcomes[0]}, close={outcomes[1]}, content={content}")


run_reproduction(check_behavior, "--restart-clients", "--shards", "1")
