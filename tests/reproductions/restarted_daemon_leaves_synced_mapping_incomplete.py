#!/usr/bin/env python3
"""A daemon is killed while jobs have writable mappings, and is started again: once at once, and once after its eviction.

Correct: the files without an unsaved change are intact without `capfs recover`, and the others give EIO.
"""
import mmap
import os
import signal
from pathlib import Path

from harness import (Cluster, Result, compare_values, describe_content, require_condition, run_reproduction, wait_until,
                     write_synced)

CONTENT = b"x" * 8192
CLOSER_MESSAGE = "sessions of the dead mount daemon"
EXPECTED_STATES = {"unchanged": "intact", "synced": "intact", "dirty": "EIO", "written_back": "EIO", "written": "EIO"}


def map_file(path: Path) -> mmap.mmap:
    write_synced(path, CONTENT if path.name == "unchanged" else bytes(len(CONTENT)))
    descriptor = os.open(path, os.O_RDWR)
    mapping = mmap.mmap(descriptor, 0)
    require_condition(len(mapping[:]) == len(CONTENT), f"path={path} has another size")
    if path.name != "unchanged":
        mapping[:] = CONTENT
        mapping.flush()
    if path.name in ("dirty", "written_back"):
        mapping[0] = 0
    if path.name == "written_back":
        os.posix_fadvise(descriptor, 0, 0, os.POSIX_FADV_DONTNEED)
    if path.name == "written":
        os.pwrite(descriptor, b"y", 0)
    return mapping


def restart_writer(cluster: Cluster, should_evict: bool) -> dict[str, str]:
    writer, reader = (mount / str(should_evict) for mount in cluster.mounts)
    writer.mkdir()
    mappings = [map_file(writer / name) for name in EXPECTED_STATES]
    # Without the record, the watchdog cannot end the session, as when no server answers it.
    record_path = cluster.get_state_directory("client-0") / "sessions"
    hidden_path = record_path.rename(record_path.with_name("hidden"))
    cluster.stop_process("client-0", signal.SIGKILL)
    log_path = cluster.directory / "log" / "client-0.log"
    require_condition(wait_until(lambda: log_path.read_text().count(CLOSER_MESSAGE) > should_evict), "no closer has run")
    hidden_path.rename(record_path)
    if should_evict:
        require_condition(describe_content(reader / "dirty", CONTENT) == "EIO", "the dirty page was not reported as lost")
    cluster.start_process("client-0")
    wait_until(lambda: all(describe_content(reader / name, CONTENT) == "intact" for name in ("unchanged", "synced")), 30)
    del mappings
    return {name: describe_content(reader / name, CONTENT) for name in EXPECTED_STATES}


def check_behavior(cluster: Cluster) -> Result:
    return compare_values([EXPECTED_STATES] * 2, [restart_writer(cluster, should_evict) for should_evict in (False, True)])


run_reproduction(check_behavior, "--shards", "1", "--lease", "10s", "--write-back-delay", "1m")
