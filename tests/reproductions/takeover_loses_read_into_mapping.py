#!/usr/bin/env python3
"""K20, J11, B7: a job reads a capfs file into a shared mapping of another one, while takeovers and crashes replace the daemon.

Correct: after read(), msync and fsync have succeeded, the other mount reads the source's bytes from the output.
WITHOUT_TRIGGER=1 replaces no daemon.
"""
import collections
import io
import itertools
import mmap
import os
import time
from pathlib import Path

from harness import ChildCall, Cluster, Result, get_outcome, require_condition, run_reproduction
from support_blocked_read import FILE_SIZE, PAGE_SIZE, write_uncacheable_file
from support_operations import HAS_TRIGGER
from support_restart import crash_daemon, take_over_daemon

JOB_COUNT, TAKEOVER_COUNT, CRASH_COUNT = 2, 15, 5


def copy_through_mapping(cluster: Cluster, name: str) -> str:
    local, remote = cluster.mounts
    content = write_uncacheable_file(remote / f"{name}.source")
    with open(local / name, "w+b", buffering=0) as output, io.FileIO(local / f"{name}.source") as source:
        output.truncate(FILE_SIZE)
        with mmap.mmap(output.fileno(), FILE_SIZE) as mapping:
            if source.readinto(mapping) != FILE_SIZE:
                return "short read"
            mapping.flush()
        os.fsync(output.fileno())
    copy = (remote / name).read_bytes()
    for path in remote / name, remote / f"{name}.source":
        path.unlink()
    wrong_pages = [copy[offset:offset + PAGE_SIZE] for offset in range(0, FILE_SIZE, PAGE_SIZE)
                   if copy[offset:offset + PAGE_SIZE] != content[offset:offset + PAGE_SIZE]]
    if wrong_pages:
        print(f"name={name} wrong_page_count={len(wrong_pages)} zero_page_count={wrong_pages.count(bytes(PAGE_SIZE))}")
    return "wrong" if wrong_pages else "intact"


def run_copies(cluster: Cluster, job_index: int, stop_file: Path) -> collections.Counter:
    indexes = itertools.takewhile(lambda _: not stop_file.exists(), itertools.count())
    return collections.Counter(get_outcome(copy_through_mapping, cluster, f"{job_index}-{index}") for index in indexes)


def check_behavior(cluster: Cluster) -> Result:
    stop_file = cluster.base_directory / "stop"
    calls = [ChildCall(run_copies, cluster, job_index, stop_file) for job_index in range(JOB_COUNT)]
    for replace_daemon in [take_over_daemon] * TAKEOVER_COUNT + [crash_daemon] * CRASH_COUNT:
        time.sleep(1.1)
        replace_daemon(cluster) if HAS_TRIGGER else time.sleep(0.5)
    stop_file.touch()
    outcomes = [call.wait_for_outcome(60) for call in calls]
    require_condition(all(isinstance(outcome, collections.Counter) for outcome in outcomes), f"outcomes={outcomes}")
    counts = sum(outcomes, collections.Counter())
    require_condition(counts["intact"] > 0, f"no copy has succeeded: counts={counts}")
    return Result(counts["wrong"] == 0, "no wrong copy", dict(counts))


run_reproduction(check_behavior, "--restart-clients", "--shards", "1", "--garbage-retention", "1s")
