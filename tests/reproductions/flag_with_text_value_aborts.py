#!/usr/bin/env python3
"""O1: invalid arguments give exit status 2 and a message, and the last value of a repeated flag counts.

Correct: `capfs status --json=pretty` and similar commands exit with 2. WITHOUT_TRIGGER=1 gives the text as a separate
argument.
"""
import os
import time

from harness import CAPFS, compare_values, describe_exit, run_command, run_reproduction, write_synced

COMMANDS = [(["status"], "--json", "pretty"), (["expire", "/", "--older-than", "30d"], "--dry-run", "ture"),
            (["progress"], "--wait", "forever")]


def check_behavior(cluster):
    outcomes = []
    for arguments, flag, text in COMMANDS:
        flag_arguments = [flag, text] if os.environ.get("WITHOUT_TRIGGER") else [f"{flag}={text}"]
        result = run_command(CAPFS, *arguments, *flag_arguments, "--cluster", cluster.cluster_file, check=False)
        outcomes.append(describe_exit(result).split(":")[0])
    path = cluster.mounts[0] / "file"
    write_synced(path, b"content")
    time.sleep(2)
    for flags in (["--dry-run=false", "--dry-run"], ["--dry-run", "--dry-run", "--dry-run=false"]):
        run_command(CAPFS, "expire", "/", "--older-than", "0s", *flags, "--cluster", cluster.cluster_file)
        outcomes.append("kept" if path.exists() else "removed")
    return compare_values(["exit 2"] * len(COMMANDS) + ["kept", "removed"], outcomes)


run_reproduction(check_behavior, "--mounts", "1")
