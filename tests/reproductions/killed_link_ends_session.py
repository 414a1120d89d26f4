#!/usr/bin/env python3
"""A job fills a new directory. Its hard link to a file on another shard is killed, and it copies the file instead.

The link waits because the file's other reader is paused, for far less than a lease. No client is evicted. The race
needs the cancellation before the end of the create batch, so the job repeats it.
Promises: L9 and K17 (a killed change is cancelled), F6 (a healthy client keeps its session and buffered writes), N1.
Correct: every copy is intact, and the buffered write of an unrelated job of the same mount is saved.
Without the trigger, the copy has another name than the killed link.
"""
import os
import random
import signal
import time

from harness import ChildCall, compare_values, describe_content, get_outcome, run_reproduction, write_synced

CONTENT = b"content" * 100
LINK_TIMEOUT_SECONDS = 0.02
MAX_DURATION_SECONDS = 150
MAX_ATTEMPT_COUNT = 180


def get_shard_id(path):
    return path.stat().st_ino >> 48


def make_directory_on_shard(parent, prefix, shard_id):
    for index in range(16):
        path = parent / f"{prefix}-{index}"
        path.mkdir()
        if get_shard_id(path) == shard_id:
            return path
    raise RuntimeError(f"no new directory is on shard_id={shard_id}")


def run_job(source, output_directory):
    """Returns the path of the copy."""
    for index in range(12):
        (output_directory / f"file-{index}").write_bytes(CONTENT)
        time.sleep(random.random() / 50)
    (output_directory / "last-file").write_bytes(CONTENT)
    # The daemon notices the kill after 100 to 200 ms, and the batch ends 100 to 150 ms after its last create.
    link_call = ChildCall(os.link, source, output_directory / "target")
    link_call.wait_for_outcome(LINK_TIMEOUT_SECONDS)
    os.waitpid(link_call.process_id, 0)
    copy_path = output_directory / ("other-target" if os.environ.get("WITHOUT_TRIGGER") else "target")
    get_outcome(copy_path.write_bytes, CONTENT)
    return copy_path


def check_behavior(cluster):
    worker, other_worker = cluster.mounts
    source = make_directory_on_shard(worker, "store", 1) / "source"
    write_synced(source, CONTENT)
    (worker / "jobs").mkdir()
    unrelated_descriptor = os.open(worker / "unrelated", os.O_WRONLY | os.O_CREAT)
    expected = {"copy": "intact", "unrelated_fsync": "ok", "unrelated_read": "ok"}
    deadline = time.monotonic() + MAX_DURATION_SECONDS
    for attempt_index in range(MAX_ATTEMPT_COUNT):
        (other_worker / source.relative_to(worker)).read_bytes()
        os.write(unrelated_descriptor, CONTENT)
        cluster.send_signal("client-1", signal.SIGSTOP)
        output_directory = make_directory_on_shard(worker / "jobs", f"output-{attempt_index}", 0)
        copy_path = run_job(source, output_directory)
        cluster.send_signal("client-1", signal.SIGCONT)
        time.sleep(0.4 + random.random() / 10)
        actual = {"copy": describe_content(copy_path, CONTENT),
                  "unrelated_fsync": get_outcome(os.fsync, unrelated_descriptor) or "ok",
                  "unrelated_read": get_outcome(lambda: (worker / "unrelated").read_bytes() and "ok")}
        if actual != expected or time.monotonic() > deadline:
            break
    log_lines = (cluster.directory / "log" / "client-0.log").read_text().splitlines()
    print(f"attempt_count={attempt_index + 1}", *[line for line in log_lines if "has ended" in line])
    return compare_values(expected, actual)


run_reproduction(check_behavior, "--batch-creates", "--shards", "2", "--data-servers", "1", "--data-replicas", "1")
