#!/usr/bin/env python3
"""H3, H22: what `rm` took from a directory is restorable for that directory's retention.

`project/releases` has a retention of 7 days, and `project` one of 3 s, which stands for the default of 24 hours.
The trigger is that `rm -r` also removes `project`. WITHOUT_TRIGGER=1 removes only `project/releases`.
It is correct if the file can be restored after 8 s, or if `rm` refuses to remove `project`.
With CASE=tree, `capfs remove` takes `project`.
"""
# Variant: CASE=tree
import os
import time

from harness import (CAPFS, Cluster, Result, compare_values, describe_content, run_command, run_reproduction,
                     write_synced)


def check_behavior(cluster: Cluster) -> Result:
    project = cluster.mounts[0] / "project"
    (project / "releases").mkdir(parents=True)
    run_command(CAPFS, "policy", "set", project, "--trash-retention", "3s")
    run_command(CAPFS, "policy", "set", project / "releases", "--trash-retention", "7d")
    write_synced(project / "releases/image", b"content")
    command = (CAPFS, "remove") if os.environ.get("CASE") == "tree" else ("rm", "-r")
    run_command(*command, project / "releases" if os.environ.get("WITHOUT_TRIGGER") else project, check=False)
    time.sleep(8)
    for path in (project, project / "releases"):
        if not path.exists():
            print(run_command(CAPFS, "trash", "restore", path, check=False).stdout, end="")
    return compare_values("intact", describe_content(cluster.mounts[1] / "project/releases/image", b"content"))


run_reproduction(check_behavior)
