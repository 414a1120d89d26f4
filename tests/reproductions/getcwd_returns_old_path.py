#!/usr/bin/env python3
# Expected failure: KB10 (race)
"""getcwd follows another mount's rename of the working directory, while this mount renames an unrelated directory.

Correct: each getcwd after the rename has returned gives the new path. WITHOUT_TRIGGER=1 omits the unrelated renames.
"""
import itertools
import os
import time
from pathlib import Path

from harness import ChildCall, Cluster, Result, compare_values, get_outcome, run_reproduction
from support_clients import HAS_TRIGGER

DURATION_SECONDS = 10


def rename_repeatedly(first_path: Path, second_path: Path) -> None:
    while True:
        first_path.rename(second_path)
        second_path.rename(first_path)


def check_behavior(cluster: Cluster) -> Result:
    worker, mover = cluster.mounts
    for name in ("a/job", "b", "c/unrelated", "d"):
        (worker / name).mkdir(parents=True)
    if HAS_TRIGGER:
        ChildCall(rename_repeatedly, worker / "c/unrelated", worker / "d/unrelated")
    os.chdir(worker / "a/job")
    deadline = time.monotonic() + DURATION_SECONDS
    for source, destination in itertools.pairwise(itertools.cycle(["a/job", "b/job"])):
        os.rename(mover / source, mover / destination)
        result = compare_values(destination, get_outcome(os.getcwd).removeprefix(f"{worker}/"))
        if not result.is_correct or time.monotonic() > deadline:
            break
    return result


run_reproduction(check_behavior, "--shards", "1")
