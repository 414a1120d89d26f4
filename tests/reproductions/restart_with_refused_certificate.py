#!/usr/bin/env python3
"""D7, D9, J6: a daemon crashes while its credentials file has a revoked certificate, and the renewed one follows.

Correct: syncfs and the rename of a directory never confirm the lost write, and a removed file stays readable.
WITHOUT_TRIGGER=1 leaves the renewed certificate in the file.
"""
import os
import signal
import time

from harness import (LIBC, Cluster, Result, compare_values, get_outcome, is_serving, require_condition, run_reproduction,
                     wait_until, write_synced)
from support_certificates import start_restricted_mount
from support_operations import HAS_TRIGGER, run_administrator_command
from support_restart import wait_for_restoration


def check_behavior(cluster: Cluster) -> Result:
    remote = cluster.mounts[0]
    local = start_restricted_mount(cluster, "job", (), ("--restart", "--pid-file", cluster.directory / "run" / "job.pid",
                                                        "--write-back-delay", "10m"))
    credentials_file, log_file = cluster.directory / "credentials" / "job.pem", cluster.directory / "log" / "job.log"
    revoked_credentials = credentials_file.read_bytes()
    run_administrator_command(cluster, "certificate", "renew", "job")
    renewed_credentials = credentials_file.read_bytes()
    require_condition(wait_until(lambda: "using the renewed certificate" in log_file.read_text()), "no renewal")
    run_administrator_command(cluster, "certificate", "revoke", "job", "--superseded")
    time.sleep(3)
    write_synced(remote / "removed", b"old")
    (remote / "staging").mkdir()
    removed, root = os.open(local / "removed", os.O_RDONLY), os.open(local, os.O_RDONLY)
    (remote / "removed").unlink()
    os.write(os.open(local / "staging/output", os.O_WRONLY | os.O_CREAT), b"unsaved")

    cluster.send_signal("job", signal.SIGSTOP)
    if HAS_TRIGGER:
        credentials_file.write_bytes(revoked_credentials)
    cluster.send_signal("job", signal.SIGKILL)
    wait_for_restoration(cluster, "job", 1)
    require_condition(is_serving(local) != HAS_TRIGGER, "the shard has not refused the certificate")
    statuses = [LIBC.syncfs(root) for _ in range(2)]
    credentials_file.write_bytes(renewed_credentials)
    require_condition(wait_until(lambda: is_serving(local)), "the mount does not recover")
    statuses += [LIBC.syncfs(root) for _ in range(2)]
    return compare_values(
        {"syncfs": [-1] * 4, "rename": "EIO", "removed": b"old"},
        {"syncfs": statuses, "rename": get_outcome(os.rename, local / "staging", local / "published"),
         "removed": get_outcome(os.pread, removed, 3, 0)})


run_reproduction(check_behavior, "--mounts", "1", "--shards", "1", "--lease", "60s")
