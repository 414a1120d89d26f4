#!/usr/bin/env python3
"""KB701 (A10): an interrupted restore continues when it is repeated, also if its backup has an incomplete file.

A job has a buffered append during the backup. The full restore is interrupted with SIGINT while the entries of /
appear, and is repeated without any other change. Correct: the repetition succeeds, and every file is restored.
WITHOUT_TRIGGER=1 syncs the append before the backup.
"""
import os
import signal
import subprocess

from harness import CAPFS, compare_values, describe_content, require_condition, run_command, run_reproduction, write_synced
from support_operations import HAS_TRIGGER

NAMES = [f"project-{index:03}" for index in range(200)]


def check_behavior(cluster):
    mount = cluster.mounts[0]
    for name in NAMES:
        (mount / name).mkdir()
        write_synced(mount / name / "file", name.encode())
    log_path = mount / NAMES[0] / "log"
    write_synced(log_path, b"synced\n")
    target_arguments = [cluster.base_directory / "target", "--cluster", cluster.cluster_file]
    with open(log_path, "ab", buffering=0) as log_file:
        log_file.write(b"buffered\n")
        if not HAS_TRIGGER:
            os.fsync(log_file.fileno())
        print(run_command(CAPFS, "backup", "create", "--with-data", *target_arguments).stdout.splitlines()[-1])
    run_command("rm", "-rf", *mount.glob("project-*"))
    restore = subprocess.Popen([CAPFS, "backup", "restore", *target_arguments])
    while restore.poll() is None and not (mount / NAMES[20]).exists():
        pass
    restore.send_signal(signal.SIGINT)
    require_condition(restore.wait() != 0, "the restore finished before SIGINT")
    repetition = run_command(CAPFS, "backup", "restore", *target_arguments, check=False)
    print(repetition.stdout[-600:])
    missing_count = sum(describe_content(mount / name / "file", name.encode()) != "intact" for name in NAMES)
    return compare_values("exit 0, missing_count=0", f"exit {repetition.returncode}, missing_count={missing_count}")


run_reproduction(check_behavior, "--mounts", "1", "--write-back-delay", "30s")
