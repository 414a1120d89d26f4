#!/usr/bin/env python3
# Slow: it makes 65,000 links
"""N9, H19: `link` gives EMLINK only for a file with 65,000 links, and a trashed link is not one of them.

A file has 64,001 names. Jobs link it and remove the link again, 2,000 times, as for a lock file.
The trigger is a trash retention on their directory. WITHOUT_TRIGGER=1 sets none.
"""
import os

from harness import (CAPFS, Cluster, Result, compare_values, get_outcome, run_command, run_reproduction,
                     write_synced)


def repeat_link(source, count):
    for _ in range(count):
        os.link(source, source.with_name("lock"))
        source.with_name("lock").unlink()
    return "ok"


def check_behavior(cluster: Cluster) -> Result:
    source = cluster.mounts[0] / "jobs/owner"
    source.parent.mkdir()
    if not os.environ.get("WITHOUT_TRIGGER"):
        run_command(CAPFS, "policy", "set", source.parent, "--trash-retention", "7d")
    write_synced(source, b"content")
    for index in range(64000):
        os.link(source, source.with_name(str(index)))
    return compare_values(("ok", 64001), (get_outcome(repeat_link, source, 2000), source.stat().st_nlink))


run_reproduction(check_behavior, "--shards", "1", "--mounts", "1", timeout_seconds=700)
