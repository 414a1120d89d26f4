#!/usr/bin/env python3
"""`capfs expire PATH` removes files only below PATH, and an invalid argument gives exit status 2.

capfs-expire@.service passes `-- ${DIRECTORY}`, which is an empty argument if the environment file omits or misspells
DIRECTORY. `capfs expire "$DIRECTORY"` in a shell does the same. An empty string names no directory.
Correct: the command removes nothing outside /artifacts. WITHOUT_TRIGGER=1 passes /artifacts.
"""
import time

from harness import CAPFS, Result, describe_content, describe_exit, run_command, run_reproduction, write_synced
from support_operations import HAS_TRIGGER


def check_behavior(cluster):
    mount = cluster.mounts[0]
    for name in ("artifacts", "toolchains"):
        (mount / name).mkdir()
        write_synced(mount / name / "file", b"saved content")
    time.sleep(3)
    result = run_command(CAPFS, "expire", "--cluster", cluster.cluster_file, "--older-than", "1s", "--",
                         "" if HAS_TRIGGER else "/artifacts", check=False, timeout=60)
    print(result.stdout, end="")
    state = describe_content(mount / "toolchains" / "file", b"saved content")
    return Result(state == "intact", "/toolchains/file is intact", f"{state}; expire: {describe_exit(result)}")


run_reproduction(check_behavior, "--mounts", "1")
