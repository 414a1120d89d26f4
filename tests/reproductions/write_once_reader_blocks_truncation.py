#!/usr/bin/env python3
"""An open that waits for the creator of a write-once file delays no other request on its mount.

Correct: a truncation on the reader's mount fails with EPERM within 5 s.
WITHOUT_TRIGGER=1 starts no reader.
"""
import os
import subprocess

from harness import (CAPFS, ChildCall, Cluster, Result, compare_values, require_condition, run_command,
                     run_reproduction, wait_until)
from support_clients import HAS_TRIGGER
from support_metadata import get_status


def check_behavior(cluster: Cluster) -> Result:
    path, remote_path = (mount / "artifacts/file" for mount in cluster.mounts)
    path.parent.mkdir()
    run_command(CAPFS, "policy", "set", path.parent, "--write-once")
    with subprocess.Popen(["dd", f"of={path}", "status=none"], stdin=subprocess.PIPE):
        require_condition(wait_until(remote_path.exists), f"{remote_path} does not exist")
        if HAS_TRIGGER:
            subprocess.Popen(["cat", remote_path])
            require_condition(wait_until(lambda: get_status(cluster)["shards"][0]["waiting_request_count"] == 1),
                              "the reader does not wait")
        actual = {"truncate": ChildCall(os.truncate, remote_path, 1).wait_for_outcome(5)}
    return compare_values({"truncate": "EPERM"}, actual)


run_reproduction(check_behavior, "--shards", "1")
