#!/usr/bin/env python3
"""After the daemon of a container is killed, a mapping outside it does not serve old bytes.

`capfs mount` is process 1 of a PID namespace, as a container's entry point is. Only the daemon, which is the parent of
the watchdog, gets SIGKILL. Mount 0 then overwrites and syncs 500 files that a job outside the namespace has mapped.
Correct: each mapping shows the new bytes or the access fails. Refusing to mount as process 1 is also correct.
WITHOUT_TRIGGER=1 runs the daemon below a shell that is process 1 and outlives it.
"""
import mmap
import os
import signal
import subprocess
import time
from pathlib import Path

from harness import (CAPFS, ChildCall, Cluster, Result, compare_values, get_outcome, is_serving, require_condition,
                     run_reproduction, wait_until)

HAS_TRIGGER = os.environ.get("WITHOUT_TRIGGER") != "1"
FILE_COUNT, SIZE = 500, 1 << 20
OFFSET = SIZE - 4096


def get_child_id(process_id: int) -> int:
    return int(Path(f"/proc/{process_id}/task/{process_id}/children").read_text().split()[0])


def find_daemon(process_id: int) -> int:
    """Returns the parent of the watchdog among `process_id` and its descendants."""
    child_id = get_child_id(process_id)
    return process_id if Path(f"/proc/{child_id}/comm").read_text() == "capfs-watchdog\n" else find_daemon(child_id)


def write_markers(cluster: Cluster, marker: bytes) -> None:
    for index in range(FILE_COUNT):
        descriptor = os.open(cluster.mounts[0] / f"image-{index}", os.O_WRONLY | os.O_CREAT)
        os.pwrite(descriptor, marker.ljust(SIZE - OFFSET, b"."), OFFSET)
        os.fsync(descriptor)
        os.close(descriptor)


def count_old_mappings(cluster: Cluster, mount_point: Path, daemon_id: int) -> int:
    mappings = [mmap.mmap(os.open(mount_point / f"image-{index}", os.O_RDONLY), SIZE, prot=mmap.PROT_READ)
                for index in range(FILE_COUNT)]
    require_condition(all(mapping.find(b"old") == OFFSET for mapping in mappings), "the first read of a mapping is wrong")
    # The watchdog may have to wait for a core.
    watchdog_id = get_child_id(daemon_id)
    os.kill(watchdog_id, signal.SIGSTOP)
    os.kill(daemon_id, signal.SIGKILL)
    time.sleep(0.5)
    get_outcome(os.kill, watchdog_id, signal.SIGCONT)
    write_markers(cluster, b"new")
    time.sleep(1)
    return [ChildCall(mapping.__getitem__, slice(OFFSET, OFFSET + 3)).wait_for_outcome(5) for mapping in mappings].count(b"old")


def check_behavior(cluster: Cluster) -> Result:
    write_markers(cluster, b"old")
    mount_point = cluster.make_local_directory("mount")
    init_command = [] if HAS_TRIGGER else ["sh", "-c", '"$@"; sleep 60', "sh"]
    container = subprocess.Popen(
        ["unshare", "--pid", "--fork", "--kill-child", *init_command, CAPFS, "mount", mount_point, "--cluster",
         cluster.cluster_file, "--cache-directory", cluster.base_directory / "cache", "--allow-stale-end-of-file"])
    try:
        require_condition(wait_until(lambda: container.poll() is not None or is_serving(mount_point)), "no mount in 20 s")
        if container.poll() is not None:
            return Result(True, "a refusal or no old bytes", "a refusal")
        old_count = count_old_mappings(cluster, mount_point, find_daemon(container.pid))
    finally:
        container.kill()
    return compare_values({"old_mappings": 0}, {"old_mappings": old_count})


run_reproduction(check_behavior, "--shards", "1", "--lease", "3s", "--mounts", "1")
