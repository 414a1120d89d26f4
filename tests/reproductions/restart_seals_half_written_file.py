#!/usr/bin/env python3
"""After a restart of the writer's daemon, a reader gets the whole write-once file or an error, never a part."""
import os
import signal
import subprocess
import time

from harness import CAPFS, Cluster, Result, get_outcome, require_condition, run_command, run_reproduction, wait_until


def check_behavior(cluster: Cluster) -> Result:
    writer, reader = cluster.mounts
    run_command(CAPFS, "policy", "set", writer, "--write-once")
    descriptor = os.open(writer / "file", os.O_WRONLY | os.O_CREAT)
    os.write(descriptor, b"first")
    os.fsync(descriptor)
    process = subprocess.Popen(["cat", reader / "file"], stdout=subprocess.PIPE)
    # A descriptor whose writes were unsaved 0.1 s before the crash fails in any case.
    time.sleep(1)
    if not os.environ.get("WITHOUT_TRIGGER"):
        old_id = cluster.get_process_id("client-0")
        cluster.send_signal("client-0", signal.SIGKILL)
        require_condition(wait_until(lambda: cluster.get_process_id("client-0") != old_id), "no new daemon has started")
    outcome = get_outcome(os.write, descriptor, b" second")
    get_outcome(os.close, descriptor)
    content = process.communicate()[0]
    return Result(process.returncode != 0 or content == b"first second", "the whole file or an error",
                  f"content={content!r}, outcome of the second write={outcome}")


run_reproduction(check_behavior, "--restart-clients")
