#!/usr/bin/env python3
"""read() fills a shared mapping that has PROT_WRITE without PROT_READ, as on a local file system."""
import mmap
import os

from harness import Cluster, Result, compare_values, describe_content, get_outcome, run_reproduction, write_synced

FILE_SIZE = 65536


def copy_into_mapping(cluster: Cluster, protection: int) -> tuple[int | str, str]:
    """Returns the outcome of the read, and the state of the synced output on the other mount."""
    content = os.urandom(FILE_SIZE)
    input_path, output_name = cluster.mounts[0] / f"input-{protection}", f"output-{protection}"
    write_synced(input_path, content)
    source = os.open(input_path, os.O_RDONLY)
    output = os.open(cluster.mounts[0] / output_name, os.O_RDWR | os.O_CREAT)
    os.ftruncate(output, FILE_SIZE)
    with mmap.mmap(output, FILE_SIZE, prot=protection) as mapping:
        outcome = get_outcome(os.readv, source, [mapping])
    os.fsync(output)
    return outcome, describe_content(cluster.mounts[1] / output_name, content)


def check_behavior(cluster: Cluster) -> Result:
    actual = {"read-write": copy_into_mapping(cluster, mmap.PROT_READ | mmap.PROT_WRITE),
              "write-only": copy_into_mapping(cluster, mmap.PROT_WRITE)}
    return compare_values(dict.fromkeys(actual, (FILE_SIZE, "intact")), actual)


run_reproduction(check_behavior, "--shards", "1", has_control=True)
