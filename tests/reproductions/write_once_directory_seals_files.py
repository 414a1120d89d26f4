#!/usr/bin/env python3
"""In a write-once directory, another mount's open waits for the creator's last writable mapping, and seals the file.

A listing, stat, chmod, a killed reader and `capfs recover` of a complete file neither wait nor seal.
"""
import mmap
import os
import subprocess

from harness import CAPFS, Cluster, Result, compare_values, get_outcome, run_command, run_reproduction, write_synced


def read_policy(directory: os.PathLike[str]) -> bytes:
    return subprocess.check_output([CAPFS, "policy", "get", directory])


def check_behavior(cluster: Cluster) -> Result:
    root, remote_root = (mount / "artifacts" for mount in cluster.mounts[:2])
    (root / "existing").mkdir(parents=True)
    run_command(CAPFS, "policy", "set", remote_root, "--write-once")
    (root / "existing/new").mkdir()
    path, remote_path = root / "existing/new/file", remote_root / "existing/new/file"
    checks: list[tuple[object, object]] = [(b"write-once: on\n", read_policy(remote_path.parent))]

    write_synced(path, b"first")
    run_command("ls", "-lR", remote_root)
    run_command(CAPFS, "recover", "--recursive", remote_root)
    checks.append(("EPERM", get_outcome(write_synced, remote_path, b"other")))
    with open(path, "r+b") as file:
        mapping = mmap.mmap(file.fileno(), 0)
    with subprocess.Popen(["cat", remote_path], stdout=subprocess.PIPE) as reader, mapping:
        checks.append((124, run_command("timeout", "1", "cat", remote_path, check=False).returncode))
        run_command("ls", "-lR", remote_root)
        remote_path.chmod(0o640)
        checks.append((5, remote_path.stat().st_size))
        mapping[:] = b"final"
        mapping.close()
        checks.append((b"final", reader.communicate()[0]))

    checks.append(("EPERM", get_outcome(write_synced, path, b"later")))
    run_command(CAPFS, "recover", "--recursive", root)
    run_command(CAPFS, "policy", "set", root, "--no-write-once")
    checks.append((b"write-once: off\n", read_policy(remote_path.parent)))
    checks.append(("EPERM", get_outcome(os.truncate, path, 0)))
    run_command("cp", "-f", "/dev/null", remote_path)
    checks.append((b"", path.read_bytes()))
    for arguments in (["set", root], ["set", path, "--write-once"], ["get", cluster.make_local_directory("local")]):
        checks.append((1, run_command(CAPFS, "policy", *arguments, check=False).returncode))
    return compare_values(*zip(*checks))


run_reproduction(check_behavior, "--shards", "3")
