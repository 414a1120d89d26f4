#!/usr/bin/env python3
"""`capfs flush DIR` neither seals nor waits for another mount's files in a write-once directory.

Correct: it exits within 10 s, and the creator can still append. WITHOUT_TRIGGER=1 flushes on the creator's mount.
"""
import os

from harness import CAPFS, compare_values, get_outcome, run_command, run_reproduction, write_synced


def check_behavior(cluster):
    root = cluster.mounts[0] / "artifacts"
    flushed_root = root if os.environ.get("WITHOUT_TRIGGER") else cluster.mounts[1] / "artifacts"
    root.mkdir()
    run_command(CAPFS, "policy", "set", root, "--write-once")
    write_synced(root / "closed", b"first")
    run_command(CAPFS, "flush", flushed_root)
    append_error = get_outcome(write_synced, root / "closed", b"second", os.O_APPEND)
    with open(root / "open", "wb"):
        exit_status = run_command("timeout", "10", CAPFS, "flush", flushed_root, check=False).returncode
    return compare_values({"append_error": None, "exit_status": 0},
                          {"append_error": append_error, "exit_status": exit_status})


run_reproduction(check_behavior, "--shards", "1")
