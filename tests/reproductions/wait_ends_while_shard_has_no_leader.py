#!/usr/bin/env python3
"""`--wait` prints the progress until nothing remains.

Shard 1 has no leader, because two of its three servers are down, so it cannot gain a replica. The operator runs
`set-shards --replicas 4 --wait`. Correct: the command fails or keeps waiting, or every shard has four members.
WITHOUT_TRIGGER=1 stops no server.
"""
import signal
import subprocess

from harness import Result, require_condition, run_reproduction, wait_until
from support_operations import HAS_TRIGGER, query_json, run_administrator_command, stop_processes

EXPECTED = "a failure, a continued wait, or 4 members of each shard"
MEMBER_STATES = ("leader", "follower", "catching-up")


def check_behavior(cluster):
    root_names, other_names = ({replica["name"] for replica in shard["replicas"]}
                               for shard in query_json(cluster, "status")["shards"])
    require_condition(not root_names & other_names, f"the shards share the servers {root_names & other_names}")
    if HAS_TRIGGER:
        stop_processes(cluster, sorted(other_names)[:2], signal.SIGKILL)
        require_condition(wait_until(lambda: query_json(cluster, "status")["shards"][1]["leader"] is None),
                          "shard 1 still has a leader")
    try:
        result = run_administrator_command(cluster, "set-shards", "--replicas", "4", "--wait", check=False,
                                           timeout_seconds=20)
    except subprocess.TimeoutExpired:
        return Result(True, EXPECTED, "a continued wait")
    states = [replica["state"] for replica in query_json(cluster, "status")["shards"][1]["replicas"]]
    return Result(result.returncode != 0 or sum(state in MEMBER_STATES for state in states) == 4, EXPECTED,
                  f"exit {result.returncode}: {result.stdout.splitlines()[-1]} Shard 1 has {states}")


run_reproduction(check_behavior, "--mounts", "0", "--metadata-servers", "8", "--metadata-replicas", "3", "--shards", "2")
