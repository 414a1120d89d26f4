#!/usr/bin/env python3
# Expected failure: KB154 (race)
"""When the daemon's memory cgroup runs out of memory, mappings do not keep old bytes.

The daemon runs in a version 1 memory cgroup, in which another process fills a tmpfs up to the limit. Mount 0 then
overwrites and syncs files that a job outside the cgroup has mapped.
Correct: each mapping shows the new bytes or the access fails.
WITHOUT_TRIGGER=1 kills the daemon with SIGKILL instead.
"""
import mmap
import os
import time

from harness import (MNT_FORCE, ChildCall, Cluster, Result, compare_values, require_condition, run_command,
                     run_reproduction, unmount_path)
from support_cgroups import create_memory_cgroup

HAS_TRIGGER = os.environ.get("WITHOUT_TRIGGER") != "1"
FILE_COUNT, SIZE = 500, 1 << 20
OFFSET = SIZE - 4096
MEMORY_LIMIT = 256 << 20


def write_markers(cluster: Cluster, marker: bytes) -> None:
    for index in range(FILE_COUNT):
        descriptor = os.open(cluster.mounts[0] / f"image-{index}", os.O_WRONLY | os.O_CREAT)
        os.pwrite(descriptor, marker.ljust(SIZE - OFFSET, b"."), OFFSET)
        os.fsync(descriptor)
        os.close(descriptor)


def check_behavior(cluster: Cluster) -> Result:
    write_markers(cluster, b"old")
    mount_point, scratch = cluster.make_local_directory("mount"), cluster.make_local_directory("scratch")
    run_command("mount", "-t", "tmpfs", "tmpfs", scratch)
    with create_memory_cgroup(MEMORY_LIMIT) as cgroup:
        enter_cgroup = ["sh", "-c", 'echo $$ > "$0/cgroup.procs" && exec "$@"', cgroup]
        daemon = cluster.start_mount("worker", mount_point, enter_cgroup)
        require_condition(daemon is not None, "the client has not mounted")
        try:
            mappings = [mmap.mmap(os.open(mount_point / f"image-{index}", os.O_RDONLY), SIZE, prot=mmap.PROT_READ)
                        for index in range(FILE_COUNT)]
            require_condition(all(mapping.find(b"old") == OFFSET for mapping in mappings), "a first read is wrong")
            if HAS_TRIGGER:
                run_command(*enter_cgroup, "dd", "if=/dev/zero", f"of={scratch}/filler", "bs=64k",
                            f"count={2 * MEMORY_LIMIT >> 16}", check=False)
            else:
                daemon.kill()
            write_markers(cluster, b"new")
            time.sleep(1)
            outcomes = [ChildCall(mapping.__getitem__, slice(OFFSET, OFFSET + 3)).wait_for_outcome(5) for mapping in mappings]
            print(f"daemon_status={daemon.poll()}", (cgroup / "memory.oom_control").read_text().splitlines()[-1])
        finally:
            (scratch / "filler").unlink(missing_ok=True)
            daemon.kill()
            # Without its watchdog, a killed daemon can wait for its own mount and stay in the cgroup (KB22).
            unmount_path(mount_point, MNT_FORCE)
    return compare_values({"old_mappings": 0}, {"old_mappings": outcomes.count(b"old")})


run_reproduction(check_behavior, "--shards", "1", "--lease", "3s", "--mounts", "1")
