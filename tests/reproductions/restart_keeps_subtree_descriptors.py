#!/usr/bin/env python3
"""The daemon of a mount with a subtree certificate crashes, and is replaced.

Correct: its descriptors continue, also that of a file that it has renamed since the open.
"""
import os
import signal

from harness import Cluster, Result, compare_values, get_outcome, run_reproduction, write_synced
from support_certificates import start_restricted_mount
from support_restart import wait_for_restoration, write_and_sync


def check_behavior(cluster: Cluster) -> Result:
    (cluster.mounts[0] / "team").mkdir()
    write_synced(cluster.mounts[0] / "team/input", b"content")
    pid_file = cluster.base_directory / "team.pid"
    root = start_restricted_mount(cluster, "team", ["--subtree", "/team"], ["--restart", "--pid-file", pid_file])
    reader, writer = os.open(root / "input", os.O_RDONLY), os.open(root / "log", os.O_WRONLY | os.O_CREAT)
    write_and_sync(writer, b"one")
    os.rename(root / "log", root / "rotated")
    os.kill(int(pid_file.read_text()), signal.SIGKILL)
    wait_for_restoration(cluster, "team", 1)
    actual = (get_outcome(os.pread, reader, 7, 0), write_and_sync(writer, b"two"),
              get_outcome((cluster.mounts[0] / "team/rotated").read_bytes))
    return compare_values((b"content", "ok", b"onetwo"), actual)


run_reproduction(check_behavior, "--shards", "1", "--mounts", "1")
