#!/usr/bin/env python3
# Expected failure: KB639 (race)
"""`capfs clone` of a sparse file keeps its holes and moves no data, also while the source is being written (X1, X5).

The source has 1 MiB of data in 512 MiB. With CASE=remote, another mount writes one byte every 2 ms for the first
3 s of the clone, in up to 5 rounds. With
CASE=local, the cloning mount does. With CASE=mapping, the source has a writable mapping and no store.
Correct: the command fails or keeps the holes, and uploads less than 32 MiB. With WITHOUT_TRIGGER=1, the source is closed.
"""
import mmap
import os
import threading
import time

from harness import CAPFS, Result, get_outcome, run_command, run_reproduction, write_synced
from support_clients import HAS_TRIGGER, MIB, read_metric


def write_periodically(descriptor):
    deadline = time.monotonic() + float(os.environ.get("WRITE_SECONDS", 3))
    while time.monotonic() < deadline:
        os.pwrite(descriptor, b"x", 0)
        time.sleep(0.002)


def run_round(cluster, round_index):
    mount, case = cluster.mounts[0], os.environ.get("CASE", "remote")
    source_name, clone_name = f"source-{round_index}", f"clone-{round_index}"
    write_synced(mount / source_name, os.urandom(MIB))
    os.truncate(mount / source_name, 512 * MIB)
    if HAS_TRIGGER:
        descriptor = os.open(cluster.mounts[case == "remote"] / source_name, os.O_RDWR)
        if case == "mapping":
            mapping = mmap.mmap(descriptor, 0)
            mapping[0] = 1
            mapping.flush()
        else:
            threading.Thread(target=write_periodically, args=(descriptor,)).start()
    old_byte_count, start_time = read_metric(mount, "capfs_client_uploaded_bytes_total"), time.monotonic()
    result = run_command(CAPFS, "clone", mount / source_name, mount / clone_name, check=False)
    duration = time.monotonic() - start_time
    uploaded_mib = int(read_metric(mount, "capfs_client_uploaded_bytes_total") - old_byte_count) // MIB
    allocated_mib = get_outcome(lambda: (mount / clone_name).stat().st_blocks * 512 // MIB)
    return Result(uploaded_mib < 32 and (result.returncode != 0 or allocated_mib < 32), "less than 32 MiB",
                  f"exit {result.returncode} after {duration:.1f} s, uploaded_mib={uploaded_mib}, allocated_mib={allocated_mib}")


def check_behavior(cluster):
    for round_index in range(5):
        if not (result := run_round(cluster, round_index)).is_correct:
            break
    return result


run_reproduction(check_behavior, "--shards", "1", timeout_seconds=400)
