#!/usr/bin/env python3
"""Promises D7 and D9: a directory's rename and syncfs fail while a file that the mount lost writes to is incomplete.

A worker has an output open, and is paused past its lease with a buffered write. It then calls syncfs twice, and
renames the output's directory.
CASE=subtree (default): the worker has a subtree certificate, and another mount has renamed the open output.
CASE=trash: the worker removes the incomplete output, calls syncfs, and restores the output from the trash.
Correct: the second syncfs and the rename give EIO.
With WITHOUT_TRIGGER=1, the output keeps its name.
"""
# Variant: CASE=trash
import os
import signal
import time

from harness import (CAPFS, LIBC, compare_values, describe_content, get_outcome, require_condition, run_command,
                     run_reproduction)
from support_certificates import issue_certificate
from support_clients import HAS_TRIGGER, start_client

CASE = os.environ.get("CASE", "subtree")
LEASE_SECONDS = 3


def sync_file_system(path):
    descriptor = os.open(path, os.O_RDONLY)
    outcome = "ok" if LIBC.syncfs(descriptor) == 0 else "EIO"
    os.close(descriptor)
    return outcome


def check_behavior(cluster):
    other = cluster.mounts[0] / "team"
    (other / "staging").mkdir(parents=True)
    options = ["--subdirectory", "/team"]
    if CASE == "subtree":
        options += ["--credentials", issue_certificate(cluster, "team", "--subtree", "/team")]
    else:
        run_command(CAPFS, "policy", "set", other, "--trash-retention", "1h")
    worker, process = start_client(cluster, "worker", *options)
    require_condition(worker, "the worker did not mount")

    name = "output.tmp"
    descriptor = os.open(worker / "staging" / name, os.O_WRONLY | os.O_CREAT)
    os.write(descriptor, b"first")
    if CASE == "subtree" and HAS_TRIGGER:
        os.rename(other / "staging" / name, other / "staging/output")
        name = "output"
    os.write(descriptor, b"second")
    process.send_signal(signal.SIGSTOP)
    time.sleep(LEASE_SECONDS + 2)
    process.send_signal(signal.SIGCONT)
    get_outcome(os.close, descriptor)
    require_condition(sync_file_system(worker) == "EIO", "the first syncfs reported no loss")
    if CASE == "trash" and HAS_TRIGGER:
        os.unlink(worker / "staging" / name)
        sync_file_system(worker)
        run_command(CAPFS, "trash", "restore", worker / "staging" / name)

    content = describe_content(other / "staging" / name, b"firstsecond")
    require_condition(content == "EIO", f"content={content}, but the output must be incomplete")
    actual = {"syncfs": sync_file_system(worker),
              "rename": get_outcome(os.rename, worker / "staging", worker / "published") or "ok"}
    return compare_values({"syncfs": "EIO", "rename": "EIO"}, actual)


run_reproduction(check_behavior, "--mounts", "1", "--lease", f"{LEASE_SECONDS}s")
