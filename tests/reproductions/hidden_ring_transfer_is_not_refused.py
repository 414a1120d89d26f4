#!/usr/bin/env python3
# Expected failure: KB1
"""A daemon in its own PID namespace has no tracepoints and cannot test io_uring, so it assumes the kernel's bug.

Correct: it refuses a hidden caller's io_uring write at the offset -1, as it does a visible one's. On a kernel with that bug,
the next write would overwrite the bytes. The script checks the refusal, so that it fails on every kernel.
"""
import os

from harness import Cluster, Result, compare_values, require_condition, run_reproduction
from support_io_uring import IORING_OP_WRITE, Ring
from support_system_call_filter import SYS_BPF, SYS_IO_URING_SETUP, make_filter_prefix

CURRENT_POSITION = 2**64 - 1


def check_behavior(cluster: Cluster) -> Result:
    mount_point = cluster.make_local_directory("mount")
    prefix = [*make_filter_prefix(SYS_IO_URING_SETUP, SYS_BPF), "/usr/bin/env", "unshare", "--pid", "--fork", "--kill-child",
              "sh", "-c", 'exec "$0" "$@" --allow-stale-end-of-file']
    require_condition(cluster.start_mount("container", mount_point, prefix), "the mount has failed")
    outcomes = {}
    for name, flags in (("blocking", 0), ("nonblocking", os.O_NONBLOCK)):
        descriptor = os.open(mount_point / name, os.O_WRONLY | os.O_CREAT | flags)
        outcome = Ring().run_transfer(IORING_OP_WRITE, descriptor, bytearray(b"ring"), 4, CURRENT_POSITION)
        os.write(descriptor, b"plain")
        outcomes[name] = (outcome, (cluster.mounts[0] / name).read_bytes())
    return compare_values(dict.fromkeys(outcomes, ("ENOTSUP", b"plain")), outcomes)


run_reproduction(check_behavior, "--shards", "1", "--mounts", "1")
