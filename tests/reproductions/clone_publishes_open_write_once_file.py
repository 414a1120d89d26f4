#!/usr/bin/env python3
"""KB820: `capfs clone` waits for an open write-once source (docs/clones.md; X6).

The writer has written half of the file, and keeps it open. The clone runs on the writer's mount. CASE=tree clones the
file's directory, and CASE=spooled has a spooled writer. With WITHOUT_TRIGGER=1, the clone runs on the other mount.
"""
# Variant: CASE=tree
# Variant: CASE=spooled
import contextlib
import os
import subprocess

from harness import CAPFS, Result, describe_content, get_outcome, run_command, run_reproduction
from support_operations import HAS_TRIGGER
from support_spooling import SPOOLED_PROGRAM, WRITE_ONLY_DEV_OPTIONS, set_program_name

HALF_SIZE = 1 << 20
IS_TREE = os.environ.get("CASE") == "tree"


def check_behavior(cluster):
    writer_mount, reader_mount = cluster.mounts
    (writer_mount / "artifacts" / "job").mkdir(parents=True)
    run_command(CAPFS, "policy", "set", writer_mount / "artifacts", "--write-once")
    if os.environ.get("CASE") == "spooled":
        set_program_name(SPOOLED_PROGRAM)
    content = os.urandom(2 * HALF_SIZE)
    descriptor = os.open(writer_mount / "artifacts/job/image", os.O_WRONLY | os.O_CREAT, 0o644)
    os.write(descriptor, content[:HALF_SIZE])
    directory = (writer_mount if HAS_TRIGGER else reader_mount) / "artifacts"
    clone = subprocess.Popen([CAPFS, "clone", directory / ("job" if IS_TREE else "job/image"), directory / "release"])
    with contextlib.suppress(subprocess.TimeoutExpired):
        clone.wait(4)
    write_outcome = get_outcome(os.write, descriptor, content[HALF_SIZE:])
    os.close(descriptor)
    exit_status = clone.wait(20)
    state = describe_content(reader_mount / "artifacts" / ("release/image" if IS_TREE else "release"), content)
    return Result(state == "intact" and exit_status == 0, "an intact clone",
                  f"exit_status={exit_status}, clone={state}, second_write={write_outcome}")


run_reproduction(check_behavior, *WRITE_ONLY_DEV_OPTIONS)
