#!/usr/bin/env python3
"""`expire --unused-for`, `--max-size` and `--unit-depth` remove whole units, least recently used first.

Four builds of 1 MiB each are written in order and cached on another mount, which later reads one file of the oldest.
Correct: that build stays whole, the others go in the order of their last use, and the trash returns them.
"""
import os
import time

from harness import Cluster, Result, compare_values, run_reproduction, wait_until, write_synced
from support_trash import run_capfs

BUILD_PATHS = ["a/1", "b/2", "a/3", "b/4"]


def check_behavior(cluster: Cluster) -> Result:
    top, remote_top = (mount / "cache" for mount in cluster.mounts)

    def expire(*options):
        result = run_capfs("expire", "/cache", "--cluster", cluster.cluster_file, *options)
        return result.returncode or [line for line in result.stdout.splitlines() if line.startswith("/")]

    for path in BUILD_PATHS:
        (top / path / "deep").mkdir(parents=True)
        for name in ["deep/read", "unread"]:
            write_synced(top / path / name, os.urandom(1 << 19))
        (remote_top / path / "deep/read").read_bytes()
    write_synced(top / "index", b"above the units")

    def use_build(path):
        def is_last_used():
            (remote_top / path / "deep/read").read_bytes()
            return expire("--max-size", "1", "--unit-depth", "2", "--dry-run")[-1] == f"/cache/{path}"

        wait_until(is_last_used, 30)

    for path in BUILD_PATHS[1:]:
        use_build(path)
    time.sleep(5)
    read_time = time.time()
    content = (remote_top / "a/1/deep/read").read_bytes()
    use_build("a/1")
    expected_order = [f"/cache/{path}" for path in ["b/2", "a/3", "b/4", "a/1"]]

    checks = [
        (expected_order, expire("--max-size", "1", "--unit-depth", "2", "--dry-run")),
        ([], expire("--unused-for", "1h", "--max-size", "5MiB", "--unit-depth", "2")),
        (["unread"], [os.path.basename(path) for path in expire("--max-size", "3700KiB", "--dry-run")]),
        (expected_order[:2], expire("--unused-for", "1h", "--max-size", "2100KiB", "--unit-depth", "2")),
        (["a/1", "b/4"], sorted(str(path.relative_to(remote_top)) for path in remote_top.glob("*/*"))),
        (0, run_capfs("trash", "restore", top / "b/2").returncode),
        (1 << 19, (remote_top / "b/2/unread").stat().st_size),
        (2, expire("--unit-depth", "2")),
        (1, expire("--older-than", "1s", "--unused-for", "1s")),
        (1, expire("--older-than", "1s", "--unit-depth", "2", "--no-trash"))]

    # The command measures the age from its own start, so only a quick one is sure to keep the build that was read.
    start_time = time.time()
    removed_paths = expire("--unused-for", f"{int((start_time - read_time + 3) * 1000)}ms", "--unit-depth", "2",
                           "--dry-run")
    is_quick = time.time() - start_time < 2.5
    checks.append((["/cache/b/4"], [path for path in removed_paths if is_quick or path == "/cache/b/4"]))
    checks.append((content, (top / "a/1/deep/read").read_bytes()))
    return compare_values([], [(expected, actual) for expected, actual in checks if expected != actual])


# A new leader would not know the uses of the last hour.
run_reproduction(check_behavior, "--shards", "2", "--metadata-servers", "1")
