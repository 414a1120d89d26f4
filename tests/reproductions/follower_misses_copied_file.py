#!/usr/bin/env python3
# Variant: DUPLICATE=1
"""U3: `capfs warm --follow` fetches each file while another mount writes it, and a later reader finds it in the cache.

Another mount runs `cp` from a capfs file into the followed directory, which the servers execute as a copy.
With DUPLICATE=1 it instead writes two equal files there, and then overwrites the first.
Correct: the read of the new file fetches nothing. WITHOUT_TRIGGER=1 writes the file once, with write().
"""
import os
import subprocess
import time

from harness import (CAPFS, Cluster, Result, compare_values, describe_content, require_condition, run_command,
                     run_reproduction, write_synced)
from support_clients import HAS_TRIGGER, MIB, read_metric

FETCH_METRIC = 'capfs_client_fetched_bytes_total{source="server"'
FETCH_SECONDS = 4


def check_behavior(cluster: Cluster) -> Result:
    writer, reader = cluster.mounts
    content = os.urandom(32 * MIB)
    (writer / "followed").mkdir()
    write_synced(writer / "source", content)
    follower = subprocess.Popen([CAPFS, "warm", "--follow", reader / "followed"], stdout=subprocess.PIPE)
    require_condition(follower.stdout.readline().startswith(b"Following"), "the subscription did not start")
    time.sleep(2)
    if not HAS_TRIGGER:
        write_synced(writer / "followed" / "image", content)
    elif os.environ.get("DUPLICATE"):
        write_synced(writer / "followed" / "latest", content)
        time.sleep(FETCH_SECONDS)
        write_synced(writer / "followed" / "image", content)
        time.sleep(FETCH_SECONDS)
        write_synced(writer / "followed" / "latest", os.urandom(MIB), os.O_TRUNC)
    else:
        run_command("cp", writer / "source", writer / "followed" / "image")
    time.sleep(FETCH_SECONDS)
    initial_bytes = read_metric(reader, FETCH_METRIC)
    state = describe_content(reader / "followed" / "image", content)
    fetched_mib = (read_metric(reader, FETCH_METRIC) - initial_bytes) / MIB
    follower.terminate()
    return compare_values({"read": "intact", "fetched_mib": 0}, {"read": state, "fetched_mib": fetched_mib})


run_reproduction(check_behavior)
