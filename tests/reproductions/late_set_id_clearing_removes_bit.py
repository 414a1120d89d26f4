#!/usr/bin/env python3
"""After another mount's chmod 4777, the owner stores to a mapping, calls ftruncate() and then fchmod(4755).

The other mount's touch starts a revoke, and a metadata pause of 1.5 s delays the commit of the truncation.
For every second file, root calls ftruncate() instead and then drops its privileges.
Correct: each file whose calls succeed has the set-user-ID bit. WITHOUT_TRIGGER=1 omits that touch.
"""
import mmap
import os
import signal
import time

from harness import ChildCall, Cluster, Result, compare_values, run_reproduction, write_synced
from support_clients import HAS_TRIGGER

USER_ID = 1001
FILE_COUNT = 8


def truncate_and_set_mode(descriptor: int) -> str:
    os.setuid(USER_ID)
    os.ftruncate(descriptor, mmap.PAGESIZE)
    os.fchmod(descriptor, 0o4755)
    return "ok"


def truncate_and_drop_privileges(descriptor: int) -> str:
    os.ftruncate(descriptor, mmap.PAGESIZE)
    os.setuid(USER_ID)
    time.sleep(1)
    return "ok"


def signal_servers(cluster: Cluster, signal_number: int) -> None:
    for index in range(3):
        cluster.send_signal(f"metadata-{index}", signal_number)


def check_behavior(cluster: Cluster) -> Result:
    descriptors, mappings = [], []
    remote_paths = [cluster.mounts[1] / str(index) for index in range(FILE_COUNT)]
    remote_descriptors = []
    for remote_path in remote_paths:
        path = cluster.mounts[0] / remote_path.name
        write_synced(path, bytes(2 * mmap.PAGESIZE))
        os.chown(path, USER_ID, USER_ID)
        descriptors.append(os.open(path, os.O_RDWR))
        mappings.append(mmap.mmap(descriptors[-1], 0))
        remote_path.chmod(0o4777)
        remote_descriptors.append(os.open(remote_path, os.O_RDONLY))
        mappings[-1][0] = 1
    signal_servers(cluster, signal.SIGSTOP)
    time.sleep(0.1)
    cases = [(truncate_and_set_mode, "4755"), (truncate_and_drop_privileges, "4777")] * (FILE_COUNT // 2)
    jobs = [ChildCall(function, descriptor) for (function, _), descriptor in zip(cases, descriptors)]
    touch_calls = [ChildCall(os.utime, descriptor) for descriptor in remote_descriptors if HAS_TRIGGER]
    time.sleep(0.2)
    # The client receives the revokes and the answers to the intents, but no answer to a truncation.
    cluster.send_signal("client-0", signal.SIGSTOP)
    signal_servers(cluster, signal.SIGCONT)
    time.sleep(0.3)
    signal_servers(cluster, signal.SIGSTOP)
    cluster.send_signal("client-0", signal.SIGCONT)
    time.sleep(1.5)
    signal_servers(cluster, signal.SIGCONT)
    outcomes = [job.wait_for_outcome(30) for job in jobs]
    for call in touch_calls:
        call.wait_for_outcome(30)
    time.sleep(1)
    print(f"outcomes={outcomes}")
    # A stall that extends the pause to the end of the lease may fail a call.
    indices = [index for index, outcome in enumerate(outcomes) if outcome not in ("EINTR", "EIO")]
    return compare_values(
        [f"ok {cases[index][1]}" for index in indices],
        [f"{outcomes[index]} {remote_paths[index].stat().st_mode & 0o7777:o}" for index in indices])


run_reproduction(check_behavior, "--shards", "1")
