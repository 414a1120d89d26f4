#!/usr/bin/env python3
"""`capfs check` finds no violation during repeated takeovers of both mounts. It counts none as a fault, so no write may be lost."""
from harness import run_reproduction
from support_restart import DEV_OPTIONS, take_over_daemon
from support_restart_check import DURATION_SECONDS, check_replacements

run_reproduction(lambda cluster: check_replacements(cluster, take_over_daemon, may_lose_writes=False), *DEV_OPTIONS,
                 timeout_seconds=180 + DURATION_SECONDS)
