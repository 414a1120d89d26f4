#!/usr/bin/env python3
"""A worker with a subtree certificate has files open, which then leave the subtree without a rename of their own.

Correct: the worker can neither read what is written afterwards, nor change it. The files leave with their directory,
by link() and unlink(), by a move that nine links follow, and with a directory that is then removed.
With WITHOUT_TRIGGER=1, only the files are moved.
"""
import os
import time
from pathlib import Path

from harness import Cluster, Result, compare_values, get_outcome, run_reproduction, write_synced
from support_certificates import start_restricted_mount
from support_clients import HAS_TRIGGER

SUBTREE_CACHE_SECONDS = 1


def move_file(inside: Path, outside: Path) -> None:
    outside.mkdir()
    os.rename(inside / "file", outside / "file")


def move_by_link(inside: Path, outside: Path) -> None:
    outside.mkdir()
    os.link(inside / "file", outside / "file")
    os.unlink(inside / "file")


def move_and_link(inside: Path, outside: Path) -> None:
    move_file(inside, outside)
    for index in range(9):
        (outside / str(index)).mkdir()
        os.link(outside / "file", outside / str(index) / "file")


def move_with_new_parent(inside: Path, outside: Path) -> None:
    move_file(inside, inside / "parent")
    os.rename(inside / "parent", outside)


def check_behavior(cluster: Cluster) -> Result:
    root = cluster.mounts[0]
    moves = {"directory": os.rename, "link": move_by_link, "nine_links": move_and_link, "removed": move_with_new_parent}
    (root / "private").mkdir()
    for name in moves:
        (root / "team" / name).mkdir(parents=True)
        write_synced(root / "team" / name / "file", b"public")
    team = start_restricted_mount(cluster, "team", ["--subtree", "/team"])
    descriptors = {name: os.open(team / name / "file", os.O_RDWR) for name in moves}
    for name, move in moves.items():
        (move if HAS_TRIGGER else move_file)(root / "team" / name, root / "private" / name)
    time.sleep(2 * SUBTREE_CACHE_SECONDS)
    outcomes = {}
    for name, descriptor in descriptors.items():
        path = root / "private" / name / "file"
        write_synced(path, b"secret")
        with open(path, "rb") as outside_file:
            if name == "removed":
                path.unlink()
                path.parent.rmdir()
            is_read_refused = isinstance(get_outcome(os.pread, descriptor, 6, 0), str)
            get_outcome(os.pwrite, descriptor, b"worker", 0)
            get_outcome(os.fsync, descriptor)
            outcomes[name] = {"is_read_refused": is_read_refused, "content": outside_file.read()}
    return compare_values(dict.fromkeys(moves, {"is_read_refused": True, "content": b"secret"}), outcomes)


run_reproduction(check_behavior, "--mounts", "1")
