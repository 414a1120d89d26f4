#!/usr/bin/env python3
"""Runs each test of build/ once. Other options select tests as in CTest. Exits 1 if a job fails."""
import argparse
import os
import shlex
import signal
import sys
import time
from concurrent.futures import FIRST_COMPLETED, Future, ThreadPoolExecutor, wait
from pathlib import Path
from threading import Event
from typing import Callable, NamedTuple

from ctest_jobs import list_test_jobs
from idle_cgroup import create_idle_cgroup
from job import Job, JobResult, Verdict, run_job, set_job_affinity
from report import format_summary
from scheduler import MAX_CLUSTER_COUNT, MIN_CORE_COUNT_FOR_OVERLAP, Scheduler

REPOSITORY_DIRECTORY = Path(__file__).resolve().parents[2]
LOG_DIRECTORY = REPOSITORY_DIRECTORY / "build" / "test-logs"


class SanitizerBuild(NamedTuple):
    directory_name: str
    sanitizers: str
    targets: list[str]
    ctest_options: list[str]


def list_sanitizer_builds(core_count: int) -> list[SanitizerBuild]:
    # Of the test programs with real mounts, the sanitizers run only `cli`, which starts every kind of daemon and moves
    # little data. SeedsReachTheRareEvents runs seeds until it has seen every rare event; other tests run seeds here.
    excluded_labels = "acceptance|check|formats|fuse|model|monitoring|packaging|reproductions|tools"
    excluded_names = "SeedsReachTheRareEvents"
    if core_count < MIN_CORE_COUNT_FOR_OVERLAP:
        # With ASan, the simulated loads and the seeds on several shards take 45 CPU-minutes. build/ still runs them.
        excluded_labels += "|load"
        excluded_names += r"|^Simulation\.(2Shards|4Shards|Sharded|Unbatched|Reconfiguration|Quotas|Subscriptions)"
    return [SanitizerBuild("build-address", "address,undefined", ["all"],
                           ["--label-exclude", f"^({excluded_labels})$", "--exclude-regex", excluded_names]),
            SanitizerBuild("build-thread", "thread", ["base_test", "rpc_test", "cli_test"],
                           ["--label-regex", "^(base|rpc|cli)$"])]


def make_parallel_job(name: str, command: list[str]) -> Job:
    return Job(name, command, REPOSITORY_DIRECTORY, is_parallel=True, priority=float("inf"))


def make_sanitizer_build_job(builds: list[SanitizerBuild]) -> Job:
    commands = [shlex.join(["build_targets", build.directory_name, build.sanitizers, *build.targets])
                for build in builds]
    return make_parallel_job("sanitizer builds", ["bash", "-c", " && ".join(["source scripts/common.sh", *commands])])


def run_jobs(jobs: list[Job], cores: list[int], list_dependent_jobs: Callable[[Job], list[Job]]) -> list[JobResult]:
    """Prints a line for each finished job, and the whole output of a failed one."""
    start_time = time.monotonic()
    scheduler = Scheduler(cores)
    scheduler.add_jobs(jobs)
    results: list[JobResult] = []
    futures: set[Future[JobResult]] = set()
    cancellation = Event()
    with ThreadPoolExecutor(len(cores) + MAX_CLUSTER_COUNT) as executor:
        try:
            while scheduler.has_pending_jobs() or futures:
                for job in scheduler.expand_parallel_jobs():
                    set_job_affinity(job, scheduler.all_cores)
                futures |= {executor.submit(run_job, job, job_cores, LOG_DIRECTORY, cancellation)
                            for job, job_cores in scheduler.start_jobs().items()}
                finished_futures, futures = wait(futures, return_when=FIRST_COMPLETED)
                for result in (future.result() for future in finished_futures):
                    results.append(result)
                    scheduler.finish_job(result.job)
                    print(f"[{time.monotonic() - start_time:4.0f} s] {result.verdict.value} in "
                          f"{result.duration_seconds:.1f} s: {result.job.name}", flush=True)
                    if result.verdict is Verdict.FAILED:
                        print(result.output, flush=True)
                    else:
                        scheduler.add_jobs(list_dependent_jobs(result.job))
        finally:
            cancellation.set()
    return results


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    parser.add_argument("--core-count", type=int, help="use at most this many cores")
    parser.add_argument("--sanitizers", action="store_true", help="also build and test with ASan, UBSan and TSan")
    parser.add_argument("--also-run", action="append", default=[], metavar="PROGRAM", help="a further parallel job")
    arguments, ctest_options = parser.parse_known_args()
    if arguments.core_count is not None and arguments.core_count < 1:
        parser.error(f"--core-count={arguments.core_count} is less than 1")
    # A shell starts background commands with SIGINT ignored, which the tests would inherit.
    for signal_number in (signal.SIGINT, signal.SIGTERM):
        signal.signal(signal_number, signal.default_int_handler)
    os.environ["UBSAN_OPTIONS"] = "print_stacktrace=1"
    # The watchdog forks capfs-closer, which starts threads. TSan cannot check that process, and would end it.
    os.environ["TSAN_OPTIONS"] = f"suppressions='{REPOSITORY_DIRECTORY}/.ci/thread-sanitizer.supp' die_after_fork=0"
    LOG_DIRECTORY.mkdir(exist_ok=True)

    cores = sorted(os.sched_getaffinity(0))[:arguments.core_count]
    # A parallel job starts enough processes for the cores that it gets later.
    os.environ["CAPFS_JOBS"] = str(len(cores))
    sanitizer_builds = list_sanitizer_builds(len(cores))
    builds = [make_sanitizer_build_job(sanitizer_builds)] if arguments.sanitizers else []

    def list_dependent_jobs(job: Job) -> list[Job]:
        if job not in builds:
            return []
        return [test_job for build in sanitizer_builds
                for test_job in list_test_jobs(REPOSITORY_DIRECTORY / build.directory_name, build.ctest_options,
                                               f"{build.directory_name}/")]

    try:
        test_jobs = list_test_jobs(REPOSITORY_DIRECTORY / "build", ctest_options)
    except ValueError as error:
        parser.error(str(error))
    jobs = [*builds, *(make_parallel_job(program, [program]) for program in arguments.also_run), *test_jobs]
    with create_idle_cgroup() as idle_cgroup:
        # Builds and lint have no timeouts. Without cores of their own, they use what the tests leave.
        for job in jobs:
            if job.is_parallel and len(cores) < MIN_CORE_COUNT_FOR_OVERLAP:
                job.idle_cgroup = idle_cgroup
        results = run_jobs(jobs, cores, list_dependent_jobs)
    print("\n".join(format_summary(results)))
    return 1 if any(result.verdict is Verdict.FAILED for result in results) else 0


if __name__ == "__main__":
    sys.exit(main())
