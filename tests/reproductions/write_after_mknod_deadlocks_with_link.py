#!/usr/bin/env python3
"""The first write to a new file succeeds while its creator computes and another process links the file.

The link holds the directory's lock and waits for the inode lock of the write. A short pause of the daemon orders them.
"""
import multiprocessing
import os
import signal
from pathlib import Path

from harness import LIBC, ChildCall, Cluster, Result, compare_values, require_condition, run_reproduction, wait_until

AT_EMPTY_PATH = 0x1000


def wait_for_frame(call: ChildCall, frame_name: str) -> None:
    require_condition(wait_until(lambda: frame_name in Path(f"/proc/{call.process_id}/stack").read_text(), 5),
                      f"process_id={call.process_id} has not reached {frame_name}")


def write_during_link(cluster: Cluster, name: str, is_creator_running: bool) -> int | str:
    is_created, should_exit = multiprocessing.RawValue("b"), multiprocessing.RawValue("b")

    def create_file() -> None:
        os.mknod(cluster.mounts[0] / name)
        is_created.value = True
        while is_creator_running and not should_exit.value:
            pass

    creator = ChildCall(create_file)
    require_condition(wait_until(lambda: is_created.value), "mknod has not returned")
    if not is_creator_running:
        os.waitpid(creator.process_id, 0)
    descriptor, directory = os.open(cluster.mounts[0] / name, os.O_WRONLY), os.open(cluster.mounts[0], os.O_RDONLY)
    # These leave the attributes in the kernel, so that linkat() sends no request before it locks the directory.
    os.listdir(cluster.mounts[0])
    os.stat(cluster.mounts[0] / name)
    cluster.send_signal("client-0", signal.SIGSTOP)
    try:
        link = ChildCall(LIBC.linkat, descriptor, b"", directory, f"{name}-link".encode(), AT_EMPTY_PATH)
        wait_for_frame(link, "filename_create")
        write = ChildCall(os.write, descriptor, b"x")
        wait_for_frame(write, "fuse_direct_io")
    finally:
        cluster.send_signal("client-0", signal.SIGCONT)
    outcome = write.wait_for_outcome(60)
    should_exit.value = True
    creator.wait_for_outcome(20)
    require_condition(link.wait_for_outcome(20) == 0, "the link has failed")
    return outcome


def check_behavior(cluster: Cluster) -> Result:
    actual = {"exited creator": write_during_link(cluster, "first", is_creator_running=False),
              "running creator": write_during_link(cluster, "second", is_creator_running=True)}
    return compare_values(dict.fromkeys(actual, 1), actual)


run_reproduction(check_behavior, "--shards", "1", "--lease", "30s")
