#!/usr/bin/env python3
"""Promises H12, N17 and B7: a restored tree has its former content, and SQLite's rollback journal works.

SQLite commits three rows with synchronous=FULL, in a directory with a trash retention. After `rm -rf` and `capfs trash restore`,
the directory must have its former names, and the database all three rows. With WITHOUT_TRIGGER=1, `capfs remove` removes the tree.
With CASE=content, `rm` takes only the directory's content, and with CASE=process, the process that has committed removes the tree.
"""
# Variant: CASE=process
# Variant: CASE=content
import contextlib
import os
import shutil
import sqlite3

from harness import CAPFS, compare_values, run_command, run_reproduction


def get_state(directory):
    names = sorted(os.listdir(directory))
    with contextlib.closing(sqlite3.connect(directory / "results.db")) as connection:
        return names, [row[0] for row in connection.execute("select value from results")]


def check_behavior(cluster):
    (cluster.mounts[0] / "releases").mkdir()
    run_command(CAPFS, "policy", "set", cluster.mounts[0] / "releases", "--trash-retention", "7d")
    directory, other_view = (mount / "releases" / "v1" for mount in cluster.mounts)
    directory.mkdir()
    with contextlib.closing(sqlite3.connect(directory / "results.db", isolation_level=None)) as connection:
        connection.execute("pragma synchronous = full")
        connection.execute("create table results (value)")
        for value in (1, 2, 3):
            connection.execute("insert into results values (?)", (value,))
    expected = get_state(other_view)
    paths = directory.iterdir() if os.environ.get("CASE") == "content" else [directory]
    if os.environ.get("CASE") == "process":
        shutil.rmtree(directory)
    else:
        run_command(*((CAPFS, "remove") if os.environ.get("WITHOUT_TRIGGER") else ("rm", "-rf")), *paths)
    run_command(CAPFS, "trash", "restore", directory)
    return compare_values(expected, get_state(other_view))


run_reproduction(check_behavior)
