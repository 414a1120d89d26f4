#!/usr/bin/env python3
"""After `umount -f`, the daemon commits its buffered writes and exits, and the worker can mount again.

A job has an input and an output file open, so `umount -f` aborts the connection and fails with EBUSY. The job then
closes both. Correct: the daemon exits within 30 s, which is 10 leases, even if that needs SIGTERM.
With WITHOUT_TRIGGER=1, the job has no input file.
"""
import os
import signal
import time

from harness import MNT_FORCE, compare_values, get_outcome, is_running, run_reproduction, unmount_path, wait_until, write_synced


def check_behavior(cluster):
    mount, process_id = cluster.mounts[0], cluster.get_process_id("client-0")
    write_synced(cluster.mounts[1] / "input", b"input")
    descriptors = [os.open(mount / "output", os.O_WRONLY | os.O_CREAT, 0o644)]
    os.write(descriptors[0], b"output")
    if not os.environ.get("WITHOUT_TRIGGER"):
        descriptors.append(os.open(mount / "input", os.O_RDONLY))
        os.read(descriptors[1], 100)
        # The kernel then evicts the inode at its close. It also does so for a file whose name it has not cached.
        os.unlink(mount / "input")
    print(f"is_unmounted={unmount_path(mount, MNT_FORCE)}")
    time.sleep(0.1)
    for descriptor in descriptors:
        get_outcome(os.close, descriptor)
    if not wait_until(lambda: not is_running(process_id), 15):
        print("the daemon is running 15 s after umount -f; sending SIGTERM")
        os.kill(process_id, signal.SIGTERM)
    return compare_values("exited", "exited" if wait_until(lambda: not is_running(process_id), 15) else "running")


run_reproduction(check_behavior, "--lease", "3s")
