#!/usr/bin/env python3
"""A reader's fetches take 1.5 s, while another mount keeps overwriting the file.

Correct: one read returns within 20 s. With WITHOUT_TRIGGER=1, the writer overwrites another file.
"""
import os
from pathlib import Path

from harness import TIMED_OUT, ChildCall, Cluster, Result, run_command, run_reproduction, write_synced
from support_data import HAS_TRIGGER, wait_until_healthy

FILE_SIZE = 128 * 1024
TIMEOUT_SECONDS = 20


def overwrite_repeatedly(path: Path) -> None:
    descriptor = os.open(path, os.O_WRONLY | os.O_CREAT)
    while True:
        os.pwrite(descriptor, os.urandom(FILE_SIZE), 0)


def check_behavior(cluster: Cluster) -> Result:
    library_path = cluster.base_directory / "slow_disk.so"
    trigger_path = cluster.base_directory / "slow"
    run_command("gcc", "-O1", "-shared", "-fPIC", "-o", library_path, Path(__file__).with_name("support_slow_chunk_read.c"))
    cluster.stop_process("data-0")
    cluster.start_process("data-0", os.environ | {"LD_PRELOAD": str(library_path), "MOCK_SLOW_DISK_FILE": str(trigger_path)})
    wait_until_healthy(cluster)
    write_synced(cluster.mounts[0] / "file", os.urandom(FILE_SIZE))
    trigger_path.touch()
    ChildCall(overwrite_repeatedly, cluster.mounts[0] / ("file" if HAS_TRIGGER else "other-file"))
    read = ChildCall(lambda: len(os.read(os.open(cluster.mounts[1] / "file", os.O_RDONLY), FILE_SIZE)))
    outcome = read.wait_for_outcome(TIMEOUT_SECONDS)
    trigger_path.unlink()
    return Result(outcome != TIMED_OUT, f"a result within {TIMEOUT_SECONDS} s", outcome)


run_reproduction(check_behavior, "--shards", "1", "--data-servers", "1", "--data-replicas", "1", "--peers", "off")
