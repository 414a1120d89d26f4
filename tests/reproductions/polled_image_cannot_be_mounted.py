#!/usr/bin/env python3
"""A finished ext4 image can be loop-mounted, also if the mounting worker saw it grow.

One mount writes the image in four parts, calls fsync() and closes it. The other calls stat() after each part, as a job
does that waits for its input, and then runs `mount -o loop` up to three times, one second apart. Nobody else uses the
file by then. Correct: the first mount command succeeds, and a file that is written into the image reaches the first mount.
WITHOUT_TRIGGER=1 leaves the stat() calls out.
"""
import os
import time

from harness import compare_values, describe_exit, run_command, run_reproduction

HAS_TRIGGER = os.environ.get("WITHOUT_TRIGGER") != "1"
PART_BYTES = 8 << 20


def check_behavior(cluster):
    local_image = cluster.base_directory / "local.img"
    run_command("mkfs.ext4", "-q", local_image, "32M")
    written_image, mounted_image = (mount / "disk.img" for mount in cluster.mounts)
    with open(local_image, "rb") as source, open(written_image, "wb", buffering=0) as destination:
        if HAS_TRIGGER:
            mounted_image.stat()
        while part := source.read(PART_BYTES):
            destination.write(part)
            if HAS_TRIGGER:
                mounted_image.stat()
        os.fsync(destination.fileno())

    mount_point = cluster.make_local_directory("image")
    outcomes = []
    while len(outcomes) < 3 and "ok" not in outcomes:
        time.sleep(1)
        mounting = run_command("mount", "-o", "loop", mounted_image, mount_point, check=False)
        outcomes.append(mounting.stdout.partition("\n")[0].rpartition(": ")[2] or describe_exit(mounting))
    content = None
    if "ok" in outcomes:
        (mount_point / "result").write_text("written")
        run_command("umount", mount_point)
        content = run_command("debugfs", "-R", "cat result", written_image).stdout.splitlines()[-1]
    return compare_values({"mounts": ["ok"], "content": "written"}, {"mounts": outcomes, "content": content})


run_reproduction(check_behavior, has_control=True)
