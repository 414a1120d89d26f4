#!/usr/bin/env python3
# Expected failure: KB637
"""A8, A12: after the documented removal of a damaged pack, the next `backup create --keep` works.

One byte of a pack is damaged, `verify` names it, and the operator removes it. Correct: the next `create --keep 3` exits
with 0. WITHOUT_TRIGGER=1 damages and removes nothing.
"""
import os
import re

from harness import CAPFS, compare_values, require_condition, run_command, run_reproduction, write_synced


def check_behavior(cluster):
    target = cluster.base_directory / "target"
    create = [CAPFS, "backup", "create", target, "--with-data", "--keep", "3", "--cluster", cluster.cluster_file]
    for index in range(3):
        write_synced(cluster.mounts[0] / f"file-{index}", os.urandom(1 << 20))
        run_command(*create)
    if not os.environ.get("WITHOUT_TRIGGER"):
        with open(max(target.glob("packs/*"), key=os.path.getmtime), "r+b") as pack:
            pack.seek(500000)
            pack.write(b"damage")
        names = re.findall(r"packs/\w+", run_command(CAPFS, "backup", "verify", target, check=False).stdout)
        require_condition(names, "verify named no pack")
        (target / names[0]).unlink()
    exit_statuses = []
    for index in range(3, 6):
        write_synced(cluster.mounts[0] / f"file-{index}", os.urandom(1 << 20))
        result = run_command(*create, check=False)
        print(result.stdout.splitlines()[-1])
        exit_statuses.append(result.returncode)
    return compare_values([0, 0, 0], exit_statuses)


run_reproduction(check_behavior, "--mounts", "1")
