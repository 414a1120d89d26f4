#!/usr/bin/env python3
# Expected failure: KB851 (race)
"""KB851: once a `stat` on one mount has seen a new size, no later `stat` on any mount sees an older one (R8).

One process extends a file with `truncate` in steps. Another calls `fstat` on the other mount, and then on the changing
mount. With WITHOUT_TRIGGER=1, the two calls are in the opposite order.
"""
import os

from harness import run_reproduction, write_synced
from support_attribute_order import check_value_order


def check_behavior(cluster):
    write_synced(cluster.mounts[0] / "file", b"")
    return check_value_order(cluster, "file", os.truncate, lambda descriptor: os.fstat(descriptor).st_size)


run_reproduction(check_behavior, "--shards", "1")
