"""Replaces the daemon of mount 0 REPLACEMENT_COUNT times during a handoff and other jobs."""
import collections
import itertools
import mmap
import os
import time
from collections.abc import Callable, Sequence
from pathlib import Path

from harness import CAPFS, ChildCall, Cluster, Result, get_outcome, run_command, write_synced
from support_restart import write_and_sync

REPLACEMENT_COUNT = int(os.environ.get("REPLACEMENT_COUNT", "8"))
ARTIFACT_SIZE, RECORD_SIZE = 4 << 20, 16
Step = Callable[[int], object]


def make_record(index: int) -> bytes:
    return b"%015d\n" % index


def make_artifact(index: int) -> bytes:
    return make_record(index) * (ARTIFACT_SIZE // RECORD_SIZE)


def read_counter(path: Path) -> int:
    return int(os.readlink(path))


def write_counter(path: Path, value: int) -> None:
    os.symlink(str(value), f"{path}.new")
    os.rename(f"{path}.new", path)


class Jobs:
    """Each step returns "ok", an errno name, or a text that starts with "wrong"."""

    def __init__(self, cluster: Cluster) -> None:
        self.local, self.remote = cluster.mounts
        self.counter = cluster.base_directory / "counter"
        self.acknowledged = cluster.base_directory / "acknowledged"
        write_synced(self.remote / "mapped", make_artifact(0))
        write_synced(self.remote / "log", b"")
        self.publish_artifact(0)
        self.mapping = mmap.mmap(os.open(self.local / "mapped", os.O_RDONLY), ARTIFACT_SIZE, prot=mmap.PROT_READ)
        self.log = os.open(self.local / "log", os.O_RDONLY)
        self.pipe = os.pipe()

    def publish_artifact(self, index: int) -> object:
        write_synced(self.remote / f"artifact-{index}", make_artifact(index))
        write_synced(self.remote / "mapped", make_record(index))
        write_synced(self.remote / "log", make_record(index), os.O_APPEND)
        write_counter(self.counter, index)
        get_outcome((self.remote / f"artifact-{index - 100}").unlink)
        time.sleep(0.05)
        return "ok"

    def read_artifact(self, _: int) -> object:
        index = read_counter(self.counter)
        return "ok" if (self.local / f"artifact-{index}").read_bytes() == make_artifact(index) else "wrong artifact"

    def read_mapping(self, _: int) -> object:
        index = read_counter(self.counter)
        content = self.mapping[:]
        is_correct = int(content[:RECORD_SIZE]) >= index and content[RECORD_SIZE:] == make_artifact(0)[RECORD_SIZE:]
        return "ok" if is_correct else "wrong mapping"

    def follow_log(self, _: int) -> object:
        index = read_counter(self.counter)
        size = os.sendfile(self.pipe[1], self.log, index * RECORD_SIZE, RECORD_SIZE)
        time.sleep(0.001)
        return "ok" if size and os.read(self.pipe[0], size) == make_record(index) else "wrong end of file"

    def append_record(self, index: int) -> object:
        descriptor = os.open(self.local / "records", os.O_WRONLY | os.O_CREAT | os.O_APPEND)
        outcome = write_and_sync(descriptor, make_record(index))
        get_outcome(os.close, descriptor)
        if outcome == "ok":
            with self.acknowledged.open("ab") as file:
                file.write(make_record(index))
        else:
            run_command(CAPFS, "recover", self.local / "records", check=False)
        return outcome

    def make_directory(self, index: int) -> object:
        outcome = get_outcome((self.local / f"directory-{index}").mkdir)
        if outcome is None:
            outcome = get_outcome((self.local / f"directory-{index}").rmdir)
        return f"wrong {outcome}" if outcome in ("EEXIST", "ENOENT") else outcome or "ok"


def run_steps(step: Step, stop_file: Path) -> dict[object, int]:
    indexes = itertools.takewhile(lambda _: not stop_file.exists(), itertools.count(1))
    return dict(collections.Counter(get_outcome(step, index) for index in indexes))


def check_replacements(cluster: Cluster, replace_daemon: Callable[[Cluster], None], may_fail_calls: bool,
                       additional_steps: Sequence[Step] = ()) -> Result:
    jobs = Jobs(cluster)
    stop_file = cluster.base_directory / "stop"
    steps = (jobs.publish_artifact, jobs.read_artifact, jobs.read_mapping, jobs.follow_log, jobs.append_record,
             jobs.make_directory, *additional_steps)
    calls = {step.__name__: ChildCall(run_steps, step, stop_file) for step in steps}
    durations = []
    for _ in range(REPLACEMENT_COUNT):
        time.sleep(1.1)  # The supervisor stops after several daemons that end within a second.
        start_time = time.monotonic()
        replace_daemon(cluster)
        durations.append(time.monotonic() - start_time)
    stop_file.touch()
    outcomes = {name: call.wait_for_outcome(60) for name, call in calls.items()}
    print(f"median_seconds={sorted(durations)[REPLACEMENT_COUNT // 2]:.2f} max_seconds={max(durations):.2f} {outcomes}")
    faults = [f"{name}: {outcome}" for name, outcome in outcomes.items()
              if not isinstance(outcome, dict) or "ok" not in outcome or "wrong" in str(outcome)
              or (len(outcome) > 1 and not may_fail_calls)]
    run_command(CAPFS, "recover", jobs.remote / "records")
    records = (jobs.remote / "records").read_bytes().split()
    if records != sorted(set(records)):
        faults.append("a record is duplicated or misplaced")
    if not set(jobs.acknowledged.read_bytes().split()) <= set(records):
        faults.append("a synced record is missing")
    return Result(not faults, [], faults)
