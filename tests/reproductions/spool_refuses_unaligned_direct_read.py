#!/usr/bin/env python3
"""N16: a process of the writer's mount reads a spooled file with O_DIRECT, at an unaligned offset.

Correct: it gets the bytes. The cache directory is on ext4, because tmpfs needs no alignment.
WITHOUT_TRIGGER=1 writes the file without a spool.
"""
import os

from harness import Cluster, Result, compare_values, get_outcome, run_reproduction
from support_data import move_state_to_loop_device
from support_operations import HAS_TRIGGER
from support_spooling import DEV_OPTIONS, create_file, prepare_directories, set_program_name


def check_behavior(cluster: Cluster) -> Result:
    move_state_to_loop_device(cluster, "client-0")
    local, _ = prepare_directories(cluster)
    if not HAS_TRIGGER:
        set_program_name("unspooled")
    os.write(create_file(local / "file"), b"content")
    return compare_values(b"ont", get_outcome(os.pread, os.open(local / "file", os.O_RDONLY | os.O_DIRECT), 3, 1))


run_reproduction(check_behavior, *DEV_OPTIONS)
