#!/usr/bin/env python3
"""Writing a program fails with ETXTBSY while another mount runs it, so `cp -f` and a linker replace the file."""
import os
import shutil
import subprocess
from pathlib import Path

from harness import Cluster, Result, compare_values, get_outcome, run_command, run_reproduction, wait_until


def open_as_linker(path: Path) -> str:
    os.close(os.open(path, os.O_RDWR | os.O_CREAT))
    return "opened"


def check_behavior(cluster: Cluster) -> Result:
    path, link_path = cluster.mounts[0] / "program", cluster.mounts[0] / "link"
    shutil.copy("/bin/cat", path)
    with subprocess.Popen(["cat"], executable=cluster.mounts[1] / "program", stdin=subprocess.PIPE,
                          stdout=subprocess.PIPE) as process:
        actual = [get_outcome(open_as_linker, path), get_outcome(os.truncate, path, path.stat().st_size)]
        os.link(path, link_path)
        actual.append(get_outcome(open_as_linker, link_path))
        run_command("cp", "-f", "/bin/true", path)
        actual += [path.samefile(link_path), process.communicate(b"output")[0]]
    wait_until(lambda: get_outcome(open_as_linker, link_path) == "opened")
    return compare_values(["ETXTBSY", "ETXTBSY", "ETXTBSY", False, b"output", "opened"],
                          [*actual, get_outcome(open_as_linker, link_path)])


run_reproduction(check_behavior, "--shards", "1")
