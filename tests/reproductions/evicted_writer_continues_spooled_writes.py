#!/usr/bin/env python3
"""A spooled writer whose daemon was paused past its lease is fenced, and its file fails with EIO on every mount."""
import os
import signal

from harness import Cluster, Result, compare_values, describe_content, get_outcome, run_reproduction, wait_until
from support_spooling import DEV_OPTIONS, MIB, create_file, generate_bytes, prepare_directories, write_until_copied


def check_behavior(cluster: Cluster) -> Result:
    local, remote = prepare_directories(cluster)
    content = generate_bytes(2 * MIB)
    descriptor = create_file(local / "file")
    write_until_copied(local, descriptor, content)
    os.fsync(descriptor)
    os.pwrite(descriptor, b"lost", 0)
    cluster.send_signal("client-0", signal.SIGSTOP)
    try:
        actual: dict[str, object] = {"remote": describe_content(remote / "file", content)}
    finally:
        cluster.send_signal("client-0", signal.SIGCONT)
    wait_until(lambda: get_outcome(os.pwrite, descriptor, b"late", 0) == "EIO", 60)
    actual |= {"write": get_outcome(os.pwrite, descriptor, b"late", 0), "fsync": get_outcome(os.fsync, descriptor),
               "local_while_open": describe_content(local / "file", content),
               "close": get_outcome(os.close, descriptor), "local": describe_content(local / "file", content),
               "rename": get_outcome(os.rename, local / "file", local / "published"),
               "remote_after_close": describe_content(remote / "file", content)}
    expected: dict[str, object] = dict.fromkeys(actual, "EIO")
    (local / "next").write_bytes(content)
    return compare_values(expected | {"next": "intact"}, actual | {"next": describe_content(remote / "next", content)})


run_reproduction(check_behavior, *DEV_OPTIONS)
