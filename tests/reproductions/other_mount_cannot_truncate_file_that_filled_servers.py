#!/usr/bin/env python3
"""A job writes one file until the data servers are full, and exits. An operator empties it on another mount.

Correct: `capfs status` names the file, an open with O_TRUNC succeeds, both mounts show an empty file, and that mount
can then save another one.
"""
import json
import os
import subprocess

from harness import (CAPFS, Cluster, Result, compare_values, get_outcome, require_condition, run_command,
                     run_reproduction, wait_until, write_synced)

MIB = 1 << 20


def list_unsaved_paths(cluster: Cluster) -> list[str]:
    status = subprocess.run([CAPFS, "status", "--json", "--cluster", cluster.cluster_file], stdout=subprocess.PIPE, check=False)
    return [file["path"] for file in json.loads(status.stdout).get("unsaved_files", [])]


def check_behavior(cluster: Cluster) -> Result:
    writer_path, operator_path = (mount / "job/output" for mount in cluster.mounts)
    writer_path.parent.mkdir()
    write_synced(writer_path, os.urandom(64 * MIB))
    result = run_command("dd", "if=/dev/urandom", f"of={writer_path}", "bs=1M", "count=1000", "oflag=append",
                         "conv=notrunc,fsync", check=False)
    require_condition("No space left" in result.stdout, f"dd did not get ENOSPC: {result.stdout}")
    outcomes = {"is named": bool(wait_until(lambda: list_unsaved_paths(cluster) == ["/job/output"], 30)),
                "truncation": get_outcome(lambda: os.close(os.open(operator_path, os.O_WRONLY | os.O_TRUNC))) or "ok",
                "sizes": [writer_path.stat().st_size, operator_path.stat().st_size]}
    other_path = operator_path.with_name("other")
    outcomes["has space"] = bool(wait_until(lambda: not get_outcome(write_synced, other_path, os.urandom(100_000)), 60))
    return compare_values({"is named": True, "truncation": "ok", "sizes": [0, 0], "has space": True}, outcomes)


run_reproduction(check_behavior, "--reserved-space", "32MiB", disk_sizes={f"data-{index}": "128m" for index in range(3)})
