#!/usr/bin/env python3
"""O13, H25: `expire --unit-depth` keeps each tree that was changed before its removal, and removes the others.

CASE=race (default): while the command runs, a job touches a file in some trees, just ahead of the command. A tree that
is still in place after its change must remain. CASE=mapping: a store to a mapping has not been written back.
"""
# Variant: CASE=mapping
import mmap
import os
import subprocess
import time

from harness import CAPFS, compare_values, get_outcome, require_condition, run_command, run_reproduction

UNIT_COUNT = 200


def change_units(units, command):
    """Returns the units whose file was touched before their removal."""
    changed_units = []
    for index in range(1, UNIT_COUNT, 2):
        while command.poll() is None and units[index - 1].exists():
            pass
        time.sleep(index % 20 * 0.0002)
        if get_outcome(os.utime, units[index] / "deep/file") is None and units[index].exists():
            changed_units.append(units[index])
    return changed_units


def check_behavior(cluster):
    cache = cluster.mounts[0] / "cache"
    units = [cache / f"unit-{index:03}" for index in range(UNIT_COUNT)]
    for unit in units:
        (unit / "deep").mkdir(parents=True)
        (unit / "deep/file").write_text("saved")
        run_command("sync", "-f", cache)
    time.sleep(8)
    is_race = os.environ.get("CASE") != "mapping"
    if not is_race:
        with open(units[1] / "deep/file", "r+b") as file:
            mapping = mmap.mmap(file.fileno(), 0)
        mapping[:] = b"store"
    command = subprocess.Popen([CAPFS, "expire", "/cache", "--older-than", "6s", "--unit-depth", "1", "--cluster",
                                cluster.cluster_file], stdout=subprocess.DEVNULL)
    changed_units = change_units(units, command) if is_race else [units[1]]
    exit_status = command.wait()
    require_condition(changed_units, "no change preceded its removal")
    return compare_values({"exit_status": 0, "lost": [], "unchanged": []},
                          {"exit_status": exit_status,
                           "lost": [unit.name for unit in changed_units if not unit.exists()],
                           "unchanged": [unit.name for unit in units[::2] if unit.exists()]})


run_reproduction(check_behavior, "--mounts", "1", timeout_seconds=300)
