#!/usr/bin/env python3
# Variant: CASE=outage
# Variant: JOB=write
"""A subtree worker's jobs wait for two other shards, while another mount changes a file that it caches (D11, F6).

One link fails, between two of three metadata servers. With CASE=outage, two other shards are paused instead.
Each job locks its own file, or with JOB=write writes to it. The worker reaches the leader
of all its files throughout.
Correct: it keeps its session, so the buffered writes to an unrelated output survive.
With WITHOUT_TRIGGER=1, the same jobs and fault run with an unrestricted certificate.
"""
import fcntl
import os
import signal
import time

from harness import ChildCall, Result, get_outcome, require_condition, run_reproduction, wait_until, write_synced
from support_certificates import start_restricted_mount
from support_operations import HAS_TRIGGER, make_directory_on_shard, query_json
from support_partition import Network, enter_network_namespace

LEASE_SECONDS = int(os.environ.get("LEASE_SECONDS", "4"))
JOB_COUNT = int(os.environ.get("JOB_COUNT", "64"))
IS_OUTAGE = os.environ.get("CASE") == "outage"
SHARD_COUNT, ANCESTOR_SHARD_IDS = (3, (1, 2)) if IS_OUTAGE else (5, (1, 4))


def has_preferred_leaders(cluster):
    time.sleep(0.3)
    leaders = [next((replica["name"] for replica in shard["replicas"] if replica["state"] == "leader"), None)
               for shard in query_json(cluster, "status")["shards"]]
    return leaders == [f"metadata-{shard_id % 3}" for shard_id in range(SHARD_COUNT)]


def run_job(descriptor):
    return os.write(descriptor, b"x") if os.environ.get("JOB") == "write" else fcntl.flock(descriptor, fcntl.LOCK_EX)


def check_behavior(cluster):
    network = None if IS_OUTAGE else Network(cluster)
    require_condition(wait_until(lambda: has_preferred_leaders(cluster), 30), "a shard does not have its preferred leader")
    team = make_directory_on_shard(cluster.mounts[0], "team", 0)
    directories = [make_directory_on_shard(make_directory_on_shard(team, f"parent-{shard_id}", shard_id), "logs", 0)
                   for shard_id in ANCESTOR_SHARD_IDS]
    log_paths = [directories[index % 2] / f"log-{index}" for index in range(JOB_COUNT)]
    options = (["--subtree", f"/{team.name}"], []) if HAS_TRIGGER else ([], ["--subdirectory", f"/{team.name}"])
    worker = start_restricted_mount(cluster, "worker-1", *options)
    log_descriptors = [os.open(worker / path.relative_to(team), os.O_CREAT | os.O_WRONLY) for path in log_paths]
    # These reads revoke the worker's write capabilities, so that each later write needs a request.
    for path in log_paths:
        path.read_bytes()
    write_synced(team / "shared", b"content")
    (worker / "shared").read_bytes()
    output_descriptor = os.open(worker / "output", os.O_CREAT | os.O_WRONLY)

    def send_outage_signal(signal_number):
        for name in ("metadata-1", "metadata-2"):
            cluster.send_signal(name, signal_number)

    send_outage_signal(signal.SIGSTOP) if IS_OUTAGE else network.separate_servers("metadata-0", "metadata-1")
    time.sleep(1.2)
    jobs = [time.sleep(0.005) or ChildCall(run_job, descriptor) for descriptor in log_descriptors]
    time.sleep(1)
    start_time = time.monotonic()
    change = ChildCall(write_synced, team / "shared", b"changed")
    while True:
        get_outcome(os.write, output_descriptor, b"buffered record\n")
        if change.receiver.poll(0.5) or time.monotonic() > start_time + 3 * LEASE_SECONDS:
            break
    change_seconds = time.monotonic() - start_time
    send_outage_signal(signal.SIGCONT) if IS_OUTAGE else network.end_partitions()
    for job in jobs:
        job.wait_for_outcome(20)
    outcome = get_outcome(os.fsync, output_descriptor) or "ok"
    return Result(outcome == "ok", "fsync=ok", f"fsync={outcome}, change_seconds={change_seconds:.1f}, "
                  f"another mount reads {get_outcome((team / 'output').read_bytes)!r:.20}")


enter_network_namespace()
run_reproduction(check_behavior, "--shards", str(SHARD_COUNT), "--metadata-replicas", "1" if IS_OUTAGE else "3",
                 "--data-servers", "1", "--data-replicas", "1", "--mounts", "1", "--lease", f"{LEASE_SECONDS}s")
