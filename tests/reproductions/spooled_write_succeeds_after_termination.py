#!/usr/bin/env python3
# Expected failure: KB824
# Variant: CASE=kill
"""KB824: after its daemon has exited, a write to a spooled file fails (K4, W15).

The daemon gets SIGTERM; with CASE=kill, SIGKILL. With WITHOUT_TRIGGER=1, the writer is not a spooled program.
"""
import os
import signal
import time

from harness import Result, get_outcome, run_reproduction
from support_operations import HAS_TRIGGER
from support_spooling import WRITE_ONLY_DEV_OPTIONS, prepare_directories, set_program_name


def check_behavior(cluster):
    directory, _ = prepare_directories(cluster)
    if not HAS_TRIGGER:
        set_program_name("ordinary")
    descriptor = os.open(directory / "archive", os.O_WRONLY | os.O_CREAT, 0o644)
    os.write(descriptor, b"a" * 5000)
    cluster.stop_process("client-0", signal.SIGKILL if os.environ.get("CASE") == "kill" else signal.SIGTERM)
    time.sleep(3)
    outcome = get_outcome(os.write, descriptor, b"b" * 5000)
    return Result(outcome in ("EIO", "ENOTCONN"), "EIO or ENOTCONN",
                  f"write={outcome}, close={get_outcome(os.close, descriptor)}")


run_reproduction(check_behavior, *WRITE_ONLY_DEV_OPTIONS)
