#!/usr/bin/env python3
"""After `umount -f`, a mount whose daemon has its own PID namespace does not serve old bytes.

The daemon runs under `unshare --pid --fork`, so its /proc is that of the parent namespace. A job has a file mapped.
`umount -f` aborts the connection, and mount 0 overwrites and syncs the file.
Correct: the mapping and sendfile return the new bytes or fail. Refusing to mount is also correct.
WITHOUT_TRIGGER=1 runs the daemon in the initial PID namespace.
"""
import mmap
import os
import subprocess

from harness import (CAPFS, MNT_FORCE, ChildCall, Cluster, Result, compare_values, is_serving, require_condition,
                     run_reproduction, unmount_path, wait_until, write_synced)

HAS_TRIGGER = os.environ.get("WITHOUT_TRIGGER") != "1"
SIZE = 8192


def read_with_sendfile(descriptor: int) -> bytes:
    copy = os.memfd_create("copy")
    return os.pread(copy, os.sendfile(copy, descriptor, 0, 3), 0)


def check_behavior(cluster: Cluster) -> Result:
    write_synced(cluster.mounts[0] / "file", b"old".ljust(SIZE))
    mount_point = cluster.make_local_directory("mount")
    command_prefix = ["unshare", "--pid", "--fork", "--kill-child"] if HAS_TRIGGER else []
    client = subprocess.Popen([*command_prefix, CAPFS, "mount", mount_point, "--cluster", cluster.cluster_file,
                               "--cache-directory", cluster.base_directory / "cache", "--allow-stale-end-of-file"])
    try:
        require_condition(wait_until(lambda: client.poll() is not None or is_serving(mount_point)), "no mount in 20 s")
        if client.poll() is not None:
            return Result(True, "a refusal or no old bytes", "a refusal")
        descriptor = os.open(mount_point / "file", os.O_RDONLY)
        mapping = mmap.mmap(descriptor, SIZE, prot=mmap.PROT_READ)
        require_condition(mapping[:3] == b"old", "the first read of the mapping is wrong")
        unmount_path(mount_point, MNT_FORCE)
        write_synced(cluster.mounts[0] / "file", b"new")
        outcomes = {"mapping": ChildCall(mapping.read, 3).wait_for_outcome(5),
                    "sendfile": ChildCall(read_with_sendfile, descriptor).wait_for_outcome(5)}
    finally:
        client.kill()
    print(f"outcomes={outcomes}")
    return compare_values({"old": []}, {"old": [name for name, outcome in outcomes.items() if outcome == b"old"]})


run_reproduction(check_behavior, "--shards", "1", "--mounts", "1", "--lease", "2s")
