#!/usr/bin/env python3
"""X4, D7: a daemon is paused past its lease while `capfs clone` waits for its flush, and the operator recovers the lost files.

Correct: the command fails, or the clone is complete. With CASE=rename, the command is `mv` of a directory with buffered files.
The data servers are paused for 2 s, only so that the flush is still running. WITHOUT_TRIGGER=1 omits `capfs recover`.
"""
# Variant: CASE=rename
import os
import signal
import subprocess
import time

from harness import (CAPFS, Cluster, Result, describe_content, require_condition, run_command, run_reproduction,
                     wait_until, write_synced)
from support_operations import HAS_TRIGGER, list_process_names, query_json

IS_RENAME = os.environ.get("CASE") == "rename"


def signal_data_servers(cluster, signal_number):
    for name in list_process_names(cluster, "data"):
        cluster.send_signal(name, signal_number)


def check_behavior(cluster: Cluster) -> Result:
    local, remote = cluster.mounts
    contents = {f"file-{index}": os.urandom(40_000) for index in range(4)}
    (local / "source").mkdir()
    for name, content in {} if IS_RENAME else contents.items():
        write_synced(local / "source" / name, content)
        (local / "source" / name).read_bytes()
    signal_data_servers(cluster, signal.SIGSTOP)
    for name, content in contents.items() if IS_RENAME else ():
        (local / "source" / name).write_bytes(content)
    command = subprocess.Popen([*(["mv"] if IS_RENAME else [CAPFS, "clone"]), local / "source", local / "published"])
    time.sleep(2)
    require_condition(command.poll() is None, "the command does not wait for the flush")
    cluster.send_signal("client-0", signal.SIGSTOP)
    signal_data_servers(cluster, signal.SIGCONT)
    require_condition(wait_until(lambda: "client-0" not in str(query_json(cluster, "client", "list"))), "client-0 was not evicted")
    if HAS_TRIGGER:
        print(run_command(CAPFS, "recover", "--recursive", remote).stdout, end="")
    cluster.send_signal("client-0", signal.SIGCONT)
    exit_status = command.wait(60)
    outcomes = {describe_content(remote / "published" / name, content) for name, content in contents.items()}
    return Result(outcomes == ({"ENOENT"} if exit_status else {"intact"}), "a failure and no tree, or intact files",
                  f"exit_status={exit_status} files={sorted(outcomes)}")


run_reproduction(check_behavior, "--shards", "1", "--lease", "4s")
