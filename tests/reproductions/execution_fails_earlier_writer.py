#!/usr/bin/env python3
"""An execution on another mount fails with ETXTBSY while a process has the file open for writing, and never afterwards.

The writer's `write` and stores succeed. WITHOUT_TRIGGER=1 executes on the writer's mount.
"""
import mmap
import os
import shutil
import subprocess
from pathlib import Path

from harness import ChildCall, compare_values, get_outcome, run_reproduction

ROUND_COUNT = 10


def check_behavior(cluster):
    path = cluster.mounts[0] / "program"
    executed_path = path if os.environ.get("WITHOUT_TRIGGER") else cluster.mounts[1] / "program"

    def execute_program():
        return get_outcome(lambda: subprocess.call(["cat"], executable=executed_path, stdin=subprocess.DEVNULL))

    shutil.copy("/bin/cat", path)
    content = Path("/bin/cat").read_bytes()
    with open(path, "r+b", buffering=0) as file, mmap.mmap(file.fileno(), 0) as mapping:
        outcomes = {"execution": execute_program(),
                    "write": get_outcome(file.write, b"\x7f"),
                    "store": ChildCall(mapping.write_byte, 0x7F).wait_for_outcome(10),
                    "read": executed_path.read_bytes() == content,
                    "execution after a read": execute_program()}
    outcomes["executions after close"] = [execute_program()]
    for index in range(ROUND_COUNT):
        with open(path, "wb", buffering=0) as file:
            file.write(content)
            if index % 2 == 1:
                # The shard then records the open descriptor.
                executed_path.read_bytes()
        outcomes["executions after close"].append(execute_program())
    return compare_values({"execution": "ETXTBSY", "write": 1, "store": None, "read": True, "execution after a read": "ETXTBSY",
                           "executions after close": [0] * (ROUND_COUNT + 1)}, outcomes)


run_reproduction(check_behavior, "--shards", "1", has_control=True)
