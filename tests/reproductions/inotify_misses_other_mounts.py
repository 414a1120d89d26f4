#!/usr/bin/env python3
# Expected failure: KB139
"""An inotify watch of a directory reports a file that another mount creates.

Correct: an event within 5 s, or a failing inotify_add_watch().
WITHOUT_TRIGGER=1 creates the file on the watching mount.
"""
import os
import select

from harness import LIBC, Result, run_reproduction, write_synced

HAS_TRIGGER = os.environ.get("WITHOUT_TRIGGER") != "1"
IN_CREATE = 0x100


def check_behavior(cluster):
    descriptor = LIBC.inotify_init()
    is_watching = LIBC.inotify_add_watch(descriptor, bytes(cluster.mounts[1]), IN_CREATE) >= 0
    write_synced(cluster.mounts[0 if HAS_TRIGGER else 1] / "file", b"content")
    has_event = bool(select.select([descriptor], [], [], 5)[0])
    return Result(has_event or not is_watching, "an event or an error",
                  f"has_event={has_event} is_watching={is_watching}")


run_reproduction(check_behavior, has_control=True)
