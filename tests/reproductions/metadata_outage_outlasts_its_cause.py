#!/usr/bin/env python3
"""KB612: after all metadata servers have lost power for 8 s under many clients, each shard must have a leader again soon.

Five metadata servers with 8 shards share three cores, and 1,200 clients open files at a rate that they can carry. Correct: each shard has
a leader within 5 s of the last server's start, no call takes over 30 s plus the time of the restart, and no session is lost.
Without the trigger, the servers keep running.
"""
# Serial: it uses about 8 cores.
import os
import re
import time

from harness import Result, require_core_count, run_reproduction, wait_until
from support_farm import Farm, get_longest_call_seconds

SERVER_COUNT, SHARD_COUNT = 5, 8
RATE, WARM_UP_SECONDS, LOAD_SECONDS, MAX_ELECTION_SECONDS, MAX_CALL_SECONDS = 500, 10, 35, 5, 30


def check_behavior(cluster):
    farm = Farm(cluster, [f"metadata-{index}" for index in range(SERVER_COUNT)], core_count=int(os.environ.get("CORE_COUNT", 3)))

    def count_elections():
        shard_ids = re.findall(r"shard (\d+): leading", farm.read_metadata_log())
        return [shard_ids.count(str(shard_id)) for shard_id in range(SHARD_COUNT)]

    farm.start_load(RATE, LOAD_SECONDS)
    time.sleep(WARM_UP_SECONDS)
    initial_counts, election_seconds, restart_seconds = count_elections(), 0, 0
    if not os.environ.get("WITHOUT_TRIGGER"):
        restart_seconds = farm.cut_power()
        start_time = time.monotonic()
        wait_until(lambda: all(count > initial_count for count, initial_count in zip(count_elections(), initial_counts)), 60)
        election_seconds = time.monotonic() - start_time
    report = farm.wait_for_report(LOAD_SECONDS + MAX_CALL_SECONDS)
    longest_call_seconds = get_longest_call_seconds(report)
    print(f"election_seconds={election_seconds:.1f} election_count={sum(count_elections()) - sum(initial_counts)}",
          f"restart_seconds={restart_seconds:.1f} longest_call_seconds={longest_call_seconds}")
    expected = {"has_leaders_in_time": True, "has_only_short_calls": True, "lost_session_count": 0, "wrong_count": 0, "error_count": 0}
    actual = {"has_leaders_in_time": election_seconds <= MAX_ELECTION_SECONDS,
              "has_only_short_calls": bool(report) and longest_call_seconds <= MAX_CALL_SECONDS + restart_seconds,
              **{key: report.get(key) for key in ("lost_session_count", "wrong_count", "error_count")}}
    return Result(expected == actual, expected, actual)


require_core_count(12)
run_reproduction(check_behavior, "--shards", str(SHARD_COUNT), "--metadata-servers", str(SERVER_COUNT), timeout_seconds=330)
