#!/usr/bin/env python3
# Expected failure: KB222 (race)
# Serial: the pages must be removed within a fraction of the lease
"""Many idle processes have inherited and read a mapping of one file that is within the page budget, and their mount's lease lapses.

The mapping is read-only, and the mount loses its route to the metadata server. Another mount overwrites the last page.
Correct: a load after that write returns the new bytes, blocks or fails.
WITHOUT_TRIGGER=1 uses 2 processes instead of PROCESS_COUNT.
"""
import mmap
import os
import time
from pathlib import Path

from harness import ChildCall, Cluster, Result, compare_values, require_condition, run_reproduction, wait_until
from support_network import drop_group_packets, enter_private_network, restore_network
from support_clients import HAS_TRIGGER, MIB, read_client_log

CASE = os.environ.get("CASE", "pause")
PROCESS_COUNT = int(os.environ.get("PROCESS_COUNT", "128")) if HAS_TRIGGER else 2
FILE_BYTES = int(os.environ.get("FILE_MIB", "1800" if CASE == "pause" else "900")) * MIB
MADV_POPULATE_READ = 22
# Shared with the jobs: whether a job is ready, and whether the write has returned or the outage has ended.
flags = mmap.mmap(-1, 2)


def run_job(mapping: mmap.mmap, is_active: bool) -> object:
    is_writable = CASE == "outage"
    mapping.madvise(MADV_POPULATE_READ)
    flags[0] = 1
    counter = 0
    while not flags[1]:
        if is_active and is_writable:
            counter += 1
            mapping[-8:] = b"%8d" % counter
        time.sleep(0.01 if is_active else 0.1)
    if is_writable:
        return mapping.flush() or b"%8d" % counter if is_active else None
    return mapping[-8:]


def check_behavior(cluster: Cluster) -> Result:
    mount_point = cluster.make_local_directory("mount")
    daemon = cluster.start_mount("partitioned", mount_point, ["setpriv", "--regid", "5000", "--clear-groups"])
    path, remote_path = mount_point / "file", cluster.mounts[0] / "file"
    descriptor = os.open(remote_path, os.O_WRONLY | os.O_CREAT)
    os.pwrite(descriptor, b"old data", FILE_BYTES - 8)
    os.fsync(descriptor)
    os.close(descriptor)
    is_writable = CASE == "outage"
    mapping = mmap.mmap(os.open(path, os.O_RDWR if is_writable else os.O_RDONLY), 0,
                        access=mmap.ACCESS_WRITE if is_writable else mmap.ACCESS_READ)
    jobs = []
    for index in range(PROCESS_COUNT):
        flags[0] = 0
        jobs.append(ChildCall(run_job, mapping, index == PROCESS_COUNT - 1))
        require_condition(wait_until(lambda: flags[0], 60), f"job index={index} did not map the file")
    print("page tables:", sum(int(line.split()[1]) for job in jobs for line in open(f"/proc/{job.process_id}/status") if line.startswith("VmPTE")), "KiB")
    drop_group_packets(cluster, "metadata-0", 5000)
    descriptor = os.open(remote_path, os.O_WRONLY)
    os.pwrite(descriptor, b"new data", FILE_BYTES - 8)
    os.fsync(descriptor)
    write_time = time.monotonic()
    old_times = []
    while ChildCall(lambda: mapping[-8:]).wait_for_outcome(1) == b"old data":
        old_times.append(time.monotonic() - write_time)
        time.sleep(0.2)
    print(read_client_log(cluster, "partitioned")[:600], "loadavg:", Path("/proc/loadavg").read_text(), end="")
    restore_network()
    daemon.kill()
    return compare_values("no old bytes", f"old bytes for {old_times[-1]:.1f} s" if old_times else "no old bytes")


enter_private_network()
run_reproduction(check_behavior, "--shards", "1", "--mounts", "1", "--metadata-servers", "1", "--data-servers", "1")
