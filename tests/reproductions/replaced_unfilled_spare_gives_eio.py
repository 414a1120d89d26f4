#!/usr/bin/env python3
# Variant: CASE=write
# Slow: it waits for the replacement delay
"""A read waits for a server that is down and has the last intact copy of a chunk, also if it was an unfilled spare (KB541).

Two of three members are down, and a spare acknowledges a file together with the third. The spare is killed before its
backfill ends, the third member's copy is damaged, and two more servers take the positions after the replacement delay.
The two original members then return.
Correct: the read waits, and returns the file once the spare runs. With WITHOUT_TRIGGER=1, they return before that delay.
With CASE=write, the script checks instead that the copyset accepts a write while two unfilled spares are down.
"""
import os
import signal
import time
from pathlib import Path

from harness import ChildCall, Result, describe_content, require_condition, run_command, run_reproduction, wait_until, write_synced
from support_data import HAS_TRIGGER, MIB, invert_byte, list_slots, wait_until_healthy
from support_operations import query_json
from support_replacement_delay import add_data_server


def describe_members(cluster, path):
    return [{server["name"]: server["state"] for server in copyset["servers"]}
            for copyset in query_json(cluster, "inspect", path)["copysets"]]


def check_behavior(cluster):
    library, delay_path = cluster.base_directory / "slow.so", cluster.base_directory / "slow-disk"
    source_path = Path(__file__).with_name("support_slow_chunk_read.c")
    run_command("gcc", "-O1", "-shared", "-fPIC", "-o", library, source_path)
    cluster.stop_process("data-2")
    cluster.start_process("data-2", os.environ | {"LD_PRELOAD": str(library), "MOCK_SLOW_DISK_FILE": str(delay_path)})
    wait_until_healthy(cluster)
    write_synced(cluster.mounts[0] / "old", os.urandom(400 * MIB))
    wait_until_healthy(cluster)
    old_keys = {slot.key for slot in list_slots(cluster, "data-2")}
    delay_path.touch()
    for name in ("data-0", "data-1"):
        cluster.stop_process(name, signal.SIGKILL)
    add_data_server(cluster, 3)
    content = os.urandom(MIB)
    require_condition(ChildCall(write_synced, cluster.mounts[0] / "new", content).wait_for_outcome(30) is None, "fsync has failed")
    print("after the write:", describe_members(cluster, "/new"))
    cluster.stop_process("data-3", signal.SIGKILL)
    kill_time = time.monotonic()
    print(f"the spare has {len(list_slots(cluster, 'data-3'))} of {len(old_keys) + 1} chunks")
    if os.environ.get("CASE") == "write":
        add_data_server(cluster, 4)
        require_condition(wait_until(lambda: "data-4" in describe_members(cluster, "/new")[0], 60), "data-4 is no spare")
        print("with the second spare:", describe_members(cluster, "/new"))
        if HAS_TRIGGER:
            cluster.stop_process("data-4", signal.SIGKILL)
        for index in (5, 6):
            add_data_server(cluster, index)
        start_time = time.monotonic()
        outcome = ChildCall(write_synced, cluster.mounts[0] / "last", content).wait_for_outcome(15)
        latency = time.monotonic() - start_time
        print("at the end:", describe_members(cluster, "/new"), "last file:", describe_members(cluster, "/last"))
        return Result(outcome is None and latency < 15, "fsync within 15 s", f"fsync={outcome or 'ok'} after {latency:.1f} s")
    for slot in list_slots(cluster, "data-2"):
        if slot.key not in old_keys:
            invert_byte(slot.segment_path, slot.record_offset + slot.chunk_size // 2)
    for index in (4, 5):
        add_data_server(cluster, index)
    if HAS_TRIGGER:
        wait_until(lambda: "data-3" not in describe_members(cluster, "/new")[0], 60)
    else:
        time.sleep(2)
    for name in ("data-0", "data-1"):
        cluster.start_process(name)
    delay_path.unlink()
    time.sleep(3)
    print(f"{time.monotonic() - kill_time:.0f} s after the kill:", describe_members(cluster, "/new"))
    reader = ChildCall(describe_content, cluster.mounts[1] / "new", content)
    first_outcome = reader.receiver.recv() if reader.receiver.poll(12) else "waits"
    cluster.start_process("data-3")
    is_healthy = wait_until(cluster.is_healthy, 60)
    last_outcome = ChildCall(describe_content, cluster.mounts[1] / "new", content).wait_for_outcome(30)
    return Result(first_outcome in ("waits", "intact") and last_outcome == "intact", "a wait, and then an intact file",
                  f"while the spare is down: {first_outcome}; after its start: {last_outcome}, is_healthy={is_healthy}")


run_reproduction(check_behavior, "--shards", "1", timeout_seconds=600)
