#!/usr/bin/env python3
"""`capfs flush PATH` commits every client's buffered writes below PATH, or fails.

client-0 has buffered writes in the directory `job`, which is renamed twice below PATH during `flush` on client-1:
from a directory that the first pass has not listed yet, and again into one that the second pass has just listed.
SIGSTOP of `flush` only fixes the order. client-0 is killed after `flush` has exited.
Correct: `flush` fails, or every file is intact. WITHOUT_TRIGGER=1 omits the second rename.
"""
import os
import signal
import subprocess
from pathlib import Path

from harness import CAPFS, Cluster, Result, describe_content, get_outcome, run_reproduction
from support_operations import HAS_TRIGGER

FILE_COUNT = 6


def rename_during_visit(flush: subprocess.Popen, directory: Path, source: Path, destination: Path) -> bool:
    """Renames `source` while `flush` has `directory` open. Returns False if `flush` exits before that."""
    while flush.poll() is None:
        if any(get_outcome(os.readlink, f"/proc/{flush.pid}/fd/{index}") == str(directory) for index in range(3, 12)):
            flush.send_signal(signal.SIGSTOP)
            source.rename(destination)
            flush.send_signal(signal.SIGCONT)
            return True
    return False


def check_behavior(cluster: Cluster) -> Result:
    writer_root, root = (mount / "output" for mount in cluster.mounts)
    for name in "abcd":
        (writer_root / name).mkdir(parents=True)
    earliest, first, second, third = os.listdir(root)
    (writer_root / third / "job").mkdir()
    for index in range(300):
        (writer_root / earliest / "nested" / str(index)).mkdir(parents=True)
    content = os.urandom(3 << 20)
    for name in [f"{second}/other", *(f"{third}/job/{index}" for index in range(FILE_COUNT))]:
        os.write(os.open(writer_root / name, os.O_CREAT | os.O_WRONLY), content)
    flush = subprocess.Popen([CAPFS, "flush", root])
    directory = root / first / "job"
    if not rename_during_visit(flush, root / second, root / third / "job", directory):
        return Result(True, "no lost write", "flush exited before the first rename")
    if HAS_TRIGGER:
        if not rename_during_visit(flush, root / earliest / "nested", directory, root / earliest / "job"):
            return Result(True, "no lost write", "flush exited before the second rename")
        directory = root / earliest / "job"
    exit_status = flush.wait(60)
    cluster.stop_process("client-0", signal.SIGKILL)
    states = [describe_content(directory / str(index), content) for index in range(FILE_COUNT)]
    return Result(exit_status != 0 or set(states) == {"intact"}, "a failure of flush, or intact files",
                  f"exit_status={exit_status} states={states}")


run_reproduction(check_behavior, "--lease", "3s")
