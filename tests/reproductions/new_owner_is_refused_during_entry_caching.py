#!/usr/bin/env python3
"""The new owner's first call after another mount's chown races with the daemon's walk that caches the name.

Correct: the new owner's chmod succeeds in every round, for directories and for files.
"""
import collections
import os
import time
from pathlib import Path

from harness import Cluster, Result, run_reproduction
from support_user_groups import call_as_user

PREVIOUS_OWNER, NEW_OWNER = 61001, 61002
ROUND_COUNT = 100


def check_behavior(cluster: Cluster) -> Result:
    first, second = cluster.mounts
    outcomes: collections.Counter[tuple[str, str]] = collections.Counter()
    for index in range(ROUND_COUNT):
        for create in (Path.mkdir, Path.touch):
            name = f"{create.__name__}-{index}"
            create(first / name)
            os.chown(first / name, PREVIOUS_OWNER, PREVIOUS_OWNER)
            for _ in range(3):
                (second / name).stat()
                time.sleep(0.005)
            os.chown(first / name, NEW_OWNER, NEW_OWNER)
            outcomes[create.__name__, call_as_user(NEW_OWNER, os.chmod, second / name, 0o700)] += 1
    return Result({outcome for _, outcome in outcomes} == {"ok"}, "only ok", dict(outcomes))


run_reproduction(check_behavior)
