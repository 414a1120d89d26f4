#!/usr/bin/env python3
"""SIGTERM, as at a reboot, saves the unsynced writes to the loop devices whose images are on the mount.

The images are idle, busy, nested, in another mount namespace, lazily unmounted, partitioned, or written as a raw device.
A second daemon gets the signal after a lazy unmount of its own mount.
Correct: another mount finds every write, later writes fail, and an image that is not on the mount stays writable.
"""
import contextlib
import os
import subprocess
from pathlib import Path

from harness import (MNT_DETACH, Cluster, Result, compare_values, describe_content, get_outcome, require_condition,
                     run_command, run_reproduction, unmount_path, write_synced)

CONTENT = os.urandom(64 << 10)
PARTITION_OFFSET = 1 << 20
SECTOR_SIZE = 512


def create_image(image: Path, size: str = "4M", offset: int = 0) -> None:
    run_command("mkfs.ext4", "-q", "-E", f"offset={offset},nodiscard", image, size)


def mount_image(cluster: Cluster, cleanup: contextlib.ExitStack, image: Path, *options: str) -> Path:
    root = cluster.make_local_directory(f"root-{len(os.listdir(cluster.base_directory))}")
    run_command("mount", *options, image, root)
    cleanup.callback(unmount_path, root, MNT_DETACH)
    return root


def attach_device(cleanup: contextlib.ExitStack, image: Path, *options: str) -> Path:
    device = Path(run_command("losetup", "--find", "--show", *options, image).stdout.strip())
    cleanup.callback(run_command, "losetup", "--detach", device)
    return device


def mount_partition(cluster: Cluster, cleanup: contextlib.ExitStack, image: Path) -> Path:
    create_image(image, offset=PARTITION_OFFSET)
    device = attach_device(cleanup, image, "--partscan")
    run_command("addpart", device, "1", str(PARTITION_OFFSET // SECTOR_SIZE), str((4 << 20) // SECTOR_SIZE))
    node = cluster.base_directory / "partition-node"
    run_command("mknod", node, "b", *Path(f"/sys/class/block/{device.name}p1/dev").read_text().strip().split(":"))
    return mount_image(cluster, cleanup, node)


def mount_in_new_namespace(cleanup: contextlib.ExitStack, image: Path, root: Path) -> Path:
    """Mounts `image` on `root` in a new mount namespace, and returns a path that leads there."""
    process = cleanup.enter_context(subprocess.Popen(
        ["unshare", "--mount", "sh", "-c", 'mount "$0" "$1" && echo mounted && exec cat', image, root],
        stdin=subprocess.PIPE, stdout=subprocess.PIPE))
    require_condition(process.stdout is not None and process.stdout.readline() == b"mounted\n", f"cannot mount {image}")
    return Path(f"/proc/{process.pid}/root{root}")


def check_behavior(cluster: Cluster) -> Result:
    worker, detached_worker = cluster.make_local_directory("worker"), cluster.make_local_directory("detached-worker")
    daemons = [cluster.start_mount(path.name, path) for path in (worker, detached_worker)]
    with contextlib.ExitStack() as cleanup:
        def open_file(path: Path, flags: int) -> int:
            descriptor = os.open(path, flags)
            cleanup.callback(os.close, descriptor)
            return descriptor

        def mount_new_image(image: Path, size: str = "4M") -> Path:
            create_image(image, size)
            return mount_image(cluster, cleanup, image)

        roots = {name: mount_new_image(worker / name) for name in ("idle", "busy", "lazy")}
        roots["outer"] = mount_new_image(worker / "outer", "16M")
        roots["nested"] = mount_new_image(roots["outer"] / "nested")
        roots["detached"] = mount_new_image(detached_worker / "detached")
        roots["partition"] = mount_partition(cluster, cleanup, worker / "partition")
        # Its path starts with that of the mount point.
        unrelated_root = mount_new_image(cluster.base_directory / "worker.image")
        create_image(worker / "namespace")
        roots["namespace"] = mount_in_new_namespace(cleanup, worker / "namespace", cluster.make_local_directory("namespace"))
        write_synced(worker / "raw", bytes(len(CONTENT)))
        os.write(open_file(attach_device(cleanup, worker / "raw"), os.O_WRONLY), CONTENT)
        for root in roots.values():
            (root / "file").write_bytes(CONTENT)
        busy_file = open_file(roots["busy"] / "file", os.O_WRONLY)
        open_file(roots["lazy"], os.O_RDONLY)
        require_condition(unmount_path(roots["lazy"], MNT_DETACH) and unmount_path(detached_worker, MNT_DETACH),
                          "a lazy unmount has failed")

        for daemon in daemons:
            daemon.terminate()
        actual = {"exit_statuses": [daemon.wait() for daemon in daemons],
                  "busy_write": get_outcome(os.write, busy_file, b"late"),
                  "unrelated_write": get_outcome((unrelated_root / "file").write_bytes, b"late")}
        expected = {"exit_statuses": [0, 0], "busy_write": "EIO", "unrelated_write": 4}
        for name in ("idle", "namespace", "partition"):
            actual[f"is_{name}_read_only"] = bool(os.statvfs(roots[name]).f_flag & os.ST_RDONLY)
            expected[f"is_{name}_read_only"] = True

        reader = cluster.mounts[0]
        actual["raw"], expected["raw"] = describe_content(reader / "raw", CONTENT), "intact"
        for name in roots:
            options = f"loop,offset={PARTITION_OFFSET if name == 'partition' else 0}"
            # The copy may be changed by the replay of its journal.
            image = cluster.base_directory / f"{name}.copy"
            if run_command("cp", (roots["outer"] if name == "nested" else reader) / name, image, check=False).returncode:
                actual[name] = "unreadable image"
            else:
                roots[name] = mount_image(cluster, cleanup, image, "-o", options)
                actual[name] = describe_content(roots[name] / "file", CONTENT)
            expected[name] = "intact"
    return compare_values(expected, actual)


run_reproduction(check_behavior, "--shards", "1", "--mounts", "1")
