#!/usr/bin/env python3
"""A worker dies together with the leader during a burst of creates. Later a job sets the directory's times.

`touch`, `cp -a`, `tar -x` and `rsync -a` all do that. No entry is removed.
Promises: L11 (new names give EIO until an entry is removed), L10 (`cp -r` and `rename` of the directory fail), and
"The loss is never silent" (docs/consistency.md, Lost writes).
Correct: while files whose close() had returned are absent, the marker stays, and the directory's rename fails.
Without the trigger, nobody sets the directory's times.
"""
import os
import signal
import time

from harness import Result, get_outcome, require_condition, run_reproduction, write_synced
from support_metadata import get_status

SAVED_FILE_COUNT = 20
FILE_COUNT = 40
CONTENT = b"content"


def check_behavior(cluster):
    worker, other_worker = cluster.mounts
    leader_name = get_status(cluster)["shards"][0]["leader"]
    (worker / "output").mkdir()
    for index in range(FILE_COUNT):
        if index == SAVED_FILE_COUNT:
            time.sleep(0.03)
            cluster.send_signal(leader_name, signal.SIGSTOP)
        (worker / "output" / f"file-{index}").write_bytes(CONTENT)
    for name in ("client-0", leader_name):
        cluster.send_signal(name, signal.SIGKILL)

    directory = other_worker / "output"
    require_condition(".capfs-lost-creates" in os.listdir(directory), "the creates were not batched")
    if not os.environ.get("WITHOUT_TRIGGER"):
        os.utime(directory)
    create_outcome = get_outcome(write_synced, directory / "stamp", b"") or "ok"
    names = os.listdir(directory)
    actual = {"absent_file_count": sum(f"file-{index}" not in names for index in range(FILE_COUNT)),
              "create": create_outcome, "has_marker": ".capfs-lost-creates" in names,
              "rename": get_outcome(os.rename, directory, other_worker / "published") or "ok"}
    require_condition(actual["absent_file_count"] > 0, "no create was lost")
    return Result(actual["has_marker"] and actual["rename"] == "EIO", {"has_marker": True, "rename": "EIO"}, actual)


run_reproduction(check_behavior, "--batch-creates", "--shards", "1", "--data-servers", "1", "--data-replicas", "1")
