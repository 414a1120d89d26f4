#!/usr/bin/env python3
# Expected failure: KB63
"""One bit flips in a RocksDB table file of one metadata server, before the next snapshot includes that file.

Promises: T7 (a replica with damaged state moves it aside and rejoins), T8 (snapshots are verified at start), F16.
Correct: after a client has read every file, the cluster is healthy within 45 s without an operator, and every file is
intact. The replica may detect the damage at any time and repair itself in any way.
"""
import os
import time

from harness import Result, describe_content, run_reproduction, wait_until
from support_metadata import (flip_bit, get_file_path, get_status, list_snapshots, list_table_files, make_content,
                              write_files_until)

SERVER_NAME = "metadata-2"
RECOVERY_TIMEOUT_SECONDS = 45
STABLE_SECONDS = 10


def is_stably_healthy(cluster):
    return not wait_until(lambda: not cluster.is_healthy(), STABLE_SECONDS)


def check_behavior(cluster):
    writer, reader = cluster.mounts
    old_file_count = write_files_until(writer, 0, lambda: list_table_files(cluster, SERVER_NAME))
    time.sleep(2)
    table_file = list_table_files(cluster, SERVER_NAME)[0]
    if not os.environ.get("WITHOUT_TRIGGER"):
        flip_bit(table_file, table_file.stat().st_size // 2)
    write_files_until(writer, old_file_count, lambda: list_snapshots(cluster, SERVER_NAME))

    damaged_file_count = sum(describe_content(get_file_path(reader, index), make_content(index)) != "intact"
                             for index in range(old_file_count))
    is_healthy = wait_until(lambda: is_stably_healthy(cluster), RECOVERY_TIMEOUT_SECONDS)
    log = (cluster.directory / "log" / f"{SERVER_NAME}.log").read_text()
    print(*[line for line in log.splitlines() if "opens its state again" in line][-1:])
    actual = {"is_healthy": is_healthy, "damaged_file_count": damaged_file_count}
    expected = {"is_healthy": True, "damaged_file_count": 0}
    return Result(actual == expected, expected,
                  actual | {"reopen_count": log.count("opens its state again"),
                            "problems": [problem[:90] for problem in get_status(cluster)["problems"]]})


run_reproduction(check_behavior, "--shards", "1", "--data-servers", "1", "--data-replicas", "1")
