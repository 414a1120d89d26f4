#!/usr/bin/env python3
"""A loop device fails only after another client has changed the data or the size of its image.

Another mount truncates the image to its current size, as an idempotent `truncate -s` in a provisioning script does.
Correct: the loop device still reads the image. WITHOUT_TRIGGER=1 omits the truncation.
"""
import os
from pathlib import Path

from harness import Cluster, Result, compare_values, describe_content, run_command, run_reproduction, write_synced
from support_clients import HAS_TRIGGER, MIB


def check_behavior(cluster: Cluster) -> Result:
    source, image = (mount / "image" for mount in cluster.mounts)
    content = os.urandom(4 * MIB)
    write_synced(source, content)
    device = Path(run_command("losetup", "--find", "--show", "--read-only", image).stdout.strip())
    try:
        if HAS_TRIGGER:
            os.truncate(source, len(content))
        return compare_values("intact", describe_content(device, content))
    finally:
        run_command("losetup", "--detach", device)


run_reproduction(check_behavior, "--shards", "1")
