#!/usr/bin/env python3
# Expected failure: KB691
"""A spooled program writes with RWF_SYNC and RWF_DSYNC, and its daemon is killed.

Correct: each write fails, or `capfs recover` restores its bytes. WITHOUT_TRIGGER=1 calls fsync after each write.
"""
import os
import signal

from harness import CAPFS, Cluster, Result, describe_content, get_outcome, run_command, run_reproduction
from support_clients import HAS_TRIGGER
from support_spooling import WRITE_ONLY_DEV_OPTIONS, generate_bytes, prepare_directories

CONTENT = generate_bytes(4096)


def check_behavior(cluster: Cluster) -> Result:
    local, remote = prepare_directories(cluster)
    written_names = []
    for name in ("RWF_SYNC", "RWF_DSYNC"):
        descriptor = os.open(local / name, os.O_WRONLY | os.O_CREAT)
        if get_outcome(os.pwritev, descriptor, [CONTENT], 0, getattr(os, name)) == len(CONTENT):
            written_names.append(name)
        if not HAS_TRIGGER:
            os.fsync(descriptor)
    cluster.stop_process("client-0", signal.SIGKILL)
    states = {}
    for name in written_names:
        run_command(CAPFS, "recover", remote / name, check=False)
        states[name] = describe_content(remote / name, CONTENT)
    return Result(set(states.values()) <= {"intact"}, "each successful write is intact", states)


run_reproduction(check_behavior, *WRITE_ONLY_DEV_OPTIONS)
