#!/usr/bin/env python3
# Serial: its 4,000 threads would slow the thread scans of other mounts
"""4,000 simultaneous `capfs remove` commands finish, and do not block other directory operations (H1, N6, F16, B13).

4,000 workers each remove one workspace from a common parent directory, so one shard coordinates all transactions. The
kernel serializes the removals of one mount in one directory, so this script uses 4 mounts and 4,000 parents on shard 1.
No fault is injected. Correct: in each 20 s at least 10 commands finish, until all have finished or 80 s have passed,
and an idle fifth mount can move a directory and create three within 100 s. With WITHOUT_TRIGGER=1, at most 100 commands
run at once.
"""
import errno
import fcntl
import mmap
import os
import signal
import struct
import threading
import time

from harness import TIMED_OUT, ChildCall, Result, get_outcome, require_condition, run_reproduction, wait_until
from support_operations import HAS_TRIGGER, stop_processes

REMOVAL_COUNT, REMOVING_MOUNT_COUNT = int(os.environ.get("REMOVAL_COUNT", 4000)), 4
COORDINATOR_SHARD_ID = 1
INTERVAL_SECONDS, INTERVAL_COUNT, MIN_COMMANDS_PER_INTERVAL = 20, 4, 10
# kTrashCommand, and a TrashMessage with announced_name="workspace". See src/fuse/control_messages.h.
ANNOUNCEMENT = struct.pack("I16000s", 11, b"\x0a\x09workspace")
TRASH_COMMAND = 3 << 30 | len(ANNOUNCEMENT) << 16 | 0xC9 << 8 | 70
# The states of a removal.
IS_READY, HAS_SUCCEEDED, HAS_FAILED = 1, 2, 3


def create_directory_on_shard(path):
    path.mkdir()
    while path.stat().st_ino >> 48 != COORDINATOR_SHARD_ID:
        path.rmdir()
        path.mkdir()
    return path


def create_workspaces(root):
    root.mkdir()
    paths = [create_directory_on_shard(root / f"job-{index}") / "workspace"
             for index in range(REMOVAL_COUNT // REMOVING_MOUNT_COUNT)]
    for path in paths:
        path.mkdir()
        (path / "output").symlink_to("content")
    return paths


def remove_workspace(path, states, index, start_reader, semaphore):
    """Makes the two calls of `capfs remove`. 4,000 processes of it would take 16 GB."""
    parent = os.open(path.parent, os.O_RDONLY)
    path.stat()
    states[index] = IS_READY
    os.read(start_reader, 1)
    with semaphore:
        fcntl.ioctl(parent, TRASH_COMMAND, bytearray(ANNOUNCEMENT))
        outcome = get_outcome(lambda: os.rmdir(path.name, dir_fd=parent))
    states[index] = HAS_SUCCEEDED if outcome in (None, errno.errorcode[errno.EINPROGRESS]) else HAS_FAILED


def run_removals(paths, states, start_reader):
    threading.stack_size(256 << 10)
    semaphore = threading.Semaphore(REMOVAL_COUNT if HAS_TRIGGER else 100)
    threads = [threading.Thread(target=remove_workspace, args=(path, states, index, start_reader, semaphore))
               for index, path in enumerate(paths)]
    for thread in threads:
        thread.start()
    for thread in threads:
        thread.join()


def create_subdirectories(parent):
    for index in range(3):
        (parent / f"new-{index}").mkdir()


def check_behavior(cluster):
    mounts = [cluster.directory / "mnt" / str(index) for index in range(REMOVING_MOUNT_COUNT + 1)]
    creations = [ChildCall(create_workspaces, mount / f"worker-{mount.name}") for mount in mounts[:-1]]
    paths = [path for creation in creations for path in creation.wait_for_outcome(200)]
    for name in ("staging/result", "published"):
        (mounts[-1] / name).mkdir(parents=True)
    unrelated_parent = create_directory_on_shard(mounts[-1] / "unrelated")

    states, (start_reader, start_writer) = mmap.mmap(-1, REMOVAL_COUNT), os.pipe()
    ChildCall(run_removals, paths, states, start_reader)
    require_condition(wait_until(lambda: all(states[:]), 120), "the threads have not started within 120 s")
    os.write(start_writer, bytes(REMOVAL_COUNT))
    time.sleep(5)
    probes = {"rename": ChildCall(os.rename, mounts[-1] / "staging/result", mounts[-1] / "published/result"),
              "mkdir": ChildCall(create_subdirectories, unrelated_parent)}
    finished_counts = [states[:].count(HAS_SUCCEEDED)]
    has_progress = True
    for _ in range(INTERVAL_COUNT):
        deadline = time.monotonic() + INTERVAL_SECONDS
        while states[:].count(HAS_SUCCEEDED) < REMOVAL_COUNT and time.monotonic() < deadline:
            time.sleep(0.5)
        finished_counts.append(states[:].count(HAS_SUCCEEDED))
        has_progress &= finished_counts[-1] >= min(finished_counts[-2] + MIN_COMMANDS_PER_INTERVAL, REMOVAL_COUNT)
        print(f"finished_count={finished_counts[-1]} is_healthy={cluster.is_healthy()}")
        if not has_progress:
            break
    deadline = time.monotonic() + (INTERVAL_SECONDS if has_progress else 0)
    outcomes = {name: probe.wait_for_outcome(max(deadline - time.monotonic(), 0)) or "ok"
                for name, probe in probes.items()}
    require_condition(HAS_FAILED not in states[:], "a removal has failed")
    if not has_progress:
        # The blocked commands exit only once their daemons have.
        stop_processes(cluster, [f"client-{mount.name}" for mount in mounts], signal.SIGKILL)
    return Result(has_progress and TIMED_OUT not in outcomes.values(), "progress in each interval, and ok",
                  f"finished_counts={finished_counts} of {REMOVAL_COUNT} {outcomes}")


run_reproduction(check_behavior, "--shards", "2", "--mounts", str(REMOVING_MOUNT_COUNT + 1), timeout_seconds=500)
