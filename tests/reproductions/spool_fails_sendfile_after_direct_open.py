#!/usr/bin/env python3
# Expected failure: KB844
"""R2, N1: a process opens a spooled file with O_DIRECT, clears that flag with fcntl, and copies from the descriptor.

Correct: sendfile and copy_file_range copy the bytes. WITHOUT_TRIGGER=1 writes the file without a spool.
"""
import os

from harness import Cluster, Result, compare_values, get_outcome, run_reproduction
from support_operations import HAS_TRIGGER
from support_spooling import DEV_OPTIONS, create_file, open_with_cleared_direct_flag, prepare_directories, set_program_name


def check_behavior(cluster: Cluster) -> Result:
    local, _ = prepare_directories(cluster)
    if not HAS_TRIGGER:
        set_program_name("unspooled")
    source = open_with_cleared_direct_flag(local / "file")
    destination = create_file(cluster.mounts[0] / "copy")
    return compare_values([7, 7], [get_outcome(os.sendfile, destination, source, 0, 7),
                                   get_outcome(os.copy_file_range, source, destination, 7, 0, 0)])


run_reproduction(check_behavior, *DEV_OPTIONS)
