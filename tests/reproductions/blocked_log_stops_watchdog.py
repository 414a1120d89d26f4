#!/usr/bin/env python3
"""The kernel's pages are invalid after the lease, also if the mount's log cannot be written.

The mount's stderr is a pipe that is full, as if its log collector had stalled. A job has a file mapped. The watchdog
gets no signal. In the first case the daemon gets none either: it only has a warning to log, for a read of an
incomplete file. In the second case the daemon is killed. Another mount then overwrites the mapped file and syncs it.
Correct: the next load from the mapping returns the new byte, blocks or gets SIGBUS.
WITHOUT_TRIGGER=1 leaves the pipe empty.
"""
import fcntl
import mmap
import os
import signal
import subprocess

from harness import (CAPFS, TIMED_OUT, ChildCall, compare_values, get_outcome, is_serving, require_condition,
                     run_reproduction, wait_until, write_synced)

HAS_TRIGGER = os.environ.get("WITHOUT_TRIGGER") != "1"


def create_incomplete_file(cluster, name):
    descriptor = os.open(cluster.mounts[1] / name, os.O_WRONLY | os.O_CREAT)
    os.fsync(descriptor)
    os.write(descriptor, b"unsaved")
    cluster.stop_process("client-1", signal.SIGKILL)
    cluster.start_process("client-1")


def run_case(cluster, name, inject_event):
    mount_point = cluster.make_local_directory(name)
    log_reader, log_writer = os.pipe()
    daemon = subprocess.Popen([CAPFS, "mount", mount_point, "--cluster", cluster.cluster_file, "--name", name,
                               "--cache-directory", cluster.base_directory / f"{name}-cache"], stderr=log_writer)
    try:
        require_condition(wait_until(lambda: is_serving(mount_point)), f"client {name} has not mounted")
        write_synced(cluster.mounts[0] / name, b"old")
        mapping = mmap.mmap(os.open(mount_point / name, os.O_RDONLY), 0, prot=mmap.PROT_READ)
        require_condition(mapping[:] == b"old", "the first load returned other bytes")
        os.read(log_reader, 1 << 20)
        if HAS_TRIGGER:
            os.write(log_writer, b"\n" * fcntl.fcntl(log_writer, fcntl.F_GETPIPE_SZ))
        inject_event(daemon, mount_point)
        outcome = ChildCall(write_synced, cluster.mounts[0] / name, b"new").wait_for_outcome(30)
        if outcome is not None:
            return f"ok, because the overwrite returned {outcome}"
        content = ChildCall(lambda: mapping[:]).wait_for_outcome(3)
        return "ok" if content in (b"new", "SIGBUS", TIMED_OUT) else content
    finally:
        # A forked caller that waits for the mount keeps the read end open, so closing it would not unblock the log.
        os.set_blocking(log_reader, False)
        get_outcome(os.read, log_reader, 1 << 20)
        os.close(log_reader)
        daemon.terminate()


def read_incomplete_file(daemon, mount_point):
    print(f"read_outcome={ChildCall((mount_point / 'incomplete').read_bytes).wait_for_outcome(2)}")


def kill_daemon(daemon, mount_point):
    daemon.kill()


def check_behavior(cluster):
    create_incomplete_file(cluster, "incomplete")
    actual = {event.__name__: run_case(cluster, event.__name__, event) for event in (read_incomplete_file, kill_daemon)}
    print(actual)
    return compare_values(dict.fromkeys(actual, "ok"),
                          {name: "ok" if str(value).startswith("ok") else value for name, value in actual.items()})


run_reproduction(check_behavior, "--shards", "1", "--lease", "3s")
