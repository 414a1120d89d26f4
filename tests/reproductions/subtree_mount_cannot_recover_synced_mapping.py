#!/usr/bin/env python3
"""Promises L20 and B7: a mapped file without a change since its `fsync` is complete again once the next daemon starts.

A worker with a subtree certificate has a synced mapping. Its daemon hangs past its lease, is killed, and is started
again with the same cache directory.
Correct: another mount reads the synced content within 10 s.
With WITHOUT_TRIGGER=1, the certificate has no subtree.
"""
import mmap
import os
import signal
import time

from harness import compare_values, describe_content, require_condition, run_reproduction, wait_until, write_synced
from support_certificates import issue_certificate
from support_clients import HAS_TRIGGER, start_client

CONTENT = b"x" * 8192
LEASE_SECONDS = 3


def check_behavior(cluster):
    reader = cluster.mounts[0] / "team"
    reader.mkdir()
    write_synced(reader / "database", bytes(len(CONTENT)))
    credentials_file = issue_certificate(cluster, "team", *(["--subtree", "/team"] if HAS_TRIGGER else []))
    options = ["--credentials", credentials_file, "--subdirectory", "/team"]
    worker, process = start_client(cluster, "worker", *options)
    require_condition(worker, "the worker did not mount")
    descriptor = os.open(worker / "database", os.O_RDWR)
    mapping = mmap.mmap(descriptor, 0)
    mapping[:] = CONTENT
    mapping.flush()
    os.fsync(descriptor)

    process.send_signal(signal.SIGSTOP)
    time.sleep(LEASE_SECONDS + 2)
    content = describe_content(reader / "database", CONTENT)
    require_condition(content == "EIO", f"content={content}, but the eviction must make the file incomplete")
    process.kill()
    process.wait()
    time.sleep(1)
    require_condition(start_client(cluster, "worker", *options)[0], "the worker did not mount again")
    wait_until(lambda: describe_content(reader / "database", CONTENT) == "intact", 10)
    return compare_values("intact", describe_content(reader / "database", CONTENT))


run_reproduction(check_behavior, "--mounts", "1", "--lease", f"{LEASE_SECONDS}s")
