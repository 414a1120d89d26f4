#!/usr/bin/env python3
"""io_uring appends at the offset -1, which libuv uses, leave the position at the end of a file that another mount extends.

Correct: each append succeeds with that position, or fails without an effect. EBUSY ends with a repetition.
"""
import os

from harness import Cluster, Result, run_reproduction
from support_io_uring import IORING_OP_WRITE, Ring

CURRENT_POSITION = 2**64 - 1


def check_behavior(cluster: Cluster) -> Result:
    local, remote = (os.open(path / "log", os.O_WRONLY | os.O_APPEND | os.O_CREAT) for path in cluster.mounts)
    os.write(remote, b"remote")
    ring = Ring()
    outcome = ring.run_transfer(IORING_OP_WRITE, local, bytearray(b"ring"), 4, CURRENT_POSITION)
    if outcome == "EBUSY":
        outcome = ring.run_transfer(IORING_OP_WRITE, local, bytearray(b"ring"), 4, CURRENT_POSITION)
    state = outcome, os.lseek(local, 0, os.SEEK_CUR), (cluster.mounts[1] / "log").read_bytes()
    expected_states = (4, 10, b"remotering"), ("ENOTSUP", 0, b"remote")
    return Result(state in expected_states, f"one of {expected_states}", state)


run_reproduction(check_behavior, "--shards", "1")
