#!/usr/bin/env python3
"""A write to a full spool disk fails with ENOSPC and costs no earlier byte. A cache on overlayfs spools nothing."""
import os
import signal

from harness import Cluster, Result, compare_values, describe_content, get_outcome, run_command, run_reproduction
from support_spooling import DEV_OPTIONS, MIB, create_file, generate_bytes, prepare_directories, read_metric


def check_behavior(cluster: Cluster) -> Result:
    local, remote = prepare_directories(cluster)
    content = generate_bytes(2 * MIB)
    descriptor = create_file(local / "file")
    os.write(descriptor, content)
    saved_content = content + bytes(os.write(descriptor, bytes(128 * MIB)))
    while isinstance(outcome := get_outcome(os.write, descriptor, bytes(MIB)), int):
        saved_content += bytes(outcome)
    os.fsync(descriptor)
    os.close(descriptor)
    actual = [outcome, describe_content(remote / "file", saved_content)]

    cluster.stop_process("client-0", signal.SIGTERM)
    overlay = cluster.mount_overlay("cache", cluster.make_local_directory("lower"))
    run_command("mount", "--bind", overlay, cluster.get_state_directory("client-0"))
    cluster.start_process("client-0")
    (local / "ordinary").write_bytes(content)
    actual += [read_metric(local, "capfs_fuse_spooled_files_total"), describe_content(remote / "ordinary", content)]
    return compare_values(["ENOSPC", "intact", 0, "intact"], actual)


run_reproduction(check_behavior, *DEV_OPTIONS, disk_sizes={"client-0": "64m"})
