#!/usr/bin/env python3
"""An ordinary user's open listings of one directory do not take the mount daemon beyond its memory options.

The user reads a directory of 20,000 entries through 300 descriptors, and keeps them open. Correct: the daemon's peak
resident memory stays below 1,200 MiB, which is above the sum of all default limits in docs/sizing.md (1,122 MiB).
With WITHOUT_TRIGGER=1, each descriptor is closed after its listing.
"""
import os
import re
from pathlib import Path

from harness import LIBC, Result, require_condition, run_reproduction
from support_users import switch_user

ENTRY_COUNT, DESCRIPTOR_COUNT = 20_000, 300
USER_ID = 1001
MAX_RESIDENT_MEBIBYTES = 1200


def check_behavior(cluster):
    (cluster.mounts[0] / "directory").mkdir()
    for index in range(ENTRY_COUNT):
        os.close(os.open(cluster.mounts[0] / "directory" / f"{index:0200}", os.O_CREAT | os.O_WRONLY))
    buffer = bytes(1 << 20)
    with switch_user(USER_ID):
        for _ in range(DESCRIPTOR_COUNT):
            descriptor = os.open(cluster.mounts[1] / "directory", os.O_RDONLY)
            while (byte_count := LIBC.getdents64(descriptor, buffer, len(buffer))) > 0:
                pass
            require_condition(byte_count == 0, "getdents64 has failed")
            if os.environ.get("WITHOUT_TRIGGER"):
                os.close(descriptor)
    status = Path(f"/proc/{cluster.get_process_id('client-1')}/status").read_text()
    resident_mebibytes = int(re.search(r"VmHWM:\s*(\d+)", status)[1]) // 1024
    return Result(resident_mebibytes < MAX_RESIDENT_MEBIBYTES, f"below {MAX_RESIDENT_MEBIBYTES} MiB", f"{resident_mebibytes} MiB")


run_reproduction(check_behavior)
