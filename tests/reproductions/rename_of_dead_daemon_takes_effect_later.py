#!/usr/bin/env python3
# Expected failure: KB480 (race)
"""A rename that waits for a paused holder, and fails because its daemon is killed, takes no effect afterwards."""
import os
import re
import signal

from harness import (CAPFS, ChildCall, Cluster, Result, compare_values, require_condition, run_command,
                     run_reproduction, wait_until, write_synced)


def has_waiter(cluster: Cluster) -> bool:
    status = run_command(CAPFS, "status", "--json", "--cluster", cluster.cluster_file, check=False).stdout
    return re.search(r'"waiting_request_count":\s*[1-9]', status) is not None


def check_behavior(cluster: Cluster) -> Result:
    writer, reader = cluster.mounts
    write_synced(writer / "published", b"old")
    write_synced(writer / "temporary", b"new")
    (reader / "published").read_bytes()
    cluster.send_signal("client-1", signal.SIGSTOP)
    rename = ChildCall(os.rename, writer / "temporary", writer / "published")
    require_condition(wait_until(lambda: has_waiter(cluster)), "the rename does not wait")
    if not os.environ.get("WITHOUT_TRIGGER"):
        # As after a failure of the cache disk, nothing on the worker ends its session.
        (cluster.get_state_directory("client-0") / "sessions").unlink()
    cluster.send_signal("client-0", signal.SIGKILL)
    outcome = rename.wait_for_outcome(60)
    log_path = cluster.directory / "log" / "client-0.log"
    wait_until(lambda: "sessions of the dead mount daemon" in log_path.read_text())
    is_waiting = has_waiter(cluster)
    cluster.send_signal("client-1", signal.SIGCONT)
    require_condition(wait_until(lambda: not has_waiter(cluster), 60), "the rename still waits")
    return compare_values(False, outcome is not None and is_waiting and (reader / "published").read_bytes() == b"new")


run_reproduction(check_behavior, "--shards", "1", "--lease", "30s")
