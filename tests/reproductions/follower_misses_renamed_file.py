#!/usr/bin/env python3
# Variant: CASE=remote
"""Promise U3: `capfs warm --follow` fetches each file below its path while another mount writes it, under any name.

CASE=moved (default): the writer rewrites an artifact that was published from a directory on another shard.
CASE=remote: another mount renames the open file within the directory, before the writer writes it.
Correct: the subscriber requests at least half of the written bytes.
With WITHOUT_TRIGGER=1, the writer has renamed the file within the directory.
"""
import os
import subprocess
import time

from harness import CAPFS, Result, require_condition, run_reproduction, write_synced
from support_clients import HAS_TRIGGER, MIB, read_metric

CASE = os.environ.get("CASE", "moved") if HAS_TRIGGER else "local"
SIZE_MIB = 32


def check_behavior(cluster):
    writer, subscriber = cluster.mounts
    # A mount places its new directories on the shards in rotation.
    (writer / "staging").mkdir()
    (writer / "artifacts").mkdir()
    temporary_name = "staging/image.tmp" if CASE == "moved" else "artifacts/image.tmp"
    write_synced(writer / temporary_name, b"old")
    follower = subprocess.Popen([CAPFS, "warm", "--follow", subscriber / "artifacts"], stdout=subprocess.PIPE)
    require_condition(follower.stdout.readline().startswith(b"Following"), "the subscription did not start")
    time.sleep(2)
    if CASE == "remote":
        descriptor = os.open(writer / temporary_name, os.O_WRONLY | os.O_TRUNC)
        os.rename(subscriber / temporary_name, subscriber / "artifacts/image")
    else:
        os.rename(writer / temporary_name, writer / "artifacts/image")
        descriptor = os.open(writer / "artifacts/image", os.O_WRONLY | os.O_TRUNC)
    for _ in range(SIZE_MIB):
        os.write(descriptor, os.urandom(MIB))
        time.sleep(0.1)
    os.close(descriptor)
    time.sleep(3)
    followed_mib = read_metric(subscriber, "capfs_client_followed_bytes_total") / MIB
    follower.terminate()
    return Result(followed_mib >= SIZE_MIB / 2, f"followed_mib={SIZE_MIB}", f"followed_mib={followed_mib:.0f}")


run_reproduction(check_behavior)
