#!/usr/bin/env python3
"""The last copy of a chunk is copied to spare servers, also if its disk is readable but fails every write.

The disk of data-0 starts to fail its syncs with EIO while a job writes. data-1 and data-2 are lost afterwards, and the
operator adds three servers. Correct: the data is fully replicated again within 60 s, and the file survives the loss
of data-0.
WITHOUT_TRIGGER=1 leaves the disk of data-0 intact.
"""
import os
import re
import signal
import time
from pathlib import Path

from harness import ChildCall, Cluster, Result, compare_values, describe_content, run_command, run_reproduction, wait_until, write_synced
from support_data import HAS_TRIGGER, MIB, describe_servers, get_status, run_capfs, wait_until_healthy

TIMEOUT_SECONDS = 60
CONTENT = os.urandom(32 * MIB)


def check_behavior(cluster: Cluster) -> Result:
    library, trigger_file = cluster.base_directory / "failing_writes.so", cluster.base_directory / "trigger"
    run_command("gcc", "-shared", "-fPIC", "-o", library, Path(__file__).with_name("support_failing_writes.c"))
    cluster.stop_process("data-0")
    cluster.start_process("data-0", os.environ | {"LD_PRELOAD": str(library), "MOCK_FAILING_WRITES_FILE": str(trigger_file)})
    wait_until_healthy(cluster)
    write_synced(cluster.mounts[0] / "image", CONTENT)
    if HAS_TRIGGER:
        trigger_file.touch()
    write_synced(cluster.mounts[0] / "temporary", os.urandom(16 * MIB))
    os.unlink(cluster.mounts[0] / "temporary")
    time.sleep(8)
    for name in ("data-1", "data-2"):
        cluster.stop_process(name, signal.SIGKILL)
    host = re.search(r"address = .([\d.]+):", cluster.cluster_file.read_text())[1]
    for index in (3, 4, 5):
        run_capfs(cluster, "server", "add", f"data-{index}", "--role", "data", "--address", f"{host}:{9120 + index}",
                  "--failure-domain", f"data-{index}")
        cluster.start_process(f"data-{index}")
    if not wait_until(lambda: time.sleep(1) or get_status(cluster)["data"]["is_fully_replicated"], TIMEOUT_SECONDS):
        return Result(False, f"full replication within {TIMEOUT_SECONDS} s", describe_servers(cluster))
    cluster.stop_process("data-0", signal.SIGKILL)
    return compare_values("intact", ChildCall(describe_content, cluster.mounts[1] / "image", CONTENT).wait_for_outcome(20))


run_reproduction(check_behavior, "--shards", "1", "--peers", "off")
