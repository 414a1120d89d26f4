#!/usr/bin/env python3
"""`capfs recover` by an ordinary user removes no name that the same user's unlink() may not remove.

Root owns an incomplete file with mode 0666 in a directory with mode 0755, and another in a sticky directory.
Correct: both names still exist after the user's `capfs recover`, whether it succeeds or fails.
With WITHOUT_TRIGGER=1, the user tries unlink() only.
"""
import os
import shutil
import signal

from harness import CAPFS, compare_values, get_outcome, require_condition, run_command, run_reproduction, wait_until
from support_users import call_as_user

USER_ID = 1001
DIRECTORY_MODES = {"read-only": 0o755, "sticky": 0o1777}


def check_behavior(cluster):
    os.umask(0)
    program = shutil.copy(CAPFS, cluster.base_directory / "capfs")
    for name, mode in DIRECTORY_MODES.items():
        (cluster.mounts[1] / name).mkdir(mode)
        os.write(os.open(cluster.mounts[0] / name / "output", os.O_CREAT | os.O_WRONLY, 0o666), b"buffered")
    cluster.stop_process("client-0", signal.SIGKILL)
    actual = {}
    for name in DIRECTORY_MODES:
        path = cluster.mounts[1] / name / "output"
        require_condition(wait_until(lambda: get_outcome(path.read_bytes) == "EIO", 40), f"{path} is not incomplete")
        require_condition(call_as_user(USER_ID, os.unlink, path) in ("EACCES", "EPERM"), f"the user may unlink {path}")
        if not os.environ.get("WITHOUT_TRIGGER"):
            print(run_command(program, "recover", path, user=USER_ID, group=USER_ID, extra_groups=[], check=False).stdout, end="")
        actual[name] = os.listdir(path.parent)
    return compare_values({name: ["output"] for name in DIRECTORY_MODES}, actual)


run_reproduction(check_behavior, "--lease", "3s")
