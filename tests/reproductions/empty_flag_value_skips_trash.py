#!/usr/bin/env python3
"""O1 and docs/commands.md: an empty value is an invalid argument, and a flag's value is `true` or `false`.

A script passes `--no-trash=$VARIABLE` to `capfs expire` with an unset variable.
Correct: the file stays, or is restorable. WITHOUT_TRIGGER=1 passes `--no-trash=false`.
"""
import time

from harness import CAPFS, compare_values, describe_content, describe_exit, run_command, run_reproduction, write_synced
from support_operations import HAS_TRIGGER, run_administrator_command


def check_behavior(cluster):
    path = cluster.mounts[0] / "cache/file"
    path.parent.mkdir()
    write_synced(path, b"content")
    time.sleep(3)
    flag = "--no-trash=" if HAS_TRIGGER else "--no-trash=false"
    print("expire:", describe_exit(run_administrator_command(cluster, "expire", "/cache", "--older-than", "1s", flag,
                                                             check=False)))
    run_command(CAPFS, "trash", "restore", path, check=False)
    return compare_values("intact", describe_content(path, b"content"))


run_reproduction(check_behavior, "--mounts", "1")
