#!/usr/bin/env python3
"""Other workers do not wait without a limit for a compaction whose client has lost the route to all data servers.

The isolated worker makes 40 small overwrites in one segment of a file that it has not cached, so its flush needs a compaction.
Correct: another worker's read and removal return within 60 s, with the new bytes or any error.
WITHOUT_TRIGGER=1 makes one overwrite of 100,000 bytes, which needs an upload and no compaction.
"""
import os
import time

from harness import TIMED_OUT, ChildCall, Cluster, Result, describe_content, run_reproduction, write_synced
from support_data import HAS_TRIGGER, MIB
from support_network_cluster import NetworkCluster

TIMEOUT_SECONDS = 60


def check_waiters(development_cluster: Cluster) -> Result:
    with NetworkCluster(development_cluster.base_directory / "network", 2) as cluster:
        cluster.start_cluster()
        writer, reader = cluster.mounts
        content = bytearray(os.urandom(MIB))
        write_synced(reader / "image", content)
        write_synced(writer / "unrelated", os.urandom(MIB))
        with cluster.drop_packets(["client-0"], cluster.data_names):
            descriptor = os.open(writer / "image", os.O_WRONLY)
            for offset, size in [(100 * index, 8) for index in range(40)] if HAS_TRIGGER else [(0, 100_000)]:
                content[offset:offset + size] = os.urandom(size)
                os.pwrite(descriptor, content[offset:offset + size], offset)
            os.close(descriptor)
            start_time = time.monotonic()
            read = ChildCall(describe_content, reader / "image", content)
            time.sleep(1)
            removal = ChildCall(os.unlink, reader / "image")
            outcomes = {"read": read.wait_for_outcome(TIMEOUT_SECONDS), "unlink": removal.wait_for_outcome(2) or "ok"}
            print(f"elapsed_seconds={time.monotonic() - start_time:.0f} is_healthy={cluster.is_healthy()}")
        is_correct = TIMED_OUT not in outcomes.values() and not outcomes["read"].startswith("differs")
        return Result(is_correct, f"both calls return within {TIMEOUT_SECONDS} s", outcomes)


run_reproduction(check_waiters, "--mounts", "0")
