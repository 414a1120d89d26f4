#!/usr/bin/env python3
"""A spooled file gets a hard link, and is then copied from a descriptor that is already open. No fault.

Correct (docs/consistency.md): copy_file_range() copies all bytes, or fails. WITHOUT_TRIGGER=1 omits the link.
"""
import os

from harness import Cluster, Result, get_outcome, require_condition, run_reproduction
from support_operations import HAS_TRIGGER
from support_spooling import DEV_OPTIONS, create_file, generate_bytes, prepare_directories, read_metric

FILE_SIZE = 300_000


def copy_file(source: int, destination: int) -> int:
    """Returns the offset at which copy_file_range() reports the end of `source`."""
    offset = 0
    while byte_count := os.copy_file_range(source, destination, FILE_SIZE, offset):
        offset += byte_count
    return offset


def check_behavior(cluster: Cluster) -> Result:
    local, _ = prepare_directories(cluster)
    destination = create_file(local.parent / "copy")
    source = create_file(local / "file")
    require_condition(read_metric(local, "capfs_fuse_spooled_files_total") == 1, "the file is not spooled")
    os.write(source, generate_bytes(FILE_SIZE))
    if HAS_TRIGGER:
        os.link(local / "file", local / "link")
    outcome = get_outcome(copy_file, source, destination)
    return Result(outcome == FILE_SIZE or isinstance(outcome, str), FILE_SIZE, outcome)


run_reproduction(check_behavior, *DEV_OPTIONS)
