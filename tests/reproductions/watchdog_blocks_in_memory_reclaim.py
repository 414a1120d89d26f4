#!/usr/bin/env python3
"""The watchdog removes all mapped pages while each allocation in its memory cgroup waits for the stopped daemon.

A job fills a version 1 memory cgroup, which also has the daemon, with pages of a loop device that is backed by the mount.
Reclaim then waits for their write-back. A page read, a dirty page and a queued request obstruct the invalidation.
Correct: no page stays cached. WITHOUT_TRIGGER=1 leaves the job idle.
"""
import contextlib
import mmap
import os
import signal
import subprocess
from pathlib import Path

from harness import (MNT_FORCE, ChildCall, Cluster, Result, compare_values, require_condition, run_command, run_reproduction,
                     unmount_path, wait_until)
from support_cgroups import create_memory_cgroup
from support_clients import HAS_TRIGGER, MIB, has_cached_page
from support_processes import is_stopped, read_process_file

FREE_MIB = 64
FILE_BYTES = 4 * MIB


def map_new_file(path: Path) -> mmap.mmap:
    descriptor = os.open(path, os.O_RDWR | os.O_CREAT)
    os.ftruncate(descriptor, FILE_BYTES)
    return mmap.mmap(descriptor, 0)


def is_waiting_in_reclaim(process_id: int) -> bool:
    stack = read_process_file(process_id, "stack")
    return "try_to_free_mem_cgroup_pages" in stack and "folio_wait_writeback" in stack


def check_behavior(cluster: Cluster) -> Result:
    mount_point = cluster.make_local_directory("mount")
    with create_memory_cgroup() as cgroup, contextlib.ExitStack() as cleanup:
        enter_cgroup = ["sh", "-c", 'echo $$ > "$0/cgroup.procs" && exec "$@"', cgroup]
        daemon = cluster.start_mount("worker", mount_point, enter_cgroup)
        require_condition(daemon is not None, "the client has exited without mounting")
        run_command("truncate", "--size=1G", mount_point / "image")
        device = run_command("losetup", "--find", "--show", mount_point / "image").stdout.strip()
        device_file = cleanup.enter_context(open(device, "wb"))
        run_command("losetup", "--detach", device)  # Takes effect at the last close.
        # It starts before the daemon stops, because closing an inherited descriptor sends a FLUSH.
        job = subprocess.Popen([*enter_cgroup, "sh", "-c", "read line && exec dd if=/dev/zero bs=1M status=none"],
                               stdin=subprocess.PIPE, stdout=device_file, bufsize=0)
        clean, dirty, partial = (map_new_file(mount_point / name) for name in ("clean", "dirty", "partial"))
        require_condition(clean[0] == partial[-1] == 0, "a new file has other bytes than zeros")
        dirty[:] = b"x" * FILE_BYTES
        limit_path = cgroup / "memory.limit_in_bytes"
        limit_path.write_text(str(int((cgroup / "memory.usage_in_bytes").read_text()) + FREE_MIB * MIB))

        daemon.send_signal(signal.SIGSTOP)
        try:
            require_condition(wait_until(lambda: is_stopped(daemon.pid), 60), "the daemon has not stopped")
            if HAS_TRIGGER:
                job.stdin.write(b"\n")
                require_condition(wait_until(lambda: is_waiting_in_reclaim(job.pid), 60), "the job does not wait in reclaim")
            ChildCall(os.statvfs, mount_point)
            ChildCall(partial.__getitem__, 0)
            # The failed read leaves its page in the cache, so only the last page counts.
            checked_pages = {"clean": clean, "dirty": dirty, "partial": memoryview(partial)[-mmap.PAGESIZE:]}
            wait_until(lambda: not any(map(has_cached_page, checked_pages.values())), 30)
            return compare_values([], [name for name, pages in checked_pages.items() if has_cached_page(pages)])
        finally:
            job.kill()
            limit_path.write_text("-1")
            unmount_path(mount_point, MNT_FORCE)  # Ends each write-back, even if the watchdog is blocked.
            daemon.kill()
            job.wait()


run_reproduction(check_behavior, "--shards", "1", "--mounts", "1", "--lease", "10s")
