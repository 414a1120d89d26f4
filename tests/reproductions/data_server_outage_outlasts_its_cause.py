#!/usr/bin/env python3
"""KB612: after all data servers have lost power for 8 s under many clients, the cluster must work again soon.

The data servers share two cores, and 1,200 clients open files at a rate that they can carry. Correct: no call takes over 30 s plus the time
of the restart, and no server is marked down after its return. Without the trigger, the servers keep running.
"""
# Serial: it uses about 8 cores.
import os
import re
import time

from harness import Result, require_core_count, run_reproduction
from support_farm import Farm, get_longest_call_seconds

DATA_SERVER_COUNT = 12
RATE, WARM_UP_SECONDS, LOAD_SECONDS, MAX_CALL_SECONDS = 2000, 10, 35, 30


def check_behavior(cluster):
    farm = Farm(cluster, [f"data-{index}" for index in range(DATA_SERVER_COUNT)], core_count=2)
    initial_boot_ids = set(re.findall(r"boot_id=(\w+)", farm.read_metadata_log()))
    farm.start_load(RATE, LOAD_SECONDS)
    time.sleep(WARM_UP_SECONDS)
    restart_seconds = 0 if os.environ.get("WITHOUT_TRIGGER") else farm.cut_power()
    report = farm.wait_for_report(LOAD_SECONDS + MAX_CALL_SECONDS)
    server_log = farm.read_metadata_log()
    longest_call_seconds = get_longest_call_seconds(report)
    print(f"restart_seconds={restart_seconds:.1f} longest_call_seconds={longest_call_seconds} root_leader_count={server_log.count('shard 0: leading')}")
    down_boot_ids = re.findall(r"is_up=false \S+ boot_id=(\w+)", server_log)
    expected = {"has_only_short_calls": True, "marked_down_after_return_count": 0, "wrong_count": 0, "error_count": 0}
    actual = {"has_only_short_calls": bool(report) and longest_call_seconds <= MAX_CALL_SECONDS + restart_seconds,
              "marked_down_after_return_count": sum(boot_id not in initial_boot_ids for boot_id in down_boot_ids),
              "wrong_count": report.get("wrong_count"), "error_count": report.get("error_count")}
    return Result(expected == actual, expected, actual)


require_core_count(12)
run_reproduction(check_behavior, "--shards", "4", "--metadata-servers", "5", "--data-servers", str(DATA_SERVER_COUNT), timeout_seconds=330)
