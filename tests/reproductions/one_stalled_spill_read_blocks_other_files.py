#!/usr/bin/env python3
"""C10, KB579: a stalled read of one file's spilled chunk delays only that file.

A mount has spilled chunks of two files. The cache disk stalls on one read, which belongs to the first file, and serves all
others at once. Correct: fsync of the second file returns within 15 s. WITHOUT_TRIGGER=1 stalls no read.
"""
import os
import signal
import time
from pathlib import Path

from harness import ChildCall, Cluster, Result, compare_values, require_condition, run_command, run_reproduction, wait_until
from support_clients import HAS_TRIGGER, MIB, read_metric, start_client

FILE_MIB = {"first": 300, "second": 40}


def signal_data_servers(cluster, signal_number):
    for index in range(3):
        cluster.send_signal(f"data-{index}", signal_number)


def check_behavior(cluster: Cluster) -> Result:
    library, stall_file = cluster.base_directory / "stalled_read.so", cluster.base_directory / "stall"
    run_command("gcc", "-O1", "-shared", "-fPIC", "-o", library, Path(__file__).with_name("support_one_stalled_cache_read.c"))
    mount_point, _ = start_client(cluster, "writer", environment=os.environ | {"LD_PRELOAD": library, "MOCK_STALL_FILE": stall_file})
    require_condition(mount_point, "the writer did not mount")
    descriptors = {name: os.open(mount_point / name, os.O_WRONLY | os.O_CREAT) for name in FILE_MIB}
    # Stands for a network that is slower than the application.
    signal_data_servers(cluster, signal.SIGSTOP)
    try:
        for name, size_mib in FILE_MIB.items():
            for _ in range(size_mib):
                os.write(descriptors[name], os.urandom(MIB))
        require_condition(wait_until(lambda: read_metric(mount_point, "capfs_cache_spilled_bytes") >= 128 * MIB), "too little was spilled")
        time.sleep(1)
        if HAS_TRIGGER:
            stall_file.touch()
    finally:
        signal_data_servers(cluster, signal.SIGCONT)
    start_time = time.monotonic()
    sync_call = ChildCall(os.fsync, descriptors["second"])
    has_returned = sync_call.receiver.poll(15)
    print(f"wait_seconds={time.monotonic() - start_time:.1f} spilled_mib={read_metric(mount_point, 'capfs_cache_spilled_bytes') / MIB:.0f}")
    stall_file.unlink(missing_ok=True)
    return compare_values({"has_returned": True, "fsync": "ok"}, {"has_returned": has_returned, "fsync": sync_call.wait_for_outcome(60) or "ok"})


run_reproduction(check_behavior, "--mounts", "0", "--shards", "1")
