#!/usr/bin/env python3
"""`capfs clone` and cp pass no data through the client. A clone uses no space, and outlives its source and a crash.

A cloned tree keeps its attributes and links. A failed clone leaves no entry.
"""
import os
import signal
import stat
from pathlib import Path

from harness import (CAPFS, Cluster, Result, compare_values, describe_content, require_condition, run_command,
                     run_reproduction, wait_until, write_synced)

MIB = 1 << 20


def read_metric(mount: Path, name: str) -> float:
    lines = run_command(CAPFS, "metrics", mount).stdout.splitlines()
    return sum(float(line.split()[-1]) for line in lines if line.startswith(f"capfs_client_{name}_bytes_total"))


def describe_tree(root: Path) -> dict[Path, object]:
    description: dict[Path, object] = {}
    for path in [root, *root.rglob("*")]:
        status = path.lstat()
        content = hash(path.read_bytes()) if stat.S_ISREG(status.st_mode) else path.is_symlink() and path.readlink()
        attributes = {name: os.getxattr(path, name) for name in os.listxattr(path, follow_symlinks=False)}
        description[path.relative_to(root)] = (status.st_mode, status.st_uid, status.st_nlink, status.st_mtime_ns,
                                               content, attributes)
    return description


def check_behavior(cluster: Cluster) -> Result:
    origin, worker = cluster.mounts
    content = os.urandom(5 * MIB + 12345)
    for name in ("golden", "golden/nested", "job-0", "job-1", "job-2"):
        (origin / name).mkdir()
    write_synced(origin / "golden/image", content)
    write_synced(origin / "golden/small", b"small")
    os.link(origin / "golden/image", origin / "golden/nested/link")
    os.setxattr(origin / "golden/image", "user.name", b"value")
    os.chown(origin / "golden/image", 1234, 1234)
    os.mkfifo(origin / "golden/fifo")
    (origin / "golden/symlink").symlink_to("absent")
    (origin / "golden/nested").chmod(0o555)
    run_command(CAPFS, "policy", "set", origin / "job-2", "--write-once")
    expected_tree = describe_tree(origin / "golden")

    # The three directories are on different shards.
    for index in range(3):
        run_command(CAPFS, "clone", worker / "golden/image", worker / f"job-{index}/clone")
    run_command(CAPFS, "clone", worker / "golden", worker / "job-0/tree")
    checks: list[tuple[object, object]] = [(4 * len(content), read_metric(worker, "shared"))]
    for index in range(3):
        run_command("cp", worker / "golden/image", worker / f"job-{index}/copy")
    checks.append((5 * len(content), read_metric(worker, "shared")))
    checks.append((2 * len(content), read_metric(worker, "duplicated")))
    checks.append((0, read_metric(worker, "uploaded")))

    for source, destination in (("golden", "golden/nested/self"), ("golden", "job-1"), ("absent", "job-1/new")):
        checks.append((1, run_command(CAPFS, "clone", worker / source, worker / destination, check=False).returncode))
    checks.append((["clone", "copy"], sorted(os.listdir(worker / "job-1"))))
    with open(worker / "job-0/clone", "r+b") as file:
        file.write(b"changed")
        file.flush()
        os.fsync(file.fileno())
    checks.append((expected_tree, describe_tree(origin / "golden")))

    run_command("rm", "-r", origin / "golden")
    names = [f"{role}-{index}" for role in ("metadata", "data") for index in range(3)]
    for name in names:
        cluster.stop_process(name, signal.SIGKILL)
    for name in names:
        cluster.start_process(name)
    require_condition(wait_until(cluster.is_healthy, 90), "the cluster did not recover")
    run_command(CAPFS, "cache", "clear", origin)
    checks.append((expected_tree, describe_tree(origin / "job-0/tree")))
    checks.append(("intact", describe_content(origin / "job-0/clone", b"changed" + content[7:])))
    for name in ("job-1/clone", "job-2/clone", "job-0/copy", "job-1/copy", "job-2/copy"):
        checks.append(("intact", describe_content(origin / name, content)))
    checks.append((0, run_command(CAPFS, "fsck", "--cluster", cluster.cluster_file, check=False).returncode))
    return compare_values(*zip(*checks))


run_reproduction(check_behavior, "--shards", "3")
