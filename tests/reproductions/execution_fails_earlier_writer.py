#!/usr/bin/env python3
# Expected failure: KB395
"""An execution on another mount does not fail or kill a process that already has the file open for writing.

Correct: the execution fails with ETXTBSY as on a local file system, or the writer succeeds. WITHOUT_TRIGGER=1 executes on the writer's mount.
"""
import mmap
import os
import shutil
import subprocess

from harness import ChildCall, compare_values, get_outcome, run_reproduction


def check_behavior(cluster):
    path = cluster.mounts[0] / "program"
    executed_path = path if os.environ.get("WITHOUT_TRIGGER") else cluster.mounts[1] / "program"
    shutil.copy("/bin/cat", path)
    with open(path, "r+b", buffering=0) as file, mmap.mmap(file.fileno(), 0) as mapping:
        process = get_outcome(lambda: subprocess.Popen(["cat"], executable=executed_path, stdin=subprocess.PIPE))
        outcomes = {"write": get_outcome(file.write, b"\x7f"),
                    "store": ChildCall(mapping.write_byte, 0x7F).wait_for_outcome(10)}
        if process != "ETXTBSY":
            process.communicate()
    return compare_values({"write": 1, "store": None}, outcomes)


run_reproduction(check_behavior, "--shards", "1", has_control=True)
