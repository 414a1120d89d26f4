#!/usr/bin/env python3
# Expected failure: KB608
"""N15, W6: `tar -x --xattrs`, as a spooled program, extracts a file with security.capability into a write-once directory.

Correct: the file keeps the attribute, because no write follows setxattr. WITHOUT_TRIGGER=1 runs tar under another name.
"""
import os
import shutil
import struct

from harness import Cluster, Result, compare_values, get_outcome, run_command, run_reproduction
from support_operations import HAS_TRIGGER
from support_spooling import DEV_OPTIONS, prepare_directories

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
    return compare_values((True, NET_RAW_CAPABILITY), ((remote / "ping").read_bytes() == (source / "ping").read_bytes(),
                                                       get_outcome(os.getxattr, remote / "ping", ATTRIBUTE_NAME)))


run_reproduction(check_behavior, *DEV_OPTIONS)
