#!/usr/bin/env python3
"""`capfs flush PATH` commits every client's buffered writes below PATH, or fails.

client-0 has buffered writes for eight open files in PATH/staging. While `flush` on client-1 waits for the first file
(the data servers are paused for 1 s, like a large upload), another client renames `staging` to PATH/final.
client-0 is killed after `flush` has exited. Correct: `flush` fails, or every file is intact.
WITHOUT_TRIGGER=1 omits the rename.
"""
import os
import signal
import subprocess
import time

from harness import CAPFS, ChildCall, Cluster, Result, describe_content, require_condition, run_reproduction
from support_operations import HAS_TRIGGER, list_process_names

FILE_COUNT = 8


def check_behavior(cluster: Cluster) -> Result:
    writer_root, root = (mount / "output" for mount in cluster.mounts)
    (writer_root / "staging").mkdir(parents=True)
    content = os.urandom(300_000)
    for index in range(FILE_COUNT):
        os.write(os.open(writer_root / "staging" / str(index), os.O_CREAT | os.O_WRONLY), content)
    for name in list_process_names(cluster, "data"):
        cluster.send_signal(name, signal.SIGSTOP)
    flush = subprocess.Popen([CAPFS, "flush", root])
    time.sleep(0.7)
    directory = root / ("final" if HAS_TRIGGER else "staging")
    rename = ChildCall(os.rename, root / "staging", directory)
    time.sleep(0.3)
    for name in list_process_names(cluster, "data"):
        cluster.send_signal(name, signal.SIGCONT)
    require_condition(rename.wait_for_outcome(30) is None, "the rename failed")
    exit_status = flush.wait(60)
    cluster.stop_process("client-0", signal.SIGKILL)
    states = [describe_content(directory / str(index), content) for index in range(FILE_COUNT)]
    return Result(exit_status != 0 or set(states) == {"intact"}, "a failure of flush, or intact files",
                  f"exit_status={exit_status} states={states}")


run_reproduction(check_behavior)
