#!/usr/bin/env python3
"""KB823: once a `stat` on one mount has seen the times that a `rename` sets, no later `stat` sees older ones (R8).

One process renames a file in a loop. Another calls `fstat` on the other mount, and then on the renaming mount.
CASE=directory examines the file's directory. With WITHOUT_TRIGGER=1, the two calls are in the opposite order.
"""
# Expected failure: KB823 (race)
import os

from harness import run_reproduction, write_synced
from support_attribute_order import check_value_order


def check_behavior(cluster):
    directory = cluster.mounts[0] / "directory"
    directory.mkdir()
    write_synced(directory / "link-0", b"content")
    os.link(directory / "link-0", directory / "file")
    return check_value_order(cluster, "directory" if os.environ.get("CASE") == "directory" else "directory/file",
                             lambda _, value: os.rename(directory / f"link-{value - 1}", directory / f"link-{value}"),
                             lambda descriptor: os.fstat(descriptor).st_ctime_ns)


run_reproduction(check_behavior, "--shards", "1")
