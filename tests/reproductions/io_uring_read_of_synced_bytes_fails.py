#!/usr/bin/env python3
"""An io_uring read of the synced bytes of a file that has lost an append succeeds."""
from harness import Cluster, Result, compare_values, run_reproduction
from support_io_uring import IORING_OP_READ, Ring
from support_lost_append import open_file_with_lost_append


def check_behavior(cluster: Cluster) -> Result:
    descriptor = open_file_with_lost_append(cluster)
    return compare_values(1, Ring().run_transfer(IORING_OP_READ, descriptor, bytearray(1), 1, 0))


run_reproduction(check_behavior, "--shards", "1", "--lease", "3s", "--write-back-delay", "60s")
