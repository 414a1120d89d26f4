#!/usr/bin/env python3
"""KB560: `capfs recover` turns a sequentially written file into a prefix that has its synced bytes.

The data servers are paused, so the flush that a reader starts commits only the short last segment, which is inline.
The writer's daemon is then killed. With WITHOUT_TRIGGER=1, no reader starts a flush.
"""
import os
import signal
import subprocess

from harness import CAPFS, Result, get_outcome, require_condition, run_command, run_reproduction, wait_until
from support_operations import HAS_TRIGGER, list_process_names, query_json

SYNCED_SIZE = 1 << 20


def check_behavior(cluster):
    writer_path, reader_path = (mount / "log" for mount in cluster.mounts)
    content = os.urandom(2 * SYNCED_SIZE + 100).replace(b"\0", b"\1")
    descriptor = os.open(writer_path, os.O_WRONLY | os.O_CREAT)
    os.write(descriptor, content[:SYNCED_SIZE])
    os.fsync(descriptor)
    for name in list_process_names(cluster, "data"):
        cluster.send_signal(name, signal.SIGSTOP)
    os.write(descriptor, content[SYNCED_SIZE:])
    reader = subprocess.Popen(["head", "-c1", reader_path if HAS_TRIGGER else "/dev/null"], stdout=subprocess.DEVNULL)
    if HAS_TRIGGER:
        require_condition(wait_until(lambda: query_json(cluster, "inspect", "/log")["size_bytes"] == len(content)),
                          "the last segment was not committed")
    cluster.send_signal("client-0", signal.SIGKILL)
    for name in list_process_names(cluster, "data"):
        cluster.send_signal(name, signal.SIGCONT)
    reader.wait()
    get_outcome(os.close, descriptor)
    print(run_command(CAPFS, "recover", reader_path, check=False).stdout)
    recovered = get_outcome(reader_path.read_bytes)
    description = recovered if isinstance(recovered, str) else f"size={len(recovered)}, zero_count={recovered.count(0)}"
    return Result(recovered == content[:SYNCED_SIZE], f"size={SYNCED_SIZE}, zero_count=0", description)


run_reproduction(check_behavior, "--shards", "1", "--lease", "3s")
