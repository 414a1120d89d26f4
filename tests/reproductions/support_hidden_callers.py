"""Starts a daemon in its own PID namespace, so that it cannot inspect its callers."""
from pathlib import Path

from harness import Cluster, require_condition


def start_mount_with_hidden_callers(cluster: Cluster) -> Path:
    mount_point: Path = cluster.make_local_directory("mount")
    prefix = ["unshare", "--pid", "--fork", "--kill-child", "sh", "-c", 'exec "$0" "$@" --allow-stale-end-of-file']
    require_condition(cluster.start_mount("container", mount_point, prefix),
                      "the mount in a new PID namespace has failed")
    return mount_point
