#!/usr/bin/env python3
"""H12, B7 and docs/trash.md, Restoring: the journals of the removing process stay in the trash.

A process commits three rows with SQLite, and removes the tree recursively. After `capfs trash restore`, the database must
have all three rows. One thread lists the directory and another one removes its entries, as in the thread pool of Node.js.
With CASE=listing, one thread does both, and `ls` lists the directory during the removal.
With CASE=commit, one thread begins the last transaction and another one commits it. WITHOUT_TRIGGER=1 uses one thread.
"""
# Variant: CASE=listing
# Variant: CASE=commit
import concurrent.futures
import contextlib
import os
import sqlite3

from harness import CAPFS, compare_values, run_command, run_reproduction
from support_operations import HAS_TRIGGER

CASE = os.environ.get("CASE", "threads") if HAS_TRIGGER else None


def get_state(directory):
    names = sorted(os.listdir(directory))
    with contextlib.closing(sqlite3.connect(directory / "results.db")) as connection:
        return names, [row[0] for row in connection.execute("select value from results")]


def call_in_thread(uses_other_thread, function, *arguments):
    if not uses_other_thread:
        return function(*arguments)
    with concurrent.futures.ThreadPoolExecutor(1) as pool:
        return pool.submit(function, *arguments).result()


def check_behavior(cluster):
    (cluster.mounts[0] / "releases").mkdir()
    run_command(CAPFS, "policy", "set", cluster.mounts[0] / "releases", "--trash-retention", "7d")
    directory, other_view = (mount / "releases" / "v1" for mount in cluster.mounts)
    directory.mkdir()
    connection = sqlite3.connect(directory / "results.db", isolation_level=None, check_same_thread=False)
    connection.execute("pragma synchronous = full")
    connection.execute("create table results (value)")
    for value in (1, 2, 3):
        connection.execute("begin")
        connection.execute("insert into results values (?)", (value,))
        call_in_thread(CASE == "commit", connection.execute, "commit")
    connection.close()
    expected = get_state(other_view)
    for name in call_in_thread(CASE == "threads", os.listdir, directory):
        (directory / name).unlink()
    if CASE == "listing":
        run_command("ls", directory)
    directory.rmdir()
    print(run_command(CAPFS, "trash", "restore", directory).stdout, end="")
    return compare_values(expected, get_state(other_view))


run_reproduction(check_behavior)
