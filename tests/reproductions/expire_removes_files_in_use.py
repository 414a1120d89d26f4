#!/usr/bin/env python3
"""`capfs expire --unused-for 7d` keeps the files that were read minutes ago (H23, H27, M19).

Under load or after a leader change, a use "can appear up to an hour too old", which is far below 7 days. The files are
created 30 days in the past, by processes with a shifted wall clock; all later processes have the real clock.
TRIGGER=failover (default): a job reads 20,000 files, and 2 s later the shard's leader gets SIGTERM, as in a rolling
restart. TRIGGER=load: there is no fault. A job reads 1,000 files while other jobs open 900,000 other files of the
shard. Correct: `expire` removes only the one file that was not read. WITHOUT_TRIGGER=1 omits the restart or the load.
"""
# Slow: restarts the metadata servers twice, and the variant opens 900,000 files
# Variant: TRIGGER=load
import os
import time

from harness import (CAPFS, ChildCall, compare_values, require_condition, require_core_count, run_command,
                     run_reproduction, wait_until)
from support_expiry import use_past_clock
from support_metadata import get_status

HAS_LOAD_TRIGGER = os.environ.get("TRIGGER") == "load"
FILE_COUNT, JOB_COUNT = 1000 if HAS_LOAD_TRIGGER else 20_000, 4
LOAD_FILE_COUNT, LOAD_JOB_COUNT = 900_000, 8


def run_jobs(function, root):
    jobs = [ChildCall(function, root / str(index)) for index in range(JOB_COUNT)]
    outcomes = [job.wait_for_outcome(200) for job in jobs]
    require_condition(outcomes == [None] * JOB_COUNT, f"outcomes={outcomes}")


def create_files(directory):
    directory.mkdir(parents=True, exist_ok=True)
    for index in range(FILE_COUNT // JOB_COUNT):
        (directory / str(index)).write_text("content")


def read_files(directory):
    for index in range(FILE_COUNT // JOB_COUNT):
        assert (directory / str(index)).read_text() == "content"


def create_old_files(cluster):
    with use_past_clock(cluster):
        run_jobs(create_files, cluster.mounts[0] / "cache")
        (cluster.mounts[0] / "cache/0/unused").write_text("content")
    age_days = (time.time() - (cluster.mounts[1] / "cache/0/0").stat().st_ctime) / 86400
    require_condition(age_days > 29, f"age_days={age_days:.1f}")


def open_files(directories):
    for directory in directories:
        for parent, _, names in os.walk(directory):
            for name in names:
                os.close(os.open(f"{parent}/{name}", os.O_RDONLY))


def start_opens(directories):
    return [ChildCall(open_files, directories[index::LOAD_JOB_COUNT]) for index in range(LOAD_JOB_COUNT)]


def start_load(cluster):
    """Returns the jobs that open the second half of the other files, once the first half has been opened."""
    run_command(CAPFS, "bench", "opens", "--cluster", cluster.cluster_file, "--files", str(LOAD_FILE_COUNT),
                "--max-file-size", "1KiB", "--keep-files", "--rate", "1", "--duration", "1s")
    names = [path.relative_to(cluster.mounts[0]) for path in cluster.mounts[0].glob("*/*")
             if path.parent.name != "cache"]
    directories = [cluster.mounts[index % 2] / name for index, name in enumerate(names)]
    start_time = time.monotonic()
    for job in start_opens(directories[:len(directories) // 2]):
        job.wait_for_outcome(300)
    print(f"directory_count={len(names)} opens_per_second={LOAD_FILE_COUNT / 2 / (time.monotonic() - start_time):.0f}")
    return start_opens(directories[len(directories) // 2:])


def check_behavior(cluster):
    has_trigger = not os.environ.get("WITHOUT_TRIGGER")
    create_old_files(cluster)
    load = start_load(cluster) if has_trigger and HAS_LOAD_TRIGGER else None
    term = get_status(cluster)["shards"][0]["replicas"][0]["term"]
    read_time = time.monotonic()
    run_jobs(read_files, cluster.mounts[1] / "cache")
    print(f"read file_count={FILE_COUNT} in {time.monotonic() - read_time:.1f} s")
    time.sleep(2)
    if load:
        for job in load:
            job.wait_for_outcome(300)
    elif has_trigger:
        leader = get_status(cluster)["shards"][0]["leader"]
        cluster.stop_process(leader)
        cluster.start_process(leader)
        require_condition(wait_until(cluster.is_healthy, 60), "not healthy after the restart")
    time.sleep(15)
    print(f"leader_change_count={get_status(cluster)['shards'][0]['replicas'][0]['term'] - term} "
          f"seconds_since_read={time.monotonic() - read_time:.0f}")
    run_command(CAPFS, "expire", "/cache", "--cluster", cluster.cluster_file, "--unused-for", "7d", "--no-trash")
    remaining_count = sum(len(os.listdir(path)) for path in (cluster.mounts[1] / "cache").iterdir())
    return compare_values(f"remaining_count={FILE_COUNT}", f"remaining_count={remaining_count}")


if HAS_LOAD_TRIGGER:
    require_core_count(16)
run_reproduction(check_behavior, "--shards", "1", timeout_seconds=900)
