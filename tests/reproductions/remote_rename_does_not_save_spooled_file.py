#!/usr/bin/env python3
"""Another mount renames a spooled file over a saved one. Then the writer's daemon is killed.

Correct (docs/consistency.md): a rename that returns has saved its source, so `capfs recover` restores every byte that
was written before it. A rename that fails or waits keeps the destination. WITHOUT_TRIGGER=1 renames on the writer's mount.
"""
import os
import signal

from harness import (CAPFS, ChildCall, Cluster, Result, describe_content, require_condition, run_command,
                     run_reproduction, write_synced)
from support_operations import HAS_TRIGGER
from support_spooling import DEV_OPTIONS, create_file, generate_bytes, prepare_directories, read_metric


def check_behavior(cluster: Cluster) -> Result:
    local, remote = prepare_directories(cluster)
    write_synced(remote / "final", b"previous")
    content = generate_bytes(300_000)
    os.write(create_file(local / "temporary"), content)
    require_condition(read_metric(local, "capfs_fuse_spooled_files_total") == 1, "the file is not spooled")
    directory = remote if HAS_TRIGGER else local
    rename_error = ChildCall(os.rename, directory / "temporary", directory / "final").wait_for_outcome(20)
    cluster.stop_process("client-0", signal.SIGKILL)
    cluster.start_process("client-0")
    run_command(CAPFS, "recover", remote / "final", check=False)
    outcome = describe_content(remote / "final", b"previous" if rename_error else content)
    return Result(outcome == "intact", "intact", f"{outcome}, rename_error={rename_error}")


run_reproduction(check_behavior, *DEV_OPTIONS)
