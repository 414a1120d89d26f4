#!/usr/bin/env python3
"""A daemon that may not trace processes, as with kernel.yama.ptrace_scope=3, is refused, or treats its callers as hidden.

A mock denies the tracing. Correct: the mount needs --allow-stale-end-of-file. With it, reads and truncations succeed,
and a contended append fails once without an effect. A wait for a caller's stack would exceed the script's timeout.
"""
import fcntl
import os

from harness import Cluster, Result, compare_values, get_outcome, require_condition, run_reproduction, write_synced
from support_clients import read_client_log, start_client


def check_behavior(cluster: Cluster) -> Result:
    environment = cluster.make_mock_environment(MOCK_DENIED_TRACING=1)
    refused_mount, _ = start_client(cluster, "refused", environment=environment)
    is_refused = refused_mount is None and "ptrace_scope" in read_client_log(cluster, "refused")
    mount_point, _ = start_client(cluster, "accepted", "--allow-stale-end-of-file", environment=environment)
    require_condition(mount_point, "the mount with --allow-stale-end-of-file has failed")
    descriptor = os.open(mount_point / "log", os.O_WRONLY | os.O_CREAT)
    # At a revoke, the daemon updates the size for descriptors that were opened with this flag.
    fcntl.fcntl(descriptor, fcntl.F_SETFL, os.O_APPEND)
    os.write(descriptor, b"aaa")
    write_synced(cluster.mounts[0] / "log", b"bbbb", os.O_APPEND)
    outcomes = [get_outcome(os.write, descriptor, b"cc") for _ in range(2)]
    position = os.lseek(descriptor, 0, os.SEEK_CUR)
    for size in (12, 11, 10):
        os.ftruncate(descriptor, size)
    return compare_values((True, ["EBUSY", 2], 9, b"aaabbbbcc\0"), (is_refused, outcomes, position, (mount_point / "log").read_bytes()))


run_reproduction(check_behavior, "--shards", "1", "--mounts", "1", timeout_seconds=120)
