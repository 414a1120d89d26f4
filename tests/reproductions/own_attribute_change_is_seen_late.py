#!/usr/bin/env python3
"""KB823: once a `stat` on one mount has seen a new attribute, no later `stat` on any mount sees an older one (R8).

One process raises a file's modification time in steps. Another calls `fstat` on the other mount, and then on the
changing mount. CASE=owner raises the user ID instead, CASE=link the link count, and CASE=extended an extended attribute.
With WITHOUT_TRIGGER=1, the two calls are in the opposite order.
"""
# Variant: CASE=link
# Variant: CASE=extended
import os

from harness import run_reproduction, write_synced
from support_attribute_order import check_value_order

CASE = os.environ.get("CASE", "time")
RAISE_VALUE, READ_VALUE = {
    "time": (lambda path, value: os.utime(path, ns=(value, value)), lambda descriptor: os.fstat(descriptor).st_mtime_ns),
    "owner": (lambda path, value: os.chown(path, value, -1), lambda descriptor: os.fstat(descriptor).st_uid),
    "link": (lambda path, value: os.link(path, f"{path}-{value}"), lambda descriptor: os.fstat(descriptor).st_nlink),
    "extended": (lambda path, value: os.setxattr(path, "user.value", b"%d" % value),
                 lambda descriptor: int(os.getxattr(descriptor, "user.value")))}[CASE]


def check_behavior(cluster):
    path = cluster.mounts[0] / "file"
    write_synced(path, b"content")
    RAISE_VALUE(path, 0)
    return check_value_order(cluster, "file", RAISE_VALUE, READ_VALUE)


run_reproduction(check_behavior, "--shards", "1")
