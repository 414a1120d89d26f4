#!/usr/bin/env python3
"""A spooled program stores to a shared mapping of a write-once file and calls msync, and its daemon is killed.

Correct: `capfs recover` restores the stores. An O_WRONLY open is still spooled, and no O_RDWR descriptor joins its spool.
"""
import mmap
import os
import signal

from harness import CAPFS, Cluster, Result, compare_values, describe_content, get_outcome, run_command, run_reproduction
from support_spooling import WRITE_ONLY_DEV_OPTIONS, create_file, generate_bytes, prepare_directories, read_metric

CONTENT = generate_bytes(64 << 10)


def check_behavior(cluster: Cluster) -> Result:
    local, remote = prepare_directories(cluster)
    descriptor = os.open(local / "write-only", os.O_WRONLY | os.O_CREAT)
    actual: dict[str, object] = {"spool_count": read_metric(local, "capfs_fuse_spool_files"),
                                 "second_open": get_outcome(create_file, local / "write-only")}
    os.close(descriptor)
    # As in mkfs.ext4, the O_RDWR open follows the close of an O_WRONLY descriptor.
    os.close(os.open(local / "reopened", os.O_WRONLY | os.O_CREAT))
    names = ["created", "reopened"]
    mappings = []
    for name in names:
        descriptor = create_file(local / name)
        os.ftruncate(descriptor, len(CONTENT))
        mappings.append(mmap.mmap(descriptor, len(CONTENT)))
    for mapping in mappings:
        mapping[:] = CONTENT
        mapping.flush()
    cluster.stop_process("client-0", signal.SIGKILL)
    for name in names:
        run_command(CAPFS, "recover", remote / name, check=False)
        actual[name] = describe_content(remote / name, CONTENT)
    return compare_values({"spool_count": 1, "second_open": "EBUSY"} | dict.fromkeys(names, "intact"), actual)


run_reproduction(check_behavior, *WRITE_ONLY_DEV_OPTIONS)
