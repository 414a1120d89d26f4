#!/usr/bin/env python3
# Expected failure: KB311 (race)
"""A change behind an isolated compaction returns within 55 s. A failed one has no effect, and the writer keeps its bytes."""
import fcntl
import os
import time
from pathlib import Path

from harness import TIMED_OUT, ChildCall, Cluster, Result, compare_values, describe_content, run_reproduction, write_synced
from support_data import MIB
from support_network_cluster import NetworkCluster


def rename_to_directory(path: Path) -> None:
    os.rename(path, path.parent / f"directory{path.name[-1]}" / "target")


OPERATIONS = {"read": lambda path: len(path.read_bytes()), "unlink": os.unlink, "truncate": lambda path: os.truncate(path, 5),
              "chmod": lambda path: os.chmod(path, 0o600), "write": lambda path: write_synced(path, b"other"),
              "stat": lambda path: path.stat().st_size, "link": lambda path: os.link(path, f"{path}.link"),
              "flock": lambda path: fcntl.flock(os.open(path, os.O_RDONLY), fcntl.LOCK_EX),
              **{f"rename{index}": rename_to_directory for index in range(4)}}


def check_waiters(development_cluster: Cluster) -> Result:
    with NetworkCluster(development_cluster.base_directory / "network", 2) as cluster:
        cluster.start_cluster()
        writer, reader = cluster.mounts
        contents = {name: bytearray(os.urandom(MIB)) for name in OPERATIONS}
        for index in range(4):
            (reader / f"directory{index}").mkdir()
        for name, content in contents.items():
            write_synced(reader / name, content)
        with cluster.drop_packets(["client-0"], cluster.data_names):
            for name, content in contents.items():
                descriptor = os.open(writer / name, os.O_WRONLY)
                for offset in range(0, 4000, 100):
                    content[offset:offset + 8] = os.urandom(8)
                    os.pwrite(descriptor, content[offset:offset + 8], offset)
                os.close(descriptor)
            deadline = time.monotonic() + 55
            calls = {name: ChildCall(function, reader / name) for name, function in OPERATIONS.items()}
            outcomes = {name: call.wait_for_outcome(max(0.1, deadline - time.monotonic())) for name, call in calls.items()}
            time.sleep(1)
        time.sleep(3)
        states = {name: describe_content(reader / name, contents[name]) for name in contents if isinstance(outcomes[name], str)}
        print(outcomes, states, cluster.read_log("client-0")[-500:])
        return compare_values([], [name for name, state in states.items() if state != "intact" or outcomes[name] == TIMED_OUT])


run_reproduction(check_waiters, "--mounts", "0")
