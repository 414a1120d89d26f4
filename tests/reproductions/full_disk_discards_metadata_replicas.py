#!/usr/bin/env python3
"""A full disk must not make a metadata server discard its intact replica.

The three metadata servers restart on ext4 disks that have 84 KiB left.
Any call may block or fail while the disks are full. After space is freed, a synced file must be intact.
WITHOUT_TRIGGER=1 leaves the disks with free space.

The small --store-cache-size only shortens the time in which RocksDB's MANIFEST grows beyond 84 KiB.
"""
import os
import shutil
import subprocess
import time
from pathlib import Path

from harness import (CAPFS, ChildCall, Cluster, Result, compare_values, describe_content, require_condition, run_command,
                     run_reproduction, wait_until, write_synced)

SERVER_NAMES = [f"metadata-{index}" for index in range(3)]
FREE_BYTES = 84 << 10
# With this seed, ext4 lists CURRENT before MANIFEST-000005, as with half of all seeds.
HASH_SEED = "00000000-0000-0000-0000-000000000001"
CONTENT = b"synced content"


def mount_ext4_disk(cluster: Cluster, name: str) -> None:
    """Moves the state directory of the stopped server `name` to a new ext4 file system."""
    state_directory, image_path = cluster.get_state_directory(name), cluster.base_directory / f"{name}.image"
    run_command("mkfs.ext4", "-q", "-b", "4096", "-m", "0", "-E", f"hash_seed={HASH_SEED}", "-d", state_directory, image_path, "300M")
    shutil.rmtree(state_directory)
    state_directory.mkdir()
    run_command("mount", "-o", "loop", image_path, state_directory)


def start_server(cluster: Cluster, name: str) -> subprocess.Popen[bytes]:
    with open(cluster.directory / "log" / f"{name}.log", "a") as log_file:
        return subprocess.Popen(
            [CAPFS, "metadata-server", "--cluster", cluster.cluster_file, "--name", name, "--store-cache-size", "1MiB",
             "--state-directory", cluster.get_state_directory(name)], stdout=log_file, stderr=log_file)


def get_manifest_size(cluster: Cluster, name: str) -> int:
    try:
        paths = cluster.get_state_directory(name).glob("shard-0/state/snapshots/0*/MANIFEST-*")
        return max((path.stat().st_size for path in paths), default=0)
    except FileNotFoundError:
        return 0


def write_inline_data(path: Path, block_count: int) -> None:
    """Saves `block_count` blocks of 4 KiB. Each is alone in its mebibyte, and so is stored in the metadata."""
    with open(path, "wb", buffering=0) as file:
        for index in range(block_count):
            os.pwrite(file.fileno(), os.urandom(16) * 256, index << 20)
        os.fsync(file.fileno())


def cause_snapshots(cluster: Cluster) -> None:
    """Writes until the snapshot of each replica has a MANIFEST above FREE_BYTES. A snapshot follows 64 MiB of log."""
    def has_large_manifests() -> bool:
        return all(get_manifest_size(cluster, name) > FREE_BYTES + 8192 for name in SERVER_NAMES)

    for _ in range(6):
        write_inline_data(cluster.mounts[0] / "inline-data", 17_000)
        if wait_until(has_large_manifests, 2):
            break
    require_condition(has_large_manifests(), f"a snapshot's MANIFEST does not exceed free_bytes={FREE_BYTES}")


def fill_disk(directory: Path) -> None:
    """Leaves FREE_BYTES after the removal of the working store, which is the first step of each start."""
    for store_directory in (directory / "shard-0" / "stores").iterdir():
        shutil.rmtree(store_directory)
    run_command("sync", "-f", directory)
    run_command("fallocate", "-l", str(shutil.disk_usage(directory).free - FREE_BYTES), directory / "filler")


def check_behavior(cluster: Cluster) -> Result:
    for name in SERVER_NAMES:
        cluster.stop_process(name)
        mount_ext4_disk(cluster, name)
    servers = [start_server(cluster, name) for name in SERVER_NAMES]
    write_synced(cluster.mounts[0] / "file", CONTENT)
    cause_snapshots(cluster)

    for server in servers:
        server.terminate()
    for name, server in zip(SERVER_NAMES, servers):
        server.wait()
        if not os.environ.get("WITHOUT_TRIGGER"):
            fill_disk(cluster.get_state_directory(name))
    for name in SERVER_NAMES:
        start_server(cluster, name)
    time.sleep(3)
    discarded_names = [name for name in SERVER_NAMES if (cluster.get_state_directory(name) / "shard-0" / "damaged").exists()]
    for name in SERVER_NAMES:
        (cluster.get_state_directory(name) / "filler").unlink(missing_ok=True)

    content = ChildCall(describe_content, cluster.mounts[1] / "file", CONTENT).wait_for_outcome(20)
    if content != "intact":
        print(run_command("grep", "-h", "damaged", cluster.directory / "log" / "metadata-0.log", check=False).stdout)
        print(run_command(CAPFS, "status", "--cluster", cluster.cluster_file, check=False).stdout)
    return compare_values({"file": "intact", "discarded_replicas": []}, {"file": content, "discarded_replicas": discarded_names})


if __name__ == "__main__":
    run_reproduction(check_behavior, "--shards", "1")
