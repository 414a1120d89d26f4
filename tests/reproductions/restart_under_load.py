#!/usr/bin/env python3
"""With --restart-clients, crashes of a busy daemon repeat no change and deliver no wrong byte.

Mount 0 crashes repeatedly while it reads artifacts that mount 1 publishes, reads a mapping, follows a log with
sendfile, appends records and creates directories. Correct: no read is wrong or old, no mapping gets SIGBUS, no record is
duplicated or missing after its fsync, and no mkdir of a new name gets EEXIST.
"""
from harness import run_reproduction
from support_restart import DEV_OPTIONS, crash_daemon
from support_restart_load import REPLACEMENT_COUNT, check_replacements

run_reproduction(lambda cluster: check_replacements(cluster, crash_daemon, may_fail_calls=True), *DEV_OPTIONS,
                 timeout_seconds=180 + 5 * REPLACEMENT_COUNT)
