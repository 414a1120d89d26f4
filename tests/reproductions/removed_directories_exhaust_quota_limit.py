#!/usr/bin/env python3
# Slow: it sets 1,025 quotas
"""Q9, H20: the quota of a removed directory no longer counts, so a farm may give each job a quota of its own.

1,025 jobs run, 4 at once, so at most 4 quotas are reachable. The trigger is that `capfs remove` removes each
job's directory. WITHOUT_TRIGGER=1 uses `rmdir`.
"""
import os
from concurrent.futures import ThreadPoolExecutor

from harness import CAPFS, Cluster, Result, compare_values, describe_exit, run_command, run_reproduction


def run_job(cluster: Cluster, index: int) -> str:
    job = cluster.mounts[0] / f"job-{index}"
    job.mkdir()
    result = run_command(CAPFS, "quota", "set", job, "--bytes", "1GB", "--cluster", cluster.cluster_file, check=False)
    run_command(*(["rmdir"] if os.environ.get("WITHOUT_TRIGGER") else [CAPFS, "remove"]), job)
    return describe_exit(result)


def check_behavior(cluster: Cluster) -> Result:
    with ThreadPoolExecutor(4) as executor:
        outcomes = list(executor.map(lambda index: run_job(cluster, index), range(1024)))
    outcomes.append(run_job(cluster, 1024))
    return compare_values({}, {index: outcome for index, outcome in enumerate(outcomes) if outcome != "ok"})


run_reproduction(check_behavior, "--mounts", "1", timeout_seconds=700)
