#!/usr/bin/env python3
"""After another mount's chown, the new owner can change a directory that it reaches through a bind mount. No fault.

Correct: its chmod() and utimensat() succeed. WITHOUT_TRIGGER=1 uses the directory's own path instead.
"""
import os

from harness import Cluster, Result, compare_values, run_command, run_reproduction
from support_users import call_as_user, change_owner_before_timeout

USER_ID = 1001
MAX_SETUP_COUNT = 10


def check_behavior(cluster: Cluster) -> Result:
    for index in range(MAX_SETUP_COUNT):
        controller_path, worker_path = (mount / f"workspace-{index}" for mount in cluster.mounts)
        controller_path.mkdir()
        if os.environ.get("WITHOUT_TRIGGER") != "1":
            bind_path = cluster.make_local_directory(f"bind-{index}")
            run_command("mount", "--bind", worker_path, bind_path)
            worker_path = bind_path
        worker_path.stat()
        if change_owner_before_timeout(controller_path, USER_ID):
            break
    actual = {"chmod": call_as_user(USER_ID, os.chmod, worker_path, 0o700),
              "utimensat": call_as_user(USER_ID, os.utime, worker_path, (1, 1))}
    return compare_values({"chmod": "ok", "utimensat": "ok"}, actual)


run_reproduction(check_behavior, has_control=True)
