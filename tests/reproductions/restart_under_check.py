#!/usr/bin/env python3
"""With --restart-clients, `capfs check` finds no violation while the daemons of both mounts keep crashing.

A worker may get SIGKILL (KB24), and then starts again.
"""
from harness import run_reproduction
from support_restart import DEV_OPTIONS, crash_daemon
from support_restart_check import DURATION_SECONDS, check_replacements

run_reproduction(lambda cluster: check_replacements(cluster, crash_daemon, may_lose_writes=True), *DEV_OPTIONS,
                 timeout_seconds=180 + DURATION_SECONDS)
