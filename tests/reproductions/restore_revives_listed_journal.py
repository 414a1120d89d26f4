#!/usr/bin/env python3
"""H12, B7 and docs/trash.md, Restoring: the journals of the removing process stay in the trash.

A process commits three rows with SQLite, and removes the tree. `ls` lists the directory during the last transaction.
Correct: after `capfs trash restore`, the database has all three rows. WITHOUT_TRIGGER=1 omits the listing.
"""
# Expected failure: KB568
import contextlib
import shutil
import sqlite3

from harness import CAPFS, compare_values, run_command, run_reproduction
from support_operations import HAS_TRIGGER


def check_behavior(cluster):
    run_command(CAPFS, "policy", "set", cluster.mounts[0], "--trash-retention", "7d")
    directory = cluster.mounts[0] / "project"
    directory.mkdir()
    with contextlib.closing(sqlite3.connect(directory / "results.db", isolation_level=None)) as connection:
        connection.execute("create table results (value)")
        for value in (1, 2, 3):
            connection.execute("begin")
            connection.execute("insert into results values (?)", (value,))
            if HAS_TRIGGER:
                run_command("ls", directory)
            connection.execute("commit")
    shutil.rmtree(directory)
    run_command(CAPFS, "trash", "restore", directory)
    with contextlib.closing(sqlite3.connect(directory / "results.db")) as connection:
        return compare_values([1, 2, 3], [row[0] for row in connection.execute("select value from results")])


run_reproduction(check_behavior, "--mounts", "1")
