#!/usr/bin/env python3
# Expected failure: KB387 (race)
"""A daemon that needs --allow-ineffective-syncfs is killed after jobs have closed their files and called sync.

Correct: each file is intact, because only open files stay unsaved. VARIANT selects how the file is written.
"""
import ctypes
import os
import signal

from harness import (LIBC, ChildCall, Cluster, Result, compare_values, describe_content, require_condition,
                     run_command, run_reproduction)

CONTENT = b"content!" * 4096
COMMAND_PREFIX = ["setpriv", "--bounding-set=-mknod",
                  "sh", "-c", 'exec "$0" "$@" --allow-ineffective-syncfs --write-back-delay 10m']


def write_file(path):
    descriptor = os.open(path, os.O_RDWR | os.O_CREAT | (os.O_APPEND if path.name == "append" else 0))
    if "mapping" in path.name:
        os.ftruncate(descriptor, len(CONTENT))
        LIBC.mmap.restype = ctypes.c_void_p
        address = LIBC.mmap(None, ctypes.c_size_t(len(CONTENT)), 3, 1, descriptor, ctypes.c_long(0))
        if path.name == "mapping_after_close":
            os.close(descriptor)
        ctypes.memmove(address, CONTENT, len(CONTENT))
        LIBC.munmap(ctypes.c_void_p(address), ctypes.c_size_t(len(CONTENT)))
    else:
        os.write(descriptor, CONTENT)
    if path.name == "killed":
        os.kill(os.getpid(), signal.SIGKILL)
    if path.name not in ("exit", "mapping_after_close"):
        os.close(descriptor)


def check_behavior(cluster: Cluster) -> Result:
    outcomes = {}
    for name in os.environ.get("VARIANT", "close append exit killed mapping mapping_after_close").split():
        mount = cluster.make_local_directory(name)
        daemon = cluster.start_mount(name, mount, COMMAND_PREFIX)
        require_condition(daemon is not None, "the client has not mounted")
        call = ChildCall(write_file, mount / name)
        if call.wait_for_outcome(30) is None:
            os.waitpid(call.process_id, 0)
        directory = os.open(mount, os.O_RDONLY)
        require_condition(LIBC.syncfs(directory) == 0, "syncfs failed")
        daemon.kill()
        os.close(directory)
        outcomes[name] = describe_content(cluster.mounts[0] / name, CONTENT)
        run_command("umount", "-l", mount, check=False)
    return compare_values(dict.fromkeys(outcomes, "intact"), outcomes)


run_reproduction(check_behavior, "--shards", "1", "--mounts", "1", "--lease", "5s")
