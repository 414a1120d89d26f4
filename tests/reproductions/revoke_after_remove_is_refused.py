#!/usr/bin/env python3
"""The commands of "Drain and remove servers" succeed when a script runs them in sequence.

Correct: after `server remove NAME` has returned, `certificate revoke NAME` exits with 0.
WITHOUT_TRIGGER=1 sleeps for 2 s between the two commands.
"""
import time

from harness import Result, describe_exit, run_reproduction
from support_operations import HAS_TRIGGER, run_administrator_command

NAMES = ("data-0", "data-1", "data-2")


def check_behavior(cluster):
    run_administrator_command(cluster, "server", "drain", *NAMES, "--wait")
    outcomes = {}
    for name in NAMES:
        run_administrator_command(cluster, "server", "remove", name)
        if not HAS_TRIGGER:
            time.sleep(2)
        outcomes[name] = describe_exit(run_administrator_command(cluster, "certificate", "revoke", name, check=False))
    return Result(set(outcomes.values()) == {"ok"}, "every revocation succeeds", outcomes)


run_reproduction(check_behavior, "--mounts", "0", "--data-servers", "6")
