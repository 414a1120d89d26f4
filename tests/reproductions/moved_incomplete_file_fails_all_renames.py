#!/usr/bin/env python3
"""Promises D7 and D9: only an incomplete file below a directory fails its rename, and `syncfs` works after a recovery.

A worker with a subtree certificate is paused past its lease with a buffered write. The operator moves the failed
job's directory out of the subtree, and recovers it. The worker then publishes an unrelated directory.
Correct: that rename and syncfs succeed.
With WITHOUT_TRIGGER=1, the operator moves the directory within the subtree.
"""
import ctypes
import errno
import os
import signal
import time

from harness import (CAPFS, LIBC, compare_values, describe_content, get_outcome, require_condition, run_command,
                     run_reproduction, write_synced)
from support_certificates import issue_certificate
from support_clients import HAS_TRIGGER, start_client

LEASE_SECONDS = 3


def sync_file_system(path):
    descriptor = os.open(path, os.O_RDONLY)
    outcome = "ok" if LIBC.syncfs(descriptor) == 0 else errno.errorcode[ctypes.get_errno()]
    os.close(descriptor)
    return outcome


def check_behavior(cluster):
    operator = cluster.mounts[0]
    (operator / "team/job-1").mkdir(parents=True)
    worker, process = start_client(cluster, "worker", "--credentials",
                                   issue_certificate(cluster, "team", "--subtree", "/team"))
    require_condition(worker, "the worker did not mount")
    descriptor = os.open(worker / "job-1/output", os.O_WRONLY | os.O_CREAT)
    os.write(descriptor, b"content")
    process.send_signal(signal.SIGSTOP)
    time.sleep(LEASE_SECONDS + 2)
    process.send_signal(signal.SIGCONT)
    get_outcome(os.close, descriptor)
    require_condition(sync_file_system(worker) == "EIO", "the first syncfs reported no loss")

    destination = operator / ("failed-job" if HAS_TRIGGER else "team/failed-job")
    os.rename(operator / "team/job-1", destination)
    run_command(CAPFS, "recover", "--recursive", destination)
    require_condition(describe_content(destination / "output", b"") == "intact", "the output is still incomplete")
    time.sleep(5)

    (worker / "job-2").mkdir()
    write_synced(worker / "job-2/output", b"content")
    actual = {"rename": get_outcome(os.rename, worker / "job-2", worker / "published") or "ok",
              "syncfs": sync_file_system(worker)}
    return compare_values({"rename": "ok", "syncfs": "ok"}, actual)


run_reproduction(check_behavior, "--mounts", "1", "--lease", f"{LEASE_SECONDS}s")
