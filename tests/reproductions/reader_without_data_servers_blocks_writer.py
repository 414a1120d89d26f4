#!/usr/bin/env python3
# Slow: the read needs a minute for several attempts
"""One worker cannot reach the data servers, and a job there reads a file that another worker keeps overwriting.

Correct: no write waits for more than 25 s, which exceeds the two leases of a stuck holder. WITHOUT_TRIGGER=1 omits the
partition.
"""
import os
import time
import tomllib
from pathlib import Path

from harness import CAPFS, ChildCall, Cluster, Result, run_command, run_reproduction, write_synced
from support_data import HAS_TRIGGER, MIB
from support_partition import enter_network_namespace

READER_GROUP_ID = "5100"
DURATION_SECONDS = 75
MAX_WRITE_SECONDS = 25


def measure_write_delays(path: Path) -> tuple[int, list[float]]:
    """Returns the number of writes, and their durations above 2 s."""
    descriptor = os.open(path, os.O_WRONLY)
    durations = []
    deadline = time.monotonic() + DURATION_SECONDS
    while (start_time := time.monotonic()) < deadline:
        os.pwrite(descriptor, os.urandom(50_000), 0)
        durations.append(round(time.monotonic() - start_time, 1))
        time.sleep(0.2)
    return len(durations), [duration for duration in durations if duration > 2]


def check_behavior(cluster: Cluster) -> Result:
    cluster.stop_process("client-1")
    run_command("setpriv", "--regid", READER_GROUP_ID, "--clear-groups", CAPFS, "dev", "start", cluster.directory, "client-1")
    write_synced(cluster.mounts[0] / "file", os.urandom(MIB))
    for server in tomllib.loads(cluster.cluster_file.read_text())["data_servers"] if HAS_TRIGGER else []:
        run_command("iptables", "-A", "OUTPUT", "-m", "owner", "--gid-owner", READER_GROUP_ID, "-p", "tcp",
                    "--dport", server["address"].rpartition(":")[2], "-j", "DROP")
    reader = ChildCall(lambda: len((cluster.mounts[1] / "file").read_bytes()))
    time.sleep(0.5)
    writer = ChildCall(measure_write_delays, cluster.mounts[0] / "file")
    if os.environ.get("KILL_READER"):
        reader.wait_for_outcome(15)
    write_count, delays = writer.wait_for_outcome(DURATION_SECONDS + 40)
    run_command("iptables", "-F", "OUTPUT")
    return Result(max(delays, default=0) <= MAX_WRITE_SECONDS, f"delays<={MAX_WRITE_SECONDS}", f"{write_count=} {delays=}")


enter_network_namespace()
run_reproduction(check_behavior, "--shards", "1", "--peers", "off")
