#!/usr/bin/env python3
"""`certificate issue --subtree PATH` never issues an unrestricted certificate for an empty PATH.

A script passes `--subtree "$UNSET"`. Correct: the command fails, or the certificate is restricted.
WITHOUT_TRIGGER=1 passes /teams/a.
"""
from harness import Cluster, Result, describe_exit, run_reproduction
from support_operations import HAS_TRIGGER, query_json, run_administrator_command


def check_behavior(cluster: Cluster) -> Result:
    result = run_administrator_command(cluster, "certificate", "issue", "team-a", "--subtree",
                                       "" if HAS_TRIGGER else "/teams/a", check=False)
    restrictions = [row["restrictions"] for row in query_json(cluster, "certificate", "list") if row["name"] == "team-a"]
    return Result("unrestricted" not in restrictions, "a refusal or a restriction",
                  f"restrictions={restrictions}; {describe_exit(result)}")


run_reproduction(check_behavior, "--mounts", "1")
