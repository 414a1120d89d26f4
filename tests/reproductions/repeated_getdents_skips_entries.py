#!/usr/bin/env python3
"""A listing that continues after a failed getdents has each file that existed throughout.

A job reads the start of a directory and removes the files that it has seen, as `rm -r` does. The metadata servers are
then paused for 4 s, and the job gets a handled signal during its next getdents. The daemon has its own PID namespace,
so that call fails with EINTR, which is safe to repeat. The job repeats it, as Go and Python's os module do.
Correct: the job sees every file once, or the repeated call fails with another error.
WITHOUT_TRIGGER=1 sends no signal.
"""
import ctypes
import errno
import os
import signal
import struct
import subprocess
import threading
from pathlib import Path

from harness import CAPFS, LIBC, Cluster, Result, compare_values, is_serving, require_condition, run_reproduction, wait_until

HAS_TRIGGER = os.environ.get("WITHOUT_TRIGGER") != "1"
FILE_COUNT = 3000


def read_names(directory: int) -> list[str]:
    """Returns the names of one getdents64 call, which is repeated after EINTR."""
    buffer = ctypes.create_string_buffer(8192)
    while (size := LIBC.getdents64(directory, buffer, len(buffer))) < 0:
        if ctypes.get_errno() != errno.EINTR:
            raise OSError(ctypes.get_errno(), "getdents64 failed")
        print("getdents64 failed with EINTR")
    names, offset = [], 0
    while offset < size:
        record_size, = struct.unpack_from("H", buffer, offset + 16)
        names.append(buffer.raw[offset + 19:offset + record_size].partition(b"\0")[0].decode())
        offset += record_size
    return names


def signal_metadata_servers(cluster: Cluster, signal_number: int) -> None:
    for index in range(3):
        cluster.send_signal(f"metadata-{index}", signal_number)


def list_during_outage(cluster: Cluster, path: Path) -> list[str]:
    directory = os.open(path, os.O_RDONLY)
    names = read_names(directory)
    for name in set(names) - {".", ".."}:
        os.unlink(name, dir_fd=directory)
    signal_metadata_servers(cluster, signal.SIGSTOP)
    threading.Timer(4, signal_metadata_servers, (cluster, signal.SIGCONT)).start()
    if HAS_TRIGGER:
        signal.signal(signal.SIGALRM, lambda *_: None)
        signal.setitimer(signal.ITIMER_REAL, 0.3)
    while more_names := read_names(directory):
        names += more_names
    return names


def check_behavior(cluster: Cluster) -> Result:
    expected_names = {f"file-{index:05}" for index in range(FILE_COUNT)}
    (cluster.mounts[0] / "tree").mkdir()
    for name in expected_names:
        (cluster.mounts[0] / "tree" / name).touch()
    mount_point = cluster.make_local_directory("mount")
    container = subprocess.Popen(
        ["unshare", "--pid", "--fork", "--kill-child", CAPFS, "mount", mount_point, "--cluster", cluster.cluster_file,
         "--cache-directory", cluster.base_directory / "cache", "--allow-stale-end-of-file"])
    try:
        require_condition(wait_until(lambda: is_serving(mount_point)), "no mount within 20 s")
        names = list_during_outage(cluster, mount_point / "tree")
    finally:
        container.kill()
    return compare_values({"missing": 0, "repeated": 0},
                          {"missing": len(expected_names - set(names)), "repeated": len(names) - len(set(names))})


run_reproduction(check_behavior, "--shards", "1", "--mounts", "1")
