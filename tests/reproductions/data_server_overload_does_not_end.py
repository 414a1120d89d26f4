#!/usr/bin/env python3
"""KB611: a burst that overloads the data servers may delay calls, but the cluster must work again soon after it.

All data servers share one core, and 1,200 clients open files for 20 s. Each client has at most 8 operations running, so about
10,000 remain at the end. Correct: the benchmark ends within 60 s more, no running server is marked down, and no lease lapses.
Without the trigger, the rate is one that the core can carry.
"""
# Serial: it uses about 12 cores.
import os
import time

from harness import Result, require_core_count, run_reproduction
from support_farm import Farm, get_longest_call_seconds

DATA_SERVER_COUNT = 12
LOAD_SECONDS, DRAIN_SECONDS = 20, 60
RATE = 300 if os.environ.get("WITHOUT_TRIGGER") else int(os.environ.get("RATE", 30000))


def check_behavior(cluster):
    farm = Farm(cluster, [f"data-{index}" for index in range(DATA_SERVER_COUNT)], core_count=1)
    farm.start_load(RATE, LOAD_SECONDS)
    start_time = time.monotonic()
    report = farm.wait_for_report(LOAD_SECONDS + DRAIN_SECONDS)
    server_log = farm.read_metadata_log()
    print(f"seconds={time.monotonic() - start_time:.0f} root_leader_count={server_log.count('shard 0: leading')}",
          f"longest_call_seconds={get_longest_call_seconds(report)}",
          {key: report.get(key) for key in ("cold_opens_per_second", "p99_ms", "wrong_count", "error_count")})
    expected = {"has_finished": True, "marked_down_count": 0, "lease_lapse_count": 0}
    actual = {"has_finished": bool(report), "marked_down_count": server_log.count("is_up=false"), "lease_lapse_count": report.get("lease_lapse_count")}
    return Result(expected == actual, expected, actual)


require_core_count(12)
run_reproduction(check_behavior, "--shards", "4", "--metadata-servers", "5", "--data-servers", str(DATA_SERVER_COUNT), timeout_seconds=330)
