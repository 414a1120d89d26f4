#!/usr/bin/env python3
# Expected failure: KB11
"""Closing any descriptor of a file releases the process's record locks, also one that is older than the lock."""
import fcntl
import os

from harness import Cluster, Result, compare_values, get_outcome, run_reproduction, write_synced


def check_behavior(cluster: Cluster) -> Result:
    paths = [mount / "file" for mount in cluster.mounts]
    write_synced(paths[0], b"content")
    older_descriptor = os.open(paths[0], os.O_RDONLY)
    descriptors = [os.open(path, os.O_RDWR) for path in paths]
    fcntl.lockf(descriptors[0], fcntl.LOCK_EX)
    outcomes = [get_outcome(fcntl.lockf, descriptors[1], fcntl.LOCK_EX | fcntl.LOCK_NB)]
    os.close(older_descriptor)
    outcomes.append(get_outcome(fcntl.lockf, descriptors[1], fcntl.LOCK_EX | fcntl.LOCK_NB))
    return compare_values(["EAGAIN", None], outcomes)


run_reproduction(check_behavior, "--shards", "1")
