#!/usr/bin/env python3
"""KB828: a restore replaces nothing, and two restores never share a tree (docs/backup.md, Restore; A14, A20).

The first restore is killed. The second resumes it, and is paused past its lease, as by a cut-off machine. The third
finishes and publishes the tree, in which a job then writes and syncs new contents. The second restore then continues.
With WITHOUT_TRIGGER=1, it is killed instead.
"""
import collections
import os
import signal
import subprocess
import time

from harness import (CAPFS, compare_values, get_outcome, require_condition, run_command, run_reproduction, wait_until,
                     write_synced)
from support_operations import HAS_TRIGGER, query_json, run_administrator_command

FILE_COUNT = 600
LEASE_SECONDS = 3


def count_capabilities(cluster):
    return sum(client["holder_count"] for client in query_json(cluster, "client", "list")
               if client["name"] == "restore")


def check_behavior(cluster):
    mount, other_mount = cluster.mounts
    target = cluster.base_directory / "backup"
    names = [f"{index:04}" for index in range(FILE_COUNT)]
    (mount / "source").mkdir()
    for name in names:
        (mount / "source" / name).write_bytes(b"old")
    write_synced(mount / "source" / "large", os.urandom(2 << 20))
    run_command("sync", "-f", mount)
    run_administrator_command(cluster, "backup", "create", target, "--with-data")
    command = [CAPFS, "backup", "restore", target, "--path", "/source", "--to", "/restored",
               "--cluster", cluster.cluster_file]

    # The rate limit keeps the first restore in the large file.
    first = subprocess.Popen([*command, "--rate-limit", "100KB"], stderr=subprocess.DEVNULL)
    require_condition(wait_until(lambda: len(list(mount.glob(".capfs-restore-*/tree/*"))) > FILE_COUNT),
                      "the first restore has not created all files")
    time.sleep(1)
    first.kill()
    require_condition(first.wait() != 0 and wait_until(lambda: count_capabilities(cluster) == 0),
                      "the first restore has finished, or its session has not ended")
    second = subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    while second.poll() is None:
        time.sleep(0.02)
        second.send_signal(signal.SIGSTOP)
        if count_capabilities(cluster) > 50:
            break
        second.send_signal(signal.SIGCONT)
    require_condition(second.poll() is None, "the second restore has finished before its pause")
    run_command(*command)

    changed_names = names[::10]
    for name in changed_names:
        write_synced(mount / "restored" / name, b"new content", os.O_TRUNC)
    second.send_signal(signal.SIGCONT if HAS_TRIGGER else signal.SIGKILL)
    print(second.communicate(timeout=30)[0][-300:], end="")
    contents = collections.Counter(get_outcome((other_mount / "restored" / name).read_bytes) for name in changed_names)
    return compare_values({b"new content": len(changed_names)}, dict(contents))


run_reproduction(check_behavior, "--shards", "1", "--lease", f"{LEASE_SECONDS}s", timeout_seconds=90)
