#!/usr/bin/env python3
# Slow: it fills the metadata store
"""O4, F2, O14: `status` succeeds only if the replicas have caught up, so a rolling restart by it causes no outage.

A table read of the metadata servers takes 5 ms, and 5,500 changes follow the last snapshot. Each follower is
restarted, and both `status` and `server ok-to-stop` succeed before the next step.
No replica may then lag by 100 entries. The leader gets SIGTERM, and a create must finish within 10 s.
A snapshot after the changes leaves nothing to replay, so some runs do not show the fault.
WITHOUT_TRIGGER=1 also waits until each `applied_index` has reached the `commit_index`.
"""
import os
import time
from pathlib import Path

import support_slow_store
from harness import CAPFS, ChildCall, Cluster, Result, require_condition, run_command, run_reproduction, wait_until
from support_metadata import get_status
from support_slow_store import SERVER_NAMES, WORKER_COUNT, create_symbolic_links, has_table_snapshot


def change_owners(directory):
    for index in range(0, support_slow_store.LINKS_PER_WORKER, 2):
        os.lchown(directory / str(index), 1, 1)
    return "ok"


def run_in_parallel(function, directories):
    calls = [ChildCall(function, directory) for directory in directories]
    require_condition(all(call.wait_for_outcome(240) == "ok" for call in calls), f"{function.__name__} has failed")


def get_apply_lags(cluster):
    replicas = get_status(cluster)["shards"][0]["replicas"]
    return {replica["name"]: replica["commit_index"] - replica["applied_index"] for replica in replicas}


def check_behavior(cluster: Cluster) -> Result:
    directories = [cluster.mounts[0] / f"cold-{index}" for index in range(WORKER_COUNT)]
    run_in_parallel(create_symbolic_links, directories)
    require_condition(wait_until(lambda: all(has_table_snapshot(cluster, name) for name in SERVER_NAMES), 60),
                      "a metadata server has no snapshot")
    run_in_parallel(change_owners, directories[:10])
    library, trigger_file = cluster.base_directory / "slow_disk.so", cluster.base_directory / "slow-disk"
    run_command("gcc", "-O1", "-shared", "-fPIC", "-o", library, Path(support_slow_store.__file__).with_suffix(".c"))
    trigger_file.touch()
    environment = os.environ | {"LD_PRELOAD": str(library), "MOCK_READ_DELAY_MS": "5",
                                "MOCK_SLOW_DISK_FILE": str(trigger_file)}
    leader = get_status(cluster)["shards"][0]["leader"]
    for name in sorted(set(SERVER_NAMES) - {leader}):
        cluster.stop_process(name)
        cluster.start_process(name, environment)
        require_condition(wait_until(cluster.is_healthy, 90), f"not healthy after the restart of {name}")
    if os.environ.get("WITHOUT_TRIGGER"):
        require_condition(wait_until(lambda: max(get_apply_lags(cluster).values()) < 10, 90), "the replay takes 90 s")
    run_command(CAPFS, "server", "ok-to-stop", leader, "--wait", "--cluster", cluster.cluster_file)
    apply_lags = get_apply_lags(cluster)
    print(f"is_healthy={cluster.is_healthy()} unapplied_entry_counts={apply_lags}",
          f"tolerated_failure_count={get_status(cluster)['metadata']['tolerated_failure_count']}")
    cluster.stop_process(leader)
    start_time = time.monotonic()
    outcome = ChildCall((cluster.mounts[1] / "probe").touch).wait_for_outcome(10)
    duration = time.monotonic() - start_time
    trigger_file.unlink()
    return Result(outcome is None and max(apply_lags.values()) < 100, "no lag, and a create within 10 s",
                  f"{apply_lags}, and {outcome or 'ok'} after {duration:.1f} s")


run_reproduction(check_behavior, "--shards", "1", timeout_seconds=700)
