#!/usr/bin/env python3
"""KB705 (W1, W4, L1): a reader of a write-once file gets the whole file or an error, although its daemon is stopped.

`dd` streams an archive, and `cp` on another mount waits for its close. The creator's daemon gets SIGTERM, as from
`systemctl stop` or a reboot. With FAULT=crash, it is instead killed and restarted while `dd` uses O_DSYNC (a race).
Correct: `cp` fails, or copies the whole archive. WITHOUT_TRIGGER=1 omits the signal.
"""
# Variant: FAULT=crash
import os
import signal
import subprocess
import time

from harness import CAPFS, Result, require_condition, run_command, run_reproduction, wait_until
from support_operations import HAS_TRIGGER
from support_restart import crash_daemon

IS_CRASH = os.environ.get("FAULT") == "crash"
BLOCK_SIZE = 512
BLOCK_COUNT = 1000 if IS_CRASH else 200_000
JOB_COUNT = 8 if IS_CRASH else 1


def check_behavior(cluster):
    writer, reader = cluster.mounts
    run_command(CAPFS, "policy", "set", writer, "--write-once")
    names = [f"archive-{index}" for index in range(JOB_COUNT)]
    jobs = [subprocess.Popen(["dd", f"of={writer / name}", "if=/dev/urandom", f"bs={BLOCK_SIZE}", f"count={BLOCK_COUNT}",
                              "status=none", *(["oflag=dsync"] if IS_CRASH else [])]) for name in names]
    require_condition(wait_until(lambda: all((writer / name).exists() for name in names)), "an archive is missing")
    copies = [subprocess.Popen(["cp", reader / name, cluster.base_directory]) for name in names]
    time.sleep(0.3)
    if HAS_TRIGGER and IS_CRASH:
        crash_daemon(cluster)
    elif HAS_TRIGGER:
        cluster.send_signal("client-0", signal.SIGTERM)
    for job in jobs:
        job.wait()
    sizes = [os.path.getsize(cluster.base_directory / name) for name, copy in zip(names, copies) if copy.wait() == 0]
    return Result(all(size == BLOCK_SIZE * BLOCK_COUNT for size in sizes), f"{BLOCK_SIZE * BLOCK_COUNT} bytes or an error",
                  f"sizes of the successful copies={sizes}")


run_reproduction(check_behavior, "--lease", "3s", "--shards", "1", *(["--restart-clients"] if IS_CRASH else []))
