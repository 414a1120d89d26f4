#!/usr/bin/env python3
# Cores: 5, because a real-time process occupies a core
"""The kernel's size does not grow while a thread that has inherited a descriptor is preempted inside a cached read.

Such a thread could copy the padding of the old last page. Its descriptor is not in /proc/PID/fd.
"""
import os

from harness import Cluster, Result, compare_values, run_reproduction
from support_preempted_reader import check_reader, create_cached_file


def check_behavior(cluster: Cluster) -> Result:
    descriptor = os.open(create_cached_file(cluster), os.O_RDONLY)
    return compare_values(True, check_reader(cluster, lambda: descriptor, lambda: os.close(descriptor)))


run_reproduction(check_behavior, "--shards", "1")
