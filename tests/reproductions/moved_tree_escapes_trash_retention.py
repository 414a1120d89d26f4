#!/usr/bin/env python3
"""A tree that was published by a rename into a directory with a trash retention is restorable after `rm -r`.

With CASE=paused, the server of a shard in the middle of the tree is paused right after the rename, so the retention cannot
reach the bottom. A file that is removed there must be restorable, and one that is removed outside the tree must be purged.
"""
# Variant: CASE=paused
import os
import signal

from harness import (CAPFS, Cluster, Result, compare_values, describe_content, require_condition, run_command,
                     run_reproduction, wait_until, write_synced)
from support_operations import make_directory_on_shard, query_json
from support_trash import list_trash

# The scan takes several log entries for each level.
TREE_DEPTH = 150
MAX_ATTEMPT_COUNT = 10


def check_behavior(cluster: Cluster) -> Result:
    releases = cluster.mounts[0] / "releases"
    releases.mkdir()
    run_command(CAPFS, "policy", "set", releases, "--trash-retention", "7d")
    staging = (releases if os.environ.get("WITHOUT_TRIGGER") else cluster.mounts[0]) / "staging"
    (staging / "bin").mkdir(parents=True)
    write_synced(staging / "bin/program", b"content")
    staging.rename(releases / "version-1")

    def has_retention():
        return "trash-retention" in run_command(CAPFS, "policy", "get", releases / "version-1/bin").stdout

    # The servers pass the retention down in the background.
    if not wait_until(has_retention, 60):
        return Result(False, "the subdirectory inherits the retention", "no retention after timeout=60s")
    run_command("rm", "-r", releases / "version-1")
    run_command(CAPFS, "trash", "restore", releases / "version-1")
    return compare_values("intact", describe_content(cluster.mounts[1] / "releases/version-1/bin/program", b"content"))


def try_paused_scan(cluster: Cluster, attempt_index: int) -> Result | None:
    """Returns None if the scan has reached the bottom before the pause."""
    mount = cluster.mounts[0]
    leader_names = [shard["leader"] for shard in query_json(cluster, "status")["shards"]]
    require_condition(len(set(leader_names)) == 2, f"leader_names={leader_names}")
    releases, scratch, staging = (make_directory_on_shard(mount, f"{name}-{attempt_index}", 0)
                                  for name in ("releases", "scratch", "staging"))
    run_command(CAPFS, "policy", "set", releases, "--trash-retention", "7d")
    middle = staging.joinpath(*["d"] * TREE_DEPTH)
    middle.mkdir(parents=True)
    bottom = make_directory_on_shard(make_directory_on_shard(middle, "paused", 1), "bottom", 0)
    write_synced(bottom / "program", b"content")
    write_synced(scratch / "temporary", b"content")
    descriptor = os.open(bottom, os.O_RDONLY)
    staging.rename(releases / "version-1")
    cluster.send_signal(leader_names[1], signal.SIGSTOP)
    try:
        policy = run_command(CAPFS, "policy", "get", f"/proc/self/fd/{descriptor}", pass_fds=[descriptor]).stdout
        if "trash-retention" in policy:
            return None
        os.unlink("program", dir_fd=descriptor)
        (scratch / "temporary").unlink()
    finally:
        cluster.send_signal(leader_names[1], signal.SIGCONT)
    bottom = releases / "version-1" / bottom.relative_to(staging)
    is_reviewed = wait_until(lambda: not list_trash(scratch) and
                             all(row["expires"] > row["removed"] for row in list_trash(bottom)), 60)
    run_command(CAPFS, "trash", "restore", bottom / "program", check=False)
    return compare_values((True, "intact"), (is_reviewed, describe_content(bottom / "program", b"content")))


def check_paused_scan(cluster: Cluster) -> Result:
    results = (try_paused_scan(cluster, index) for index in range(MAX_ATTEMPT_COUNT))
    result = next((result for result in results if result is not None), None)
    require_condition(result is not None, f"the scan preceded the pause in each of attempt_count={MAX_ATTEMPT_COUNT}")
    return result


if os.environ.get("CASE") == "paused":
    run_reproduction(check_paused_scan, "--shards", "2", "--metadata-servers", "2", "--metadata-replicas", "1")
run_reproduction(check_behavior)
