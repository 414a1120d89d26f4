#!/usr/bin/env python3
"""A tree that was published by a rename into a directory with a trash retention is restorable after `rm -r`."""
import os

from harness import (CAPFS, Cluster, Result, compare_values, describe_content, run_command, run_reproduction,
                     wait_until, write_synced)
from support_trash import list_trash


def check_behavior(cluster: Cluster) -> Result:
    releases = cluster.mounts[0] / "releases"
    releases.mkdir()
    run_command(CAPFS, "policy", "set", releases, "--trash-retention", "7d")
    staging = (releases if os.environ.get("WITHOUT_TRIGGER") else cluster.mounts[0]) / "staging"
    (staging / "bin").mkdir(parents=True)
    write_synced(staging / "bin/program", b"content")
    staging.rename(releases / "version-1")

    def is_probe_kept():
        (releases / "version-1/bin/probe").touch()
        (releases / "version-1/bin/probe").unlink()
        return list_trash(releases)

    # The servers pass the retention down in the background.
    wait_until(is_probe_kept, 60)
    run_command("rm", "-r", releases / "version-1")
    run_command(CAPFS, "trash", "restore", releases / "version-1")
    return compare_values("intact", describe_content(cluster.mounts[1] / "releases/version-1/bin/program", b"content"))


run_reproduction(check_behavior)
