#!/usr/bin/env python3
"""A daemon that needs --allow-ineffective-syncfs is killed after a job has closed a file.

Correct: the file is intact, because close has saved it.
"""
import os

from harness import Cluster, Result, compare_values, describe_content, require_condition, run_reproduction

CONTENT = b"content"
COMMAND_PREFIX = ["setpriv", "--bounding-set=-mknod",
                  "sh", "-c", 'exec "$0" "$@" --allow-ineffective-syncfs --write-back-delay 10m']


def check_behavior(cluster: Cluster) -> Result:
    path = cluster.make_local_directory("mount") / "file"
    daemon = cluster.start_mount("worker", path.parent, COMMAND_PREFIX)
    require_condition(daemon is not None, "the client has not mounted")
    descriptor = os.open(path, os.O_WRONLY | os.O_CREAT)
    os.write(descriptor, CONTENT)
    # Closing a duplicate sends no RELEASE, which could start a background commit.
    os.close(os.dup(descriptor))
    daemon.kill()
    return compare_values("intact", describe_content(cluster.mounts[0] / "file", CONTENT))


run_reproduction(check_behavior, "--shards", "1", "--mounts", "1", "--lease", "5s")
