#!/usr/bin/env python3
"""F22: writes succeed while three data servers in different failure domains have room. No fault is injected.

Of seven data servers, three that share no copyset have 500 MiB of space, one has 120 MiB, and three have 24 MiB. One job
writes and syncs 10 files of 20 MiB. Correct: no call fails. WITHOUT_TRIGGER=1 gives the largest disks to the members of
one copyset.
"""
import itertools
import os
import time

from harness import Cluster, Result, get_outcome, require_condition, run_command, run_reproduction, wait_until, write_synced
from support_data import HAS_TRIGGER, MIB, get_data_servers, get_status
from support_replacement_delay import list_copyset_members

DATA_NAMES = [f"data-{index}" for index in range(7)]
FILE_SIZE, FILE_COUNT = 20 * MIB, 10


def check_behavior(cluster: Cluster) -> Result:
    mount = cluster.mounts[0]
    with open(mount / "probe", "wb", buffering=0) as file:
        def has_found_all_copysets():
            for index in range(200):
                os.pwrite(file.fileno(), os.urandom(40_000), index * MIB)
                os.fsync(file.fileno())
            return len(list_copyset_members(cluster, "/probe")) == get_status(cluster)["data"]["copyset_count"]

        require_condition(wait_until(has_found_all_copysets, 120), "the probe has not reached each copyset within 120 s")
    copysets = list_copyset_members(cluster, "/probe")
    large_names = next(names for names in map(list, itertools.combinations(DATA_NAMES, 3)) if (names in copysets) != HAS_TRIGGER)
    medium_name = next(others.pop() for members in copysets if len(others := set(members) - set(large_names)) == 1)
    for name in sorted(set(DATA_NAMES) - set(large_names)):
        run_command("mount", "-o", f"remount,size={120 if name == medium_name else 24}m", cluster.get_state_directory(name))
    time.sleep(2)
    failures = []
    for index, content in enumerate([os.urandom(FILE_SIZE) for _ in range(FILE_COUNT)]):
        if outcome := get_outcome(write_synced, mount / f"file-{index}", content):
            free_mib = {name: server["available_bytes"] // MIB for name, server in get_data_servers(cluster).items()}
            failures.append(f"file-{index}: {outcome} with free_mib={free_mib}")
    print(f"{large_names=} copyset_count: {len(copysets)} before, {get_status(cluster)['data']['copyset_count']} after")
    return Result(not failures, "no failure", failures)


run_reproduction(check_behavior, "--shards", "1", "--mounts", "1", "--data-servers", "7", "--reserved-space", "4MiB",
                 disk_sizes=dict.fromkeys(DATA_NAMES, "500m"), timeout_seconds=400)
