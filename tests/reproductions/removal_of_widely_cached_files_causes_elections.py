#!/usr/bin/env python3
"""KB766: the removal of many files that thousands of clients cache causes no election and no eviction.

3,000 clients open the 1,000 files of one shard, which is that shard's part of 16,000 files on 16. The benchmark then removes
the files while its clients still run. Correct: it finishes, the shard keeps its leader, and no session is evicted.
Without the trigger, the files stay.
"""
# Serial: it uses about 8 cores and 12 GB.
import os
import subprocess
import time

from harness import CAPFS, compare_values, require_condition, require_core_count, run_reproduction, wait_until
from support_farm import get_coordinator_address, read_metadata_log, start_workers

CLIENT_COUNT = int(os.environ.get("CLIENT_COUNT", 3000))
FILE_COUNT = int(os.environ.get("FILE_COUNT", 1000))
RATE, LOAD_SECONDS, REMOVAL_SECONDS = 5000, int(os.environ.get("LOAD_SECONDS", 130)), 180


def check_behavior(cluster):
    log_path = cluster.base_directory / "opens.log"
    coordinator = subprocess.Popen(
        [CAPFS, "bench", "opens", "--cluster", cluster.cluster_file, "--listen", get_coordinator_address(cluster),
         "--clients", str(CLIENT_COUNT), "--files", str(FILE_COUNT), "--directories", "32", "--rate", str(RATE),
         "--duration", f"{LOAD_SECONDS}s", *(["--keep-files"] if os.environ.get("WITHOUT_TRIGGER") else [])],
        stdout=log_path.open("w"), stderr=subprocess.STDOUT)
    start_workers(cluster, CLIENT_COUNT)
    require_condition(wait_until(lambda: "Running the load" in log_path.read_text(), 120), "the load did not start")
    end_time = time.monotonic() + LOAD_SECONDS
    initial_election_count = read_metadata_log(cluster).count(": leading")
    wait_until(lambda: coordinator.poll() is not None, LOAD_SECONDS + REMOVAL_SECONDS)
    print(log_path.read_text()[-1500:], f"seconds_after_load={time.monotonic() - end_time:.0f}")
    server_log = read_metadata_log(cluster)
    return compare_values({"exit_status": 0, "election_count": 0, "eviction_count": 0},
                          {"exit_status": coordinator.poll(), "election_count": server_log.count(": leading") - initial_election_count,
                           "eviction_count": server_log.count("evicting session")})


require_core_count(12)
run_reproduction(check_behavior, "--shards", "1", "--metadata-servers", "5", "--mounts", "1", timeout_seconds=540)
