#!/usr/bin/env python3
"""Promises Q10 and Q14: a removed file counts nothing, and freed space is usable at once.

A job writes a file that fills the quota, closes it, removes it, and writes one byte to a new file of the empty directory.
That write must succeed. With WITHOUT_TRIGGER=1, the job calls fsync before the close.
"""
import os
import time

from harness import CAPFS, compare_values, get_outcome, run_command, run_reproduction, write_synced

QUOTA_BYTES = 8 << 20
ROUND_COUNT = 20


def check_behavior(cluster):
    outcomes = []
    for round_index in range(ROUND_COUNT):
        directory = cluster.mounts[0] / f"job-{round_index}"
        directory.mkdir()
        run_command(CAPFS, "quota", "set", directory, "--bytes", str(QUOTA_BYTES), "--cluster", cluster.cluster_file)
        with open(directory / "scratch", "wb") as file:
            file.write(os.urandom(QUOTA_BYTES))
            file.flush()
            if os.environ.get("WITHOUT_TRIGGER"):
                os.fsync(file.fileno())
        (directory / "scratch").unlink()
        # Stands for the job's next step. The write-back of the removed file completes meanwhile.
        time.sleep(0.5)
        outcomes.append(get_outcome(write_synced, directory / "result", b"x") or "ok")
        if outcomes[-1] != "ok":
            break
    return compare_values(["ok"] * len(outcomes), outcomes)


run_reproduction(check_behavior, "--mounts", "1")
