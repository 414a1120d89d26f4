#!/usr/bin/env python3
"""Root sets mode 4755 on another mount, and a user then changes the file through an older descriptor.

Correct: each change clears the set-user-ID bit. WITHOUT_TRIGGER=1 runs the chmod on the user's mount.
"""
import os
from collections.abc import Callable

from harness import Cluster, Result, compare_values, run_reproduction, write_synced
from support_operations import HAS_TRIGGER

USER_ID = 1001


def check_behavior(cluster: Cluster) -> Result:
    source_path = cluster.base_directory / "source"
    write_synced(source_path, b"changed")
    source = os.open(source_path, os.O_RDONLY)
    changes: dict[str, Callable[[int], object]] = {
        "write": lambda descriptor: os.write(descriptor, b"changed"),
        "sendfile": lambda descriptor: os.sendfile(descriptor, source, 0, 7),
        "ftruncate": lambda descriptor: os.ftruncate(descriptor, 3),
        "fallocate": lambda descriptor: os.posix_fallocate(descriptor, 0, 9000),
    }
    modes: dict[str, str] = {}
    for name, change_file in changes.items():
        write_synced(cluster.mounts[0] / name, b"program")
        os.chmod(cluster.mounts[0] / name, 0o666)
        os.seteuid(USER_ID)
        descriptor = os.open(cluster.mounts[1] / name, os.O_WRONLY)
        os.seteuid(0)
        os.chmod(cluster.mounts[0 if HAS_TRIGGER else 1] / name, 0o4755)
        os.seteuid(USER_ID)
        change_file(descriptor)
        os.seteuid(0)
        os.close(descriptor)
        modes[name] = f"{os.stat(cluster.mounts[0] / name).st_mode & 0o7777:o}"
    return compare_values(dict.fromkeys(changes, "755"), modes)


run_reproduction(check_behavior, has_control=True)
