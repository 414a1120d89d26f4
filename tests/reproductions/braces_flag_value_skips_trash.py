#!/usr/bin/env python3
"""H2, H26 and CHANGELOG.md: a flag's value is `=true` or `=false`.

An unexpanded template passes `--no-trash={}` to `capfs expire`. Correct: the file stays, or is restorable.
WITHOUT_TRIGGER=1 passes `--no-trash={x}`.
"""
import time

from harness import compare_values, describe_content, describe_exit, run_reproduction, write_synced
from support_operations import HAS_TRIGGER, run_administrator_command
from support_trash import run_capfs


def check_behavior(cluster):
    directory = cluster.mounts[0] / "jobs"
    directory.mkdir()
    write_synced(directory / "file", b"content")
    time.sleep(3)
    flag = "--no-trash={}" if HAS_TRIGGER else "--no-trash={x}"
    print(describe_exit(run_administrator_command(cluster, "expire", "/jobs", "--older-than", "1s", flag, check=False)))
    run_capfs("trash", "restore", directory / "file")
    return compare_values("intact", describe_content(directory / "file", b"content"))


run_reproduction(check_behavior, "--mounts", "1")
