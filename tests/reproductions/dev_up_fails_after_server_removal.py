#!/usr/bin/env python3
"""`dev up` restarts a dev cluster after the procedure "Drain and remove servers".

Correct: `dev up` exits with 0, and the file is intact. WITHOUT_TRIGGER=1 only drains the server.
"""
import time

from harness import CAPFS, Result, describe_content, run_command, run_reproduction, write_synced
from support_operations import HAS_TRIGGER, run_administrator_command

CONTENT = b"x" * 100_000


def check_behavior(cluster):
    path = cluster.mounts[0] / "file"
    write_synced(path, CONTENT)
    run_administrator_command(cluster, "server", "drain", "data-0", "--wait")
    if HAS_TRIGGER:
        run_administrator_command(cluster, "server", "remove", "data-0")
        time.sleep(2)
        run_administrator_command(cluster, "certificate", "revoke", "data-0")
    cluster.cluster_file.write_text(run_administrator_command(cluster, "config").stdout)
    run_command(CAPFS, "dev", "down", cluster.directory)
    result = run_command(CAPFS, "dev", "up", cluster.directory, check=False, timeout=100)
    print(result.stdout, end="")
    state = describe_content(path, CONTENT)
    return Result(result.returncode == 0 and state == "intact", "exit status 0 and an intact file",
                  f"exit status {result.returncode}, and the file is {state}")


run_reproduction(check_behavior, "--mounts", "1", "--data-servers", "4")
