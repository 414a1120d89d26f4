#!/usr/bin/env python3
"""A job in a runc container uses a bind mount of the host's mount, as docs/containers.md describes.

Correct: as an unprivileged user in its own namespaces, it reads another mount's buffered writes, and then an append to
the file that it has open. The other mount reads the job's output, with the job's user ID, without an fsync.
"""
import json
import os
import subprocess
from pathlib import Path

from harness import Cluster, Result, compare_values, run_reproduction

USER_ID = 1000
JOB = "exec 3</work/input; cat <&3; read -r reply; cat <&3; echo result >/work/output"


def make_bind_mount(source: Path, destination: str, access: str) -> dict:
    return {"source": str(source), "destination": destination, "type": "bind", "options": ["bind", access]}


def create_bundle(cluster: Cluster, work_directory: Path) -> Path:
    bundle = cluster.make_local_directory("bundle")
    (bundle / "root").mkdir(mode=0o755)
    system_paths = [Path("/", name) for name in ("usr", "bin", "lib", "lib64")]
    (bundle / "config.json").write_text(json.dumps({
        "ociVersion": "1.0.2",
        "root": {"path": "root"},
        "process": {"args": ["sh", "-ec", JOB], "cwd": "/", "env": ["PATH=/usr/bin:/bin"],
                    "user": {"uid": USER_ID, "gid": USER_ID}},
        "mounts": [{"source": "proc", "destination": "/proc", "type": "proc"},
                   {"source": "tmpfs", "destination": "/dev", "type": "tmpfs"},
                   *(make_bind_mount(path, str(path), "ro") for path in system_paths if path.exists()),
                   make_bind_mount(work_directory, "/work", "rw")],
        "linux": {"namespaces": [{"type": name} for name in ("pid", "mount", "ipc", "uts", "network")]}}))
    return bundle


def check_behavior(cluster: Cluster) -> Result:
    remote_directory, work_directory = (mount / "work" for mount in cluster.mounts)
    remote_directory.mkdir()
    os.chown(remote_directory, USER_ID, USER_ID)
    descriptor = os.open(remote_directory / "input", os.O_CREAT | os.O_WRONLY | os.O_APPEND, 0o644)
    os.write(descriptor, b"first\n")
    bundle = create_bundle(cluster, work_directory)
    command = ["runc", "--root", bundle / "state", "run", "--bundle", bundle, f"capfs-test-{os.urandom(4).hex()}"]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0) as job:
        first_line = job.stdout.readline()
        os.write(descriptor, b"second\n")
        second_line = job.communicate(b"\n")[0]
    output = remote_directory / "output"
    return compare_values(
        {"exit_status": 0, "input": b"first\nsecond\n", "output": (b"result\n", USER_ID)},
        {"exit_status": job.returncode, "input": first_line + second_line,
         "output": output.exists() and (output.read_bytes(), output.stat().st_uid)})


run_reproduction(check_behavior)
