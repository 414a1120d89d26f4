#!/usr/bin/env python3
"""`capfs recover --recursive` succeeds for root on a tree that has no incomplete file.

An intact program below PATH runs on the same mount. Correct: exit status 0. WITHOUT_TRIGGER=1 does not run it.
"""
import shutil
import subprocess

from harness import CAPFS, Cluster, Result, compare_values, run_command, run_reproduction
from support_operations import HAS_TRIGGER


def check_behavior(cluster: Cluster) -> Result:
    path = shutil.copy("/bin/sleep", cluster.mounts[0])
    program = subprocess.Popen([path if HAS_TRIGGER else "/bin/sleep", "60"])
    result = run_command(CAPFS, "recover", "--recursive", cluster.mounts[0], check=False)
    program.kill()
    print(result.stdout, end="")
    return compare_values(0, result.returncode)


run_reproduction(check_behavior, "--mounts", "1")
