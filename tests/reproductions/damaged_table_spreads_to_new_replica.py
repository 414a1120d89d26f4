#!/usr/bin/env python3
# Expected failure: KB63
"""One bit flips in a RocksDB table file of a shard's leader. Later, with a healthy cluster, another disk is replaced.

Promises: T8 (snapshots are verified before sending and before installation), D1 and D3 (a shard survives the loss of
one of three replicas), F3. The two faults do not overlap in `capfs status`: it reports a healthy cluster before and
after the replacement.
Correct: a client reads every synced file within 60 s. The servers may detect and repair the damage at any time.
"""
import os
import shutil
import time

from harness import (ChildCall, Result, describe_content, require_condition, run_command, run_reproduction,
                     wait_until)
from support_metadata import (flip_bit, get_file_path, get_status, list_snapshots, list_table_files, make_content,
                              write_files_until)

READ_TIMEOUT_SECONDS = 60


def count_unreadable_files(mount_point, file_count):
    return sum(describe_content(get_file_path(mount_point, index), make_content(index)) != "intact"
               for index in range(file_count))


def check_behavior(cluster):
    writer, reader = cluster.mounts
    leader_name = get_status(cluster)["shards"][0]["leader"]
    replaced_name = "metadata-1" if leader_name == "metadata-2" else "metadata-2"
    old_file_count = write_files_until(writer, 0, lambda: list_table_files(cluster, leader_name))
    run_command("sync", "-f", writer)
    time.sleep(2)
    table_file = list_table_files(cluster, leader_name)[0]
    if not os.environ.get("WITHOUT_TRIGGER"):
        flip_bit(table_file, table_file.stat().st_size // 2)
    write_files_until(writer, old_file_count, lambda: list_snapshots(cluster, leader_name))
    run_command("sync", "-f", writer)

    require_condition(wait_until(cluster.is_healthy, 30), "the cluster is not healthy before the replacement")
    cluster.stop_process(replaced_name)
    shutil.rmtree(cluster.get_state_directory(replaced_name))
    cluster.start_process(replaced_name)
    require_condition(wait_until(cluster.is_healthy, 30), "the cluster is not healthy after the replacement")

    outcome = ChildCall(count_unreadable_files, reader, old_file_count).wait_for_outcome(READ_TIMEOUT_SECONDS)
    reopen_counts = {path.stem: path.read_text().count("opens its state again")
                     for path in sorted((cluster.directory / "log").glob("metadata-*.log"))}
    return Result(outcome == 0, {"unreadable_file_count": 0},
                  {"unreadable_file_count": outcome, "reopen_counts": reopen_counts,
                   "replica_states": [replica["state"] for replica in get_status(cluster)["shards"][0]["replicas"]]})


run_reproduction(check_behavior, "--shards", "1", "--data-servers", "1", "--data-replicas", "1")
