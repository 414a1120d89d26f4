#!/usr/bin/env python3
"""H13, B7 and docs/trash.md, Restoring: a restore may be repeated, and journals stay in the trash without --within.

A directory has an SQLite database with three committed rows. `rm -rf` takes another entry of it, and `capfs trash restore`
of the directory runs twice. Correct: the database keeps its rows. WITHOUT_TRIGGER=1 runs the command once.
With CASE=old, the command runs once, but the `rm` was over an hour before the last commit.
"""
# Variant: CASE=old
import contextlib
import os
import sqlite3

from harness import CAPFS, compare_values, run_command, run_reproduction, write_synced
from support_expiry import use_past_clock
from support_operations import HAS_TRIGGER

IS_OLD = os.environ.get("CASE") == "old"


def check_behavior(cluster):
    directory = cluster.mounts[0] / "project"
    with use_past_clock(cluster) if IS_OLD and HAS_TRIGGER else contextlib.nullcontext():
        directory.mkdir()
        run_command(CAPFS, "policy", "set", directory, "--trash-retention", "90d")
        write_synced(directory / "report", b"content")
        run_command("rm", "-rf", directory / "report")
    with contextlib.closing(sqlite3.connect(directory / "results.db", isolation_level=None)) as connection:
        connection.execute("pragma synchronous = full")
        connection.execute("create table results (value)")
        for value in (1, 2, 3):
            connection.execute("insert into results values (?)", (value,))
    for _ in range(2 if HAS_TRIGGER and not IS_OLD else 1):
        print(run_command(CAPFS, "trash", "restore", directory, check=False).stdout, end="")
    print(f"names={sorted(os.listdir(directory))}")
    with contextlib.closing(sqlite3.connect(directory / "results.db")) as connection:
        return compare_values([1, 2, 3], [row[0] for row in connection.execute("select value from results")])


run_reproduction(check_behavior, "--mounts", "1", timeout_seconds=300)
