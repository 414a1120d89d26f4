#!/usr/bin/env python3
"""A container renames hard-linked files of a capfs lower layer, without contention. Correct: no call fails.

WITHOUT_TRIGGER=1 uses copies instead of hard links. --control uses a local lower layer.
"""
import collections
import os
import time
from pathlib import Path

from harness import Cluster, Result, compare_values, get_outcome, run_reproduction, write_synced
from support_operations import HAS_TRIGGER

FILE_COUNT = 10
ATTEMPT_COUNT = 3


def rename_with_retries(source: Path, destination: Path) -> tuple[str, ...]:
    outcomes: list[str] = []
    while len(outcomes) < ATTEMPT_COUNT and "ok" not in outcomes:
        outcomes.append(get_outcome(os.rename, source, destination) or "ok")
        time.sleep(0.1)
    return tuple(outcomes)


def check_behavior(cluster: Cluster) -> Result:
    layer = cluster.mounts[0] / "layer"
    layer.mkdir()
    for index in range(FILE_COUNT):
        write_synced(layer / f"tool{index}", b"old")
        if HAS_TRIGGER:
            os.link(layer / f"tool{index}", layer / f"alias{index}")
        else:
            write_synced(layer / f"alias{index}", b"old")
    merged = cluster.mount_overlay("container", cluster.mounts[1] / "layer")
    outcome_counts: collections.Counter[tuple[str, ...]] = collections.Counter()
    for index in range(FILE_COUNT):
        os.stat(merged / f"tool{index}")
        os.stat(merged / f"alias{index}")
        write_synced(merged / "new", b"new")
        outcome_counts[rename_with_retries(merged / "new", merged / f"tool{index}")] += 1
    return compare_values({("ok",): FILE_COUNT}, dict(outcome_counts))


run_reproduction(check_behavior, "--shards", "1", has_control=True)
