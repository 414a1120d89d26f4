"""Shared by the reproductions of KB823."""
import os
import time

from harness import ChildCall, Result, require_condition
from support_operations import HAS_TRIGGER

DURATION_SECONDS = 12
MAX_CHANGE_COUNT = 20000


def run_changes(path, raise_value, deadline):
    value = 0
    while time.monotonic() < deadline and value < MAX_CHANGE_COUNT:
        value += 1
        raise_value(path, value)
    return value


def check_value_order(cluster, name, raise_value, read_value):
    """Repeats raise_value(path, value) on the first mount, beside read_value(descriptor) on the second and the first."""
    local_path, remote_path = (mount / name for mount in cluster.mounts)
    deadline = time.monotonic() + DURATION_SECONDS
    changer = ChildCall(run_changes, local_path, raise_value, deadline)
    paths = (remote_path, local_path) if HAS_TRIGGER else (local_path, remote_path)
    descriptors = [os.open(path, os.O_RDONLY) for path in paths]
    pairs = []
    while time.monotonic() < deadline:
        pairs.append([read_value(descriptor) for descriptor in descriptors])
        time.sleep(0.0005)
    change_count = changer.wait_for_outcome(20)
    require_condition(isinstance(change_count, int), f"the changing process ended with {change_count}")
    regressions = [pair for pair in pairs if pair[1] < pair[0]]
    return Result(not regressions, "no second value below the first",
                  f"{len(regressions)} of {len(pairs)} pairs, such as {regressions[:2]}; change_count={change_count}")
