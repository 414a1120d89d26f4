#!/usr/bin/env python3
"""A holder whose flush makes no progress delays a conflicting request by about two leases.

One worker has buffered writes, and then loses its route to the data servers, but not to the metadata servers. All servers
and the other worker are healthy. The other worker opens the file, and another of its jobs removes a second such file.

Correct: within 60 s (six leases), the read returns the new bytes or any error, and the removal returns.
WITHOUT_TRIGGER=1 cuts the writer off from the metadata servers too.
"""
import os

from harness import TIMED_OUT, ChildCall, Result, describe_content, run_reproduction
from support_network_cluster import NetworkCluster

TIMEOUT_SECONDS = 60


def check_waiters(development_cluster):
    with NetworkCluster(development_cluster.base_directory / "network", 2) as cluster:
        cluster.start_cluster()
        writer, reader = cluster.mounts
        content = os.urandom(8 << 20)
        with cluster.drop_packets(["client-0"], cluster.data_names):
            for name in ("image", "obsolete"):
                (writer / name).write_bytes(content)
            has_trigger = os.environ.get("WITHOUT_TRIGGER") != "1"
            with cluster.drop_packets(["client-0"], [] if has_trigger else cluster.metadata_names):
                read = ChildCall(describe_content, reader / "image", content)
                removal = ChildCall(os.unlink, reader / "obsolete")
                outcomes = {"read": read.wait_for_outcome(TIMEOUT_SECONDS), "unlink": removal.wait_for_outcome(1) or "ok"}
                print(cluster.run_administration("inspect", "/image").stdout)
                print("healthy:", cluster.is_healthy())
        is_correct = TIMED_OUT not in outcomes.values() and not outcomes["read"].startswith("differs")
        return Result(is_correct, f"both calls return within {TIMEOUT_SECONDS} s", outcomes)


run_reproduction(check_waiters, "--mounts", "0")
