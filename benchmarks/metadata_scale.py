#!/usr/bin/env python3
"""Measures the CPU cost of cold opens and of idle clients, with five replicas of each shard.

Usage: metadata_scale.py CAPFS [SHARDS,CLIENTS,RATE ...]
The last line of the output has the figures as JSON.
"""
import json
import os
import re
import subprocess
import sys
import time
from pathlib import Path

from dev_cluster import FIGURES, Cluster, record_figures

DEFAULT_CASES = ("1,20,2000", "16,20,2000", "54,20,2000", "16,100,1")
REPORT_KEYS = ("p99_ms", "max_ready_s", "error_count", "wrong_count", "lease_lapse_count")
WORKER_COUNT = 2
START_TIMEOUT_SECONDS = 120
WARM_UP_SECONDS = 4
SAMPLE_SECONDS = 10


def read_cpu_seconds(process_id: int) -> float:
    fields = Path(f"/proc/{process_id}/stat").read_text().rpartition(")")[2].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


def read_counters(cluster: Cluster, worker_ids: list[int]) -> dict[str, float]:
    """Returns the counters, each under the name of its rate."""
    return {"metadata_cores": cluster.sum_metric("metadata", "process_cpu_seconds_total"),
            "client_cores": sum(map(read_cpu_seconds, worker_ids)),
            "log_writes_per_second": cluster.sum_metric("metadata", "capfs_replica_log_writes_total"),
            "unlogged_lookups_per_second": cluster.sum_metric("metadata", "capfs_shard_unlogged_lookups_total")}


def sample_rates(cluster: Cluster, worker_ids: list[int]) -> dict[str, float]:
    start_time, first_counters = time.monotonic(), read_counters(cluster, worker_ids)
    time.sleep(SAMPLE_SECONDS)
    seconds = time.monotonic() - start_time
    return {name: (value - first_counters[name]) / seconds for name, value in read_counters(cluster, worker_ids).items()}


def measure_load(cluster: Cluster, client_count: int, rate: int) -> dict[str, float]:
    """Runs `capfs bench opens`, and samples the counters during its load."""
    host = next(iter(cluster.addresses.values())).rpartition(":")[0]
    coordinator_address, log_path = f"{host}:7200", cluster.directory / "load.log"
    commands = [["opens", f"--listen={coordinator_address}", f"--clients={client_count}", f"--rate={rate}",
                 f"--duration={WARM_UP_SECONDS + SAMPLE_SECONDS + 2}s", "--directories=64", "--files=10000",
                 "--keep-files", "--json"]]
    commands += [["worker", f"--coordinator={coordinator_address}", f"--clients={client_count // WORKER_COUNT}",
                  "--peers=off", "--max-prefetched-entries=0", f"--cache-directory={cluster.directory}/cache-{index}"]
                 for index in range(WORKER_COUNT)]
    with log_path.open("w") as log:
        processes = [subprocess.Popen([cluster.binary, "bench", *arguments, cluster.cluster_option], stdout=log, stderr=log)
                     for arguments in commands]
    try:
        deadline = time.monotonic() + START_TIMEOUT_SECONDS
        while "Running the load" not in log_path.read_text():
            if processes[0].poll() is not None or time.monotonic() > deadline:
                raise RuntimeError(f"the load did not start within {START_TIMEOUT_SECONDS} s")
            time.sleep(0.1)
        time.sleep(WARM_UP_SECONDS)
        figures = sample_rates(cluster, [process.pid for process in processes[1:]])
        figures["metadata_mb"] = cluster.sum_metric("metadata-0", "process_resident_memory_bytes") / 1e6
        processes[0].wait(60)
        report = json.loads(re.findall(r"^{.*", log_path.read_text(), re.M)[0])
        return figures | {key: report[key] for key in REPORT_KEYS}
    except Exception:
        print(log_path.read_text()[-1000:], file=sys.stderr)
        raise
    finally:
        for process in processes:
            process.kill()
            process.wait()


def main(binary: str, *cases: str) -> None:
    for case in cases or DEFAULT_CASES:
        shard_count, client_count, rate = map(int, case.split(","))
        with Cluster(binary, "--mounts=0", "--metadata-servers=5", f"--shards={shard_count}") as cluster:
            figures = measure_load(cluster, client_count, rate)
        label = f"shards={shard_count},clients={client_count},rate={rate}"
        record_figures(**{label: {key: round(value, 2) for key, value in figures.items()}})
    print(json.dumps(FIGURES))


if __name__ == "__main__":
    if len(sys.argv) < 2:
        sys.exit(__doc__)
    main(*sys.argv[1:])
