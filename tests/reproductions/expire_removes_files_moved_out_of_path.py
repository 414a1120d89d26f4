#!/usr/bin/env python3
"""`capfs expire PATH` removes only files below PATH, and keeps a file that is renamed during the command.

While `capfs expire /artifacts` runs, a job promotes builds with `mv /artifacts/build-N /releases/`. Each file that
exists under /releases after its rename has returned must still exist when the command ends.
The command's output is a pipe that is read late, as with `| less`, which makes the timing deterministic.
Correct: all those files remain. WITHOUT_TRIGGER=1 renames before the command starts.
"""
import fcntl
import os
import subprocess
import time

from harness import CAPFS, Result, require_condition, run_reproduction, write_synced
from support_operations import HAS_TRIGGER

DIRECTORY_COUNT = 120
FILE_COUNT = 3


def promote_builds(mount):
    """Moves each build that still has all its files. Returns the paths of the files that exist afterwards."""
    for directory in list((mount / "artifacts").iterdir()):
        if len(os.listdir(directory)) == FILE_COUNT:
            directory.rename(mount / "releases" / directory.name)
    return list((mount / "releases").glob("*/*"))


def check_behavior(cluster):
    mount = cluster.mounts[0]
    (mount / "releases").mkdir()
    for directory_index in range(DIRECTORY_COUNT):
        directory = mount / "artifacts" / f"build-{directory_index}"
        directory.mkdir(parents=True)
        for file_index in range(FILE_COUNT):
            write_synced(directory / f"output-{file_index}-{'x' * 200}", b"saved content")
    time.sleep(4)

    if not HAS_TRIGGER:
        promoted_paths = promote_builds(mount)
    read_end, write_end = os.pipe()
    fcntl.fcntl(write_end, fcntl.F_SETPIPE_SZ, 4096)
    expire = subprocess.Popen([CAPFS, "expire", "/artifacts", "--older-than", "2s", "--cluster", cluster.cluster_file],
                              stdout=write_end)
    os.close(write_end)
    time.sleep(2)
    if HAS_TRIGGER:
        promoted_paths = promote_builds(mount)
    require_condition(promoted_paths, "no build was promoted")
    while os.read(read_end, 65536):
        pass
    exit_status = expire.wait(60)
    missing_count = sum(not path.exists() for path in promoted_paths)
    return Result(missing_count == 0, f"{len(promoted_paths)} files under /releases",
                  f"{missing_count} of them removed; expire exited with {exit_status}")


run_reproduction(check_behavior, "--mounts", "1")
