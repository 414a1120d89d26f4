#!/usr/bin/env python3
"""Users change entries in directories that only a supplementary group or a capability lets them write.

Correct: the shard's repetition of the kernel's check accepts them all, also on a mount that cannot inspect its callers.
"""
import os

from harness import Cluster, Result, compare_values, describe_exit, run_command, run_reproduction
from support_hidden_callers import start_mount_with_hidden_callers

OWNER_ID, USER_ID, PROJECT_GROUP_ID = 41001, 41002, 41200
CHANGES = ("echo text > a/file; ln a/file b/link; ln -s file a/symlink; mkdir a/new; mv a/new a/file a/old b; "
           "mv b/file b/renamed; rm -r a/* b/*")


def check_behavior(cluster: Cluster) -> Result:
    user = ["setpriv", f"--reuid={USER_ID}", f"--regid={USER_ID}"]
    # The project's group is beyond the number of groups that a request carries.
    groups = ",".join(map(str, range(PROJECT_GROUP_ID - 300, PROJECT_GROUP_ID + 1)))
    callers = {"group": (0o770, [*user, f"--groups={groups}"]),
               "capability": (0o700, [*user, "--clear-groups", "--inh-caps=+dac_override",
                                      "--ambient-caps=+dac_override"]),
               "root": (0o700, [])}
    outcomes = {}
    for index, mount in enumerate((cluster.mounts[0], start_mount_with_hidden_callers(cluster))):
        for name, (mode, prefix) in callers.items():
            directory = mount / f"{name}-{index}"
            for path in directory, directory / "a", directory / "a" / "old", directory / "b":
                path.mkdir()
                os.chown(path, OWNER_ID, PROJECT_GROUP_ID)
                path.chmod(mode)
            outcomes[directory.name] = describe_exit(
                run_command(*prefix, "sh", "-ec", f'cd "$0"; {CHANGES}', directory, check=False))
    return compare_values(dict.fromkeys(outcomes, "ok"), outcomes)


run_reproduction(check_behavior, "--mounts", "1")
