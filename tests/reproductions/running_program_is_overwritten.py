#!/usr/bin/env python3
"""As on a local file system, opening a program for writing fails with ETXTBSY while it runs from the same mount.

Otherwise `cp -f` and the mold linker overwrite the running code instead of replacing the file.
With WITHOUT_TRIGGER=1 the program has exited, and the open must succeed.
"""
import os
import shutil
import subprocess

from harness import compare_values, get_outcome, run_reproduction

HAS_TRIGGER = os.environ.get("WITHOUT_TRIGGER") != "1"


def open_for_writing(path):
    os.close(os.open(path, os.O_WRONLY))
    return "opened"


def check_behavior(cluster):
    actual = {}
    for name, writing_mount in zip(("written on this mount", "written on another mount"), cluster.mounts):
        shutil.copy("/bin/sleep", writing_mount / name)
        program_path = cluster.mounts[0] / name
        process = subprocess.Popen([program_path, "30" if HAS_TRIGGER else "0"])
        if not HAS_TRIGGER:
            process.wait()
        actual[name] = get_outcome(open_for_writing, program_path)
        process.kill()
        process.wait()
    return compare_values(dict.fromkeys(actual, "ETXTBSY" if HAS_TRIGGER else "opened"), actual)


run_reproduction(check_behavior, "--shards", "1", has_control=True)
