#!/usr/bin/env python3
# Expected failure: KB387
"""With an ineffective syncfs, a job stores to a closed file's mapping, and calls munmap and syncfs during a metadata outage.

Correct: syncfs blocks or fails, or the stores outlast the daemon. The lapse of the lease ends the wait of munmap instead.
"""
import ctypes
import os
import signal

from harness import LIBC, ChildCall, Cluster, Result, describe_content, require_condition, run_reproduction
from support_spooling import create_file, map_file

CONTENT = b"content!" * 512
COMMAND_PREFIX = ["setpriv", "--bounding-set=-mknod", "sh", "-c", 'exec "$0" "$@" --allow-ineffective-syncfs']


def signal_metadata_servers(cluster: Cluster, signal_number: int) -> None:
    for index in range(3):
        cluster.send_signal(f"metadata-{index}", signal_number)


def check_behavior(cluster: Cluster) -> Result:
    mount = cluster.make_local_directory("mount")
    daemon = cluster.start_mount("writer", mount, COMMAND_PREFIX)
    require_condition(daemon is not None, "the client has not mounted")
    directory = os.open(mount, os.O_RDONLY)

    def store_during_outage() -> int:
        descriptor = create_file(mount / "file")
        os.ftruncate(descriptor, len(CONTENT))
        address = map_file(descriptor, len(CONTENT))
        os.close(descriptor)
        ctypes.memmove(address, CONTENT, len(CONTENT))
        signal_metadata_servers(cluster, signal.SIGSTOP)
        LIBC.munmap(ctypes.c_void_p(address), ctypes.c_size_t(len(CONTENT)))
        return int(LIBC.syncfs(directory))

    status = ChildCall(store_during_outage).wait_for_outcome(20)
    daemon.kill()
    signal_metadata_servers(cluster, signal.SIGCONT)
    state = describe_content(cluster.mounts[0] / "file", CONTENT)
    return Result(status != 0 or state == "intact", "no success of syncfs, or an intact file", (status, state))


run_reproduction(check_behavior, "--shards", "1", "--mounts", "1", "--lease", "5s")
