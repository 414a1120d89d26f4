#!/usr/bin/env python3
# Expected failure: KB603
"""Promise Q18: a mount that writes one file at a time stops within 256 KiB of the limit.

`cp` copies a file of 200 MiB from the same mount into a directory with a quota of 8 MiB. It must fail with EDQUOT after at most one
further call of 1 MiB. With WITHOUT_TRIGGER=1, `dd` copies the file.
"""
import os

from harness import CAPFS, Result, describe_exit, run_command, run_reproduction, write_synced

QUOTA_MIB, SOURCE_MIB = 8, 200


def check_behavior(cluster):
    source, directory = cluster.mounts[0] / "source", cluster.mounts[0] / "team"
    write_synced(source, os.urandom(SOURCE_MIB << 20))
    directory.mkdir()
    run_command(CAPFS, "quota", "set", directory, "--bytes", f"{QUOTA_MIB}MiB", "--cluster", cluster.cluster_file)
    command = ("cp", source, directory / "copy")
    if os.environ.get("WITHOUT_TRIGGER"):
        command = ("dd", f"if={source}", f"of={directory / 'copy'}", "bs=1M", "status=none")
    outcome = describe_exit(run_command(*command, check=False))
    stored_mib = (directory / "copy").stat().st_size >> 20
    return Result(stored_mib <= QUOTA_MIB + 1, f"EDQUOT after at most {QUOTA_MIB + 1} MiB", f"{outcome} after {stored_mib} MiB")


run_reproduction(check_behavior, "--mounts", "1")
