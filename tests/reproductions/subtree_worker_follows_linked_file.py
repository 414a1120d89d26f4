#!/usr/bin/env python3
"""A worker's open file leaves its subtree in one of several ways, and is then overwritten. No fault.

Correct (S4): the worker cannot read the new content. WITHOUT_TRIGGER=1 omits the link outside the subtree.
"""
import os
import time

from harness import Cluster, Result, get_outcome, run_reproduction, write_synced
from support_certificates import start_restricted_mount
from support_operations import HAS_TRIGGER, make_directory_on_shard


def check_behavior(cluster: Cluster) -> Result:
    root = cluster.mounts[0]
    team = make_directory_on_shard(root, "team", 0)
    mount = start_restricted_mount(cluster, "team", ["--subtree", f"/{team.name}"])
    descriptors = {}
    for shard_id in (0, 1):
        for variant in ("move", "move_remove", "move_replace", "move_link", "move_link_unlink", "move_twice"):
            name = f"{variant}-{shard_id}"
            private = make_directory_on_shard(root, name, shard_id)
            write_synced(team / name, b"public")
            descriptors[name] = os.open(mount / name, os.O_RDONLY)
            path = private / "file"
            os.rename(team / name, path)
            if HAS_TRIGGER and "link" in variant:
                os.link(path, private / "link")
            if HAS_TRIGGER and "unlink" in variant:
                (private / "link").unlink()
            if variant == "move_twice":
                path = path.rename(root / f"{name}-file")
                private.rmdir()
            write_synced(path, b"secret")
            if variant == "move_replace":
                write_synced(private / "new", b"new")
                os.rename(private / "new", path)
            if variant in ("move_remove", "move_replace"):
                path.unlink()
                private.rmdir()
    time.sleep(12)
    outcomes = {name: get_outcome(os.pread, descriptor, 6, 0) for name, descriptor in descriptors.items()}
    return Result(b"secret" not in outcomes.values(), "errors", outcomes)


run_reproduction(check_behavior, "--mounts", "1", "--shards", "2")
