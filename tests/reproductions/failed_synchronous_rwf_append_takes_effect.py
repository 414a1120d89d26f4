#!/usr/bin/env python3
"""An O_SYNC write with RWF_APPEND that fails with ENOSPC has no effect, so that its repetition stores the record once.

One of three data servers is full for a few seconds. WITHOUT_TRIGGER=1 omits O_SYNC.
With DAEMON=no_bpf, the writer's daemon cannot load tracepoints.
"""
import os
import time

from harness import Cluster, Result, get_outcome, require_condition, run_reproduction
from support_data import HAS_TRIGGER
from support_system_call_filter import SYS_BPF, make_filter_prefix

RECORD = b"r" * 99_999 + b"\n"


def check_append(cluster: Cluster) -> Result:
    writer, reader = cluster.mounts
    if os.environ.get("DAEMON") == "no_bpf":
        writer = cluster.make_local_directory("writer")
        require_condition(cluster.start_mount("writer", writer, make_filter_prefix(SYS_BPF)), "the mount has failed")
    descriptor = os.open(writer / "log", os.O_WRONLY | os.O_CREAT | (os.O_SYNC if HAS_TRIGGER else 0))
    filler_path = cluster.fill_disk("data-1")
    time.sleep(2)
    outcomes = [get_outcome(os.pwritev, descriptor, [RECORD], 0, os.RWF_APPEND)]
    filler_path.unlink()
    while outcomes[-1] == "ENOSPC" and len(outcomes) < 20:
        time.sleep(2)
        outcomes.append(get_outcome(os.pwritev, descriptor, [RECORD], 0, os.RWF_APPEND))
    time.sleep(2)
    os.fsync(descriptor)
    record_count = (reader / "log").read_bytes().count(RECORD)
    return Result(record_count == 1, "record_count=1", f"record_count={record_count} write_outcomes={outcomes}")


run_reproduction(check_append, disk_sizes={"data-1": "128m"})
