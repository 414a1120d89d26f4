#!/usr/bin/env python3
"""Trees that `rm -rf` removes right after their move below a trash retention are restorable, on four shards.

Meanwhile a job removes trees in a directory without a retention. Correct: each moved tree returns whole, and the job's
entries leave the trash.
"""
import shutil
import threading

from harness import CAPFS, Cluster, Result, compare_values, run_command, run_reproduction, wait_until
from support_trash import list_trash

TREE_COUNT = 8
TREE_DEPTH = 40


def create_deep_tree(root):
    directory = root
    for level in range(TREE_DEPTH):
        directory.mkdir()
        (directory / "file").write_text(str(level))
        directory /= "d"


def read_tree(root):
    return {str(path.relative_to(root)): path.read_text() for path in root.rglob("file")}


def run_job(scratch, stop_event):
    while not stop_event.is_set():
        (scratch / "a/b").mkdir(parents=True)
        (scratch / "a/b/file").write_text("temporary")
        shutil.rmtree(scratch / "a")


def check_behavior(cluster: Cluster) -> Result:
    mount = cluster.mounts[0]
    releases, scratch = mount / "releases", cluster.mounts[1] / "scratch"
    releases.mkdir()
    scratch.mkdir()
    run_command(CAPFS, "policy", "set", releases, "--trash-retention", "7d")
    stop_event = threading.Event()
    job = threading.Thread(target=run_job, args=[scratch, stop_event], daemon=True)
    job.start()
    trees = [releases / f"tree-{index}" for index in range(TREE_COUNT)]
    for tree in trees:
        create_deep_tree(mount / "staging")
        expected_tree = read_tree(mount / "staging")
        (mount / "staging").rename(tree)
        run_command("rm", "-rf", tree)
    stop_event.set()
    job.join()
    is_scratch_purged = wait_until(lambda: not list_trash(scratch), 60)
    for tree in trees:
        run_command(CAPFS, "trash", "restore", tree)
    run_command(CAPFS, "fsck", "--cluster", cluster.cluster_file)
    return compare_values((True, []), (is_scratch_purged, [tree.name for tree in trees if read_tree(tree) != expected_tree]))


run_reproduction(check_behavior, "--shards", "4", timeout_seconds=300)
