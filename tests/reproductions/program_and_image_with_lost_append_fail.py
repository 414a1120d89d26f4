#!/usr/bin/env python3
"""A program and a disk image whose last append is lost can still be executed and read through a loop device."""
import os
import shutil
import signal
from pathlib import Path

from harness import (Cluster, Result, compare_values, describe_content, describe_exit, get_outcome, require_condition,
                     run_command, run_reproduction, write_synced)

PADDED_SIZE = 1 << 20


def check_behavior(cluster: Cluster) -> Result:
    content = Path(shutil.which("true") or "").read_bytes().ljust(PADDED_SIZE, b"x")
    source, path = cluster.mounts[0] / "file", cluster.mounts[1] / "file"
    write_synced(source, content)
    source.chmod(0o755)
    os.pwrite(os.open(source, os.O_WRONLY), b"lost", PADDED_SIZE)
    cluster.send_signal("client-0", signal.SIGKILL)
    require_condition(get_outcome(path.read_bytes) == "EIO", "the append is not lost")
    actual = {"exec": get_outcome(lambda: describe_exit(run_command(path, check=False)))}
    for name, options in (("loop", []), ("direct_loop", ["--direct-io=on"])):
        device = Path(run_command("losetup", "--find", "--show", "--read-only", *options, path).stdout.split()[-1])
        actual[name] = describe_content(device, content)
        run_command("losetup", "--detach", device)
    return compare_values({"exec": "ok", "loop": "intact", "direct_loop": "intact"}, actual)


run_reproduction(check_behavior, "--shards", "1", "--lease", "3s", "--write-back-delay", "60s")
