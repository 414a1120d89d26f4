#!/usr/bin/env python3
"""N15, W6: `tar -x --xattrs`, as a spooled program, extracts a file with security.capability into a write-once directory.

Correct: the file keeps the attribute, because no write follows setxattr. Another file, which is then written, loses it.
WITHOUT_TRIGGER=1 runs tar under another name.
"""
import os
import shutil
import struct

from harness import Cluster, Result, compare_values, get_outcome, run_command, run_reproduction
from support_operations import HAS_TRIGGER
from support_spooling import DEV_OPTIONS, create_file, prepare_directories

ATTRIBUTE_NAME = "security.capability"
NET_RAW_CAPABILITY = struct.pack("<5I", 0x02000001, 1 << 13, 0, 0, 0)


def check_behavior(cluster: Cluster) -> Result:
    local, remote = prepare_directories(cluster)
    source, archive = cluster.make_local_directory("source"), cluster.base_directory / "archive.tar"
    shutil.copy("/bin/true", source / "ping")
    os.setxattr(source / "ping", ATTRIBUTE_NAME, NET_RAW_CAPABILITY)
    run_command("tar", "--xattrs", "--xattrs-include=*", "-C", source, "-cf", archive, "ping")
    program = "tar" if HAS_TRIGGER else shutil.copy(shutil.which("tar"), cluster.base_directory / "unspooled-tar")
    run_command(program, "--xattrs", "--xattrs-include=*", "-C", local, "-xf", archive)
    descriptor = create_file(local / "written")
    os.write(descriptor, b"first")
    os.setxattr(descriptor, ATTRIBUTE_NAME, NET_RAW_CAPABILITY)
    os.write(descriptor, b" second")
    os.close(descriptor)
    is_intact = [(remote / name).read_bytes() for name in ("ping", "written")] == [(source / "ping").read_bytes(), b"first second"]
    values = [get_outcome(os.getxattr, remote / name, ATTRIBUTE_NAME) for name in ("ping", "written")]
    return compare_values((True, [NET_RAW_CAPABILITY, "ENODATA"]), (is_intact, values))


run_reproduction(check_behavior, *DEV_OPTIONS)
