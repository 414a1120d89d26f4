#!/usr/bin/env python3
"""One metadata disk read of 1 s ends no session and loses no buffered write of a root squash mount.

The mount creates a file, writes it, sets its mode and closes it, as tar, cp -p and install do. It also has buffered
writes to an unrelated file. Correct: no call fails, and another mount reads both files intact.
With WITHOUT_TRIGGER=1, the certificate has no restriction; the disk is as slow.
"""
import os
import time

from harness import compare_values, describe_content, get_outcome, run_reproduction, write_synced
from support_certificates import start_restricted_mount
from support_slow_store import prepare_cold_store, stall_store

CONTENT = os.urandom(100_000)


def check_behavior(cluster):
    prepare_cold_store(cluster)
    mount_point = start_restricted_mount(cluster, "team", [] if os.environ.get("WITHOUT_TRIGGER") else ["--root-squash"])
    for index in range(10):
        write_synced(mount_point / f"earlier-{index}", CONTENT)
    unrelated_descriptor = os.open(mount_point / "unrelated", os.O_CREAT | os.O_WRONLY, 0o644)
    os.write(unrelated_descriptor, CONTENT)
    descriptor = os.open(mount_point / "extracted", os.O_CREAT | os.O_WRONLY, 0o600)
    os.write(descriptor, CONTENT)
    os.fchmod(descriptor, 0o644)
    with stall_store(cluster):
        os.close(descriptor)
    time.sleep(2)
    actual = {"unrelated_fsync": get_outcome(os.fsync, unrelated_descriptor) or "ok"}
    actual |= {name: describe_content(cluster.mounts[0] / name, CONTENT) for name in ("extracted", "unrelated")}
    print(*[line for line in (cluster.directory / "log" / "team.log").read_text().splitlines() if "has ended" in line])
    return compare_values({"unrelated_fsync": "ok", "extracted": "intact", "unrelated": "intact"}, actual)


run_reproduction(check_behavior, "--mounts", "1", "--shards", "1")
