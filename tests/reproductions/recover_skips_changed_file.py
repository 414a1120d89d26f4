#!/usr/bin/env python3
"""`recover --recursive` exits with 0 only if it has recovered every incomplete file that keeps its name.

A worker dies with new files whose data is not saved. While `recover --recursive` runs, another worker runs
`chmod -R` on the directory, which removes and replaces no name.
Correct: no file is incomplete afterwards, or the command fails. WITHOUT_TRIGGER=1 runs no `chmod`.
"""
import os
import signal
from pathlib import Path

from harness import (CAPFS, ChildCall, Cluster, Result, describe_exit, get_outcome, require_condition, run_command,
                     run_reproduction)
from support_operations import HAS_TRIGGER

FILE_COUNT = 100


def change_modes(directory: Path) -> None:
    while True:
        run_command("chmod", "-R", "g+w", directory, check=False)


def list_incomplete_files(directory: Path) -> list[str]:
    return [path.name for path in directory.iterdir() if get_outcome(path.read_bytes) == "EIO"]


def check_behavior(cluster: Cluster) -> Result:
    directory, writer_directory = (mount / "outputs" for mount in cluster.mounts)
    directory.mkdir()
    for index in range(FILE_COUNT):
        os.write(os.open(writer_directory / f"object-{index}", os.O_WRONLY | os.O_CREAT), b"x" * 10_000)
    os.fsync(os.open(writer_directory, os.O_RDONLY))
    cluster.stop_process("client-1", signal.SIGKILL)
    cluster.start_process("client-1")
    require_condition(len(list_incomplete_files(directory)) == FILE_COUNT, "not every file is incomplete")

    job = ChildCall(change_modes, writer_directory) if HAS_TRIGGER else None
    result = run_command(CAPFS, "recover", "--recursive", directory, check=False)
    if job:
        job.wait_for_outcome(0)
    incomplete_count = len(list_incomplete_files(directory))
    return Result(result.returncode != 0 or incomplete_count == 0, "incomplete_count=0 or a failure",
                  f"incomplete_count={incomplete_count}; {describe_exit(result)}")


run_reproduction(check_behavior, "--write-back-delay", "1m")
