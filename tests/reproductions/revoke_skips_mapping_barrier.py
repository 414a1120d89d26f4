#!/usr/bin/env python3
"""A revoke does not complete without its mapping barrier while the daemon has no free descriptor.

Correct: the daemon counts no missed barrier, and the mapping has the other mount's bytes.
"""
import mmap
import os
import resource
import time

from harness import ChildCall, Cluster, Result, compare_values, run_reproduction, write_synced
from support_clients import read_metric


def check_behavior(cluster: Cluster) -> Result:
    write_synced(cluster.mounts[1] / "file", b"old")
    mapping = mmap.mmap(os.open(cluster.mounts[0] / "file", os.O_RDONLY), 0, prot=mmap.PROT_READ)
    contents = [mapping[:]]
    daemon_id = cluster.get_process_id("client-0")
    limits = resource.prlimit(daemon_id, resource.RLIMIT_NOFILE)
    resource.prlimit(daemon_id, resource.RLIMIT_NOFILE, (3, limits[1]))
    writer = ChildCall(write_synced, cluster.mounts[1] / "file", b"new")
    time.sleep(2)
    resource.prlimit(daemon_id, resource.RLIMIT_NOFILE, limits)
    outcome = writer.wait_for_outcome(60)
    contents.append(mapping[:])
    missed_count = int(read_metric(cluster.mounts[0], "capfs_fuse_missed_barriers_total"))
    return compare_values((None, [b"old", b"new"], 0), (outcome, contents, missed_count))


run_reproduction(check_behavior, "--shards", "1", "--lease", "30s")
