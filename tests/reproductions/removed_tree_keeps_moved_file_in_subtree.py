#!/usr/bin/env python3
"""S4, H17 and docs/security.md, Restrictions: a file whose last link inside a subtree is removed is refused at once.

The administrator links a worker's file into a private directory, and removes the worker's job with `capfs remove`.
Correct: the worker can neither read nor change what is then written outside, also after `trash restore`.
WITHOUT_TRIGGER=1 removes the job with `rm -r` under a trash retention.
"""
# Expected failure: KB721
import os
import time

from harness import CAPFS, compare_values, describe_exit, get_outcome, run_command, run_reproduction, write_synced
from support_certificates import start_restricted_mount
from support_operations import HAS_TRIGGER
from support_trash import run_capfs

SECRET = b"written after the removal"


def check_behavior(cluster):
    mount = cluster.mounts[0]
    for name in "team", "private":
        (mount / name).mkdir()
    run_command(CAPFS, "policy", "set", mount / "team", "--trash-retention", "1d")
    team = start_restricted_mount(cluster, "team", ["--subtree", "/team"])
    (team / "job").mkdir()
    write_synced(team / "job/file", b"first")
    descriptor = os.open(team / "job/file", os.O_RDONLY)
    private_path = mount / "private/file"
    os.link(mount / "team/job/file", private_path)
    run_command(*((CAPFS, "remove") if HAS_TRIGGER else ("rm", "-r")), mount / "team/job")
    time.sleep(3)
    write_synced(private_path, SECRET)
    reads_descriptor = get_outcome(os.pread, descriptor, 100, 0) == SECRET
    os.close(descriptor)
    print("restore:", describe_exit(run_capfs("trash", "restore", team / "job")))
    reads_path = get_outcome((team / "job/file").read_bytes) == SECRET
    get_outcome(write_synced, team / "job/file", b"written by the worker", os.O_TRUNC)
    return compare_values({"reads_descriptor": False, "reads_path": False, "content": SECRET},
                          {"reads_descriptor": reads_descriptor, "reads_path": reads_path,
                           "content": private_path.read_bytes()})


run_reproduction(check_behavior, "--mounts", "1")
