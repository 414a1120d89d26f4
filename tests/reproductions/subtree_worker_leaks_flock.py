#!/usr/bin/env python3
# Expected failure: KB125
"""A worker with a --subtree certificate runs `flock FILE true` under read_capabilities = "superset". No fault occurs.

Promises: N10 and N1 (a flock ends with the last close of its descriptor; see docs/posix.md, Locks).
Correct: the same worker and another one each get the lock within 10 s after the first process has exited.
Without the trigger, the cluster keeps read_capabilities = "logged".
"""
import os
import time

from harness import compare_values, describe_exit, run_command, run_reproduction, write_synced
from support_metadata import restart_metadata_servers, start_restricted_mount

LOCK_TIMEOUT_SECONDS = "10"
LOCALITY_PERIOD_SECONDS = 11


def check_behavior(cluster):
    if not os.environ.get("WITHOUT_TRIGGER"):
        cluster.cluster_file.write_text('read_capabilities = "superset"\n' + cluster.cluster_file.read_text())
        restart_metadata_servers(cluster)
    team_directory = cluster.mounts[0] / "team"
    team_directory.mkdir()
    write_synced(team_directory / "other-file", b"")
    worker = start_restricted_mount(cluster, "team-worker", "--subtree", "/team")
    # This logged lookup gives the session a scope on the directory, so the next lookup needs no log entry.
    (worker / "other-file").stat()
    write_synced(team_directory / "build.lock", b"")
    time.sleep(LOCALITY_PERIOD_SECONDS)

    run_command("flock", worker / "build.lock", "true")
    actual = {name: describe_exit(run_command("flock", "--timeout", LOCK_TIMEOUT_SECONDS, directory / "build.lock",
                                              "true", check=False))
              for name, directory in (("other_worker", team_directory), ("same_worker", worker))}
    return compare_values(dict.fromkeys(actual, "ok"), actual)


run_reproduction(check_behavior, "--shards", "1", "--mounts", "1", "--data-servers", "1", "--data-replicas", "1")
