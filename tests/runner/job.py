"""One command of a test run, and its execution on given cores."""
import contextlib
import enum
import os
import re
import signal
import subprocess
import time
from dataclasses import dataclass, field
from pathlib import Path
from threading import Event

CLEANUP_TIMEOUT_SECONDS = 90
CANCELLATION_POLL_SECONDS = 1


class Verdict(enum.Enum):
    PASSED = "passed"
    SKIPPED = "skipped"
    FAILED = "FAILED"


@dataclass(eq=False)
class Job:
    name: str
    command: list[str]
    working_directory: Path = Path(".")
    timeout_seconds: float = float("inf")
    # The job takes one unit of each. One with resources has real timeouts, and runs on the reserved cores.
    resources: frozenset[str] = frozenset()
    # If positive, the job runs on this many private cores, beside only jobs with the same value.
    private_core_count: int = 0
    # The job uses all cores of its affinity mask.
    is_parallel: bool = False
    # If set, the job runs in this cgroup, which gets only CPU time that other jobs do not use.
    idle_cgroup: Path | None = None
    # A higher value starts earlier.
    priority: float = 0
    # Regular expressions for the output, with the meaning of CTest's properties.
    pass_patterns: list[str] = field(default_factory=list)
    fail_patterns: list[str] = field(default_factory=list)
    skip_patterns: list[str] = field(default_factory=list)
    # Set by run_job().
    process_group_id: int | None = None


@dataclass
class JobResult:
    job: Job
    verdict: Verdict
    output: str
    duration_seconds: float


def get_verdict(job: Job, exit_status: int | None, output: str) -> Verdict:
    """`exit_status` is None after a timeout, and negative after a signal."""
    def has_match(patterns: list[str]) -> bool:
        return any(re.search(pattern, output, re.DOTALL) for pattern in patterns)

    if exit_status is None or exit_status < 0 or has_match(job.fail_patterns):
        return Verdict.FAILED
    if not (has_match(job.pass_patterns) if job.pass_patterns else exit_status == 0):
        return Verdict.FAILED
    return Verdict.SKIPPED if has_match(job.skip_patterns) else Verdict.PASSED


def stop_process_group(process: subprocess.Popen[bytes]) -> None:
    with contextlib.suppress(ProcessLookupError):
        os.killpg(process.pid, signal.SIGTERM)
        with contextlib.suppress(subprocess.TimeoutExpired):
            process.wait(CLEANUP_TIMEOUT_SECONDS)
        os.killpg(process.pid, signal.SIGKILL)


def set_job_affinity(job: Job, cores: frozenset[int]) -> None:
    """Applies to the job's process group, and to the processes that it starts later."""
    for process_id in map(int, filter(str.isdigit, os.listdir("/proc"))):
        with contextlib.suppress(ProcessLookupError):
            if os.getpgid(process_id) == job.process_group_id:
                os.sched_setaffinity(process_id, cores)


def run_job(job: Job, cores: frozenset[int], log_directory: Path, cancellation: Event) -> JobResult:
    """Runs `job` once, and keeps its output in `log_directory`."""
    start_time = time.monotonic()
    log_path = log_directory / (re.sub(r"[^\w.-]+", "_", job.name)[:240] + ".log")
    command = ["taskset", "--cpu-list", ",".join(map(str, sorted(cores))), *job.command]
    if job.idle_cgroup:
        command = ["sh", "-c", 'echo $$ > "$0" && exec "$@"', str(job.idle_cgroup / "cgroup.procs"), *command]
    # A pipe would remain open in child processes that are blocked on a mount.
    with log_path.open("w") as log_file:
        # Linux divides the CPU time among sessions, so the busy threads of one job do not starve another.
        process = subprocess.Popen(command, cwd=job.working_directory, stdin=subprocess.DEVNULL,
                                   stdout=log_file, stderr=log_file, start_new_session=True)
        job.process_group_id = process.pid
        exit_status = None
        while exit_status is None and not cancellation.is_set() and time.monotonic() - start_time < job.timeout_seconds:
            with contextlib.suppress(subprocess.TimeoutExpired):
                exit_status = process.wait(CANCELLATION_POLL_SECONDS)
        if exit_status is None:
            stop_process_group(process)
            print("Cancelled" if cancellation.is_set() else f"Exceeded timeout_seconds={job.timeout_seconds}",
                  file=log_file)
        elif exit_status < 0:
            print(f"Ended by signal {-exit_status}", file=log_file)
    output = log_path.read_text(errors="replace")
    return JobResult(job, get_verdict(job, exit_status, output), output, time.monotonic() - start_time)
