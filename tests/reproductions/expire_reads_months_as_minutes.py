#!/usr/bin/env python3
"""`expire --older-than` removes no new file for an age that is ambiguous.

In systemd.time(7), `M` is a month and `m` a minute, and OLDER_THAN is set beside a systemd timer. The operator writes
0.05M, which is 36 hours there, and 3 s if the case is ignored. The file is 5 s old.
Correct: the file stays, whether the value is refused or not. WITHOUT_TRIGGER=1 passes 36h.
"""
import time

from harness import Cluster, Result, describe_content, describe_exit, run_reproduction, write_synced
from support_operations import HAS_TRIGGER, run_administrator_command


def check_behavior(cluster: Cluster) -> Result:
    path = cluster.mounts[0] / "artifacts" / "image"
    path.parent.mkdir()
    write_synced(path, b"content")
    time.sleep(5)
    result = run_administrator_command(cluster, "expire", "/artifacts", "--older-than",
                                       "0.05M" if HAS_TRIGGER else "36h", check=False)
    actual = describe_content(path, b"content")
    return Result(actual == "intact", "intact", f"{actual}; {describe_exit(result)}")


run_reproduction(check_behavior, "--mounts", "1")
