#!/usr/bin/env python3
"""An ordinary user writes to two files with mode 2666. No fault.

Correct: as in Linux, the set-group-ID bit stays only if the user is a member of the file's group.
WITHOUT_TRIGGER=1 tests only the member.
"""
import os
import stat

from harness import Cluster, Result, compare_values, run_reproduction, write_synced
from support_clients import HAS_TRIGGER
from support_users import switch_user

USER_ID = 1001
OTHER_GROUP_ID = 1002


def check_behavior(cluster: Cluster) -> Result:
    expected = {USER_ID: "0o2666"} | ({OTHER_GROUP_ID: "0o666"} if HAS_TRIGGER else {})
    actual = {}
    for group_id in expected:
        path = cluster.mounts[0] / str(group_id)
        write_synced(path, b"content")
        os.chown(path, 0, group_id)
        path.chmod(0o2666)
        descriptor = os.open(path, os.O_WRONLY)
        with switch_user(USER_ID):
            os.write(descriptor, b"changed")
        os.close(descriptor)
        actual[group_id] = oct(stat.S_IMODE((cluster.mounts[1] / path.name).stat().st_mode))
    return compare_values(expected, actual)


run_reproduction(check_behavior, "--shards", "1", has_control=True)
