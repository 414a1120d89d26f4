#!/usr/bin/env python3
"""O1, A10, F9: `backup restore` into a cluster without enough space fails with an error, or continues once it has space.

The backup has 80 MiB, and the data server has room for about 40 MiB. Correct: the command exits within 40 s, or it
succeeds after space is freed. WITHOUT_TRIGGER=1 frees the space first.
"""
import os
import subprocess
import time

from harness import CAPFS, Result, run_command, run_reproduction, wait_until, write_synced

TIMEOUT_SECONDS = 40


def check_behavior(cluster):
    source = cluster.mounts[0] / "images"
    source.mkdir()
    for index in range(8):
        write_synced(source / f"image-{index}", os.urandom(10 << 20))
    target_arguments = [cluster.base_directory / "target", "--cluster", cluster.cluster_file]
    run_command(CAPFS, "backup", "create", "--with-data", *target_arguments)
    if os.environ.get("WITHOUT_TRIGGER"):
        run_command("rm", "-rf", source)
        time.sleep(5)
    log_path = cluster.base_directory / "restore.log"
    with open(log_path, "w") as log_file:
        restore = subprocess.Popen([CAPFS, "backup", "restore", "--path", "/images", "--to", "/restored", *target_arguments],
                                   stdout=log_file, stderr=log_file)
    try:
        return Result(True, "an exit", f"exit {restore.wait(TIMEOUT_SECONDS)}")
    except subprocess.TimeoutExpired:
        print(f"seconds since the last output: {time.time() - log_path.stat().st_mtime:.0f}")
    run_command("rm", "-rf", source)
    wait_until(lambda: restore.poll() is not None, 60)
    exit_status = restore.poll()
    print(log_path.read_text()[-300:])
    return Result(exit_status == 0, "an error, or a success after the wait",
                  f"no exit for {TIMEOUT_SECONDS} s, then exit {exit_status} after space was freed")


run_reproduction(check_behavior, "--mounts", "1", "--data-servers", "1", disk_sizes={"data-0": "130M"},
                 timeout_seconds=300)
