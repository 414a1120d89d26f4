#!/usr/bin/env python3
"""`umount -f` fails an fchmod that waits for a paused client. That client continues some seconds later.

Correct: the failed change takes no effect. WITHOUT_TRIGGER=1 omits the unmount.
"""
import os
import signal
import time

from harness import (MNT_FORCE, ChildCall, Cluster, Result, get_outcome, require_condition, run_reproduction,
                     unmount_path, wait_until, write_synced)
from support_clients import HAS_TRIGGER, read_client_log


def check_behavior(cluster: Cluster) -> Result:
    write_synced(cluster.mounts[0] / "file", b"content")
    descriptor = os.open(cluster.mounts[0] / "file", os.O_RDONLY)
    os.fchmod(descriptor, 0o600)
    (cluster.mounts[1] / "file").read_bytes()
    cluster.send_signal("client-1", signal.SIGSTOP)
    time.sleep(0.2)
    change = ChildCall(os.fchmod, descriptor, 0o666)
    if not change.receiver.poll(1) and HAS_TRIGGER:
        unmount_path(cluster.mounts[0], MNT_FORCE)
        require_condition(wait_until(lambda: "unmounting" in read_client_log(cluster, "client-0"), 60),
                          "the daemon did not notice the abort within 60 s")
        # The daemon waits 3 s for the withdrawal.
        time.sleep(5)
    cluster.send_signal("client-1", signal.SIGCONT)
    outcome = change.wait_for_outcome(60) or "ok"
    write_synced(cluster.mounts[1] / "other-file", b"content")
    mode = (cluster.mounts[1] / "file").stat().st_mode & 0o777
    get_outcome(os.close, descriptor)
    return Result(mode == (0o666 if outcome == "ok" else 0o600), "mode=600 if the call has failed",
                  f"mode={mode:o} outcome={outcome}")


run_reproduction(check_behavior, "--shards", "1", "--lease", "30s")
