#!/usr/bin/env python3
"""Changes may overlap, and a minority's outage stops neither a backup, an eviction nor a repair.

One of three metadata servers is down when the operator runs `set-shards`. The new shard waits for that server, as
documented, and cannot have a file or a session.
Correct: `set-shards` is refused, or a backup and an eviction succeed and a restarted data server becomes `up`.
WITHOUT_TRIGGER=1 leaves out `set-shards`.
"""
import signal
import time

from harness import Result, describe_exit, run_reproduction, wait_until, write_synced
from support_operations import HAS_TRIGGER, query_json, run_administrator_command, stop_processes


def is_fully_replicated(cluster):
    return bool((query_json(cluster, "status")["data"] or {}).get("is_fully_replicated"))


def check_behavior(cluster):
    write_synced(cluster.mounts[0] / "file", b"x" * 100_000)
    stop_processes(cluster, ["metadata-2"], signal.SIGKILL)
    time.sleep(3)
    if HAS_TRIGGER and run_administrator_command(cluster, "set-shards", "--count", "4", check=False).returncode:
        return Result(True, "success, or a refusal", "set-shards was refused")
    time.sleep(1)
    commands = {"backup": ("backup", "create", cluster.base_directory / "backup"),
                "evict": ("client", "evict", "client-0")}
    actual = {name: describe_exit(run_administrator_command(cluster, *arguments, "--timeout", "10s", check=False))
              for name, arguments in commands.items()}
    stop_processes(cluster, ["data-0"])
    cluster.start_process("data-0")
    actual["replication"] = "ok" if wait_until(lambda: is_fully_replicated(cluster), 30) else "degraded after 30 s"
    return Result(set(actual.values()) == {"ok"}, "a backup, an eviction and full replication", actual)


run_reproduction(check_behavior, "--mounts", "1")
