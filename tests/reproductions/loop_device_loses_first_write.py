#!/usr/bin/env python3
"""`truncate -s`, `losetup` and `dd` to the device, all on one mount, must put dd's bytes into the image.

No other client uses the file meanwhile. Correct: dd succeeds and the other mount reads its bytes.
WITHOUT_TRIGGER=1 writes one byte with write() between the truncation and the attachment.
"""
import os

from harness import compare_values, describe_exit, run_command, run_reproduction, wait_until

HAS_TRIGGER = os.environ.get("WITHOUT_TRIGGER") != "1"


def check_behavior(cluster):
    payload = cluster.base_directory / "payload"
    payload.write_bytes(os.urandom(4 << 20).replace(b"\0", b"x"))
    image = cluster.mounts[0] / "disk.img"
    run_command("truncate", "-s", "64M", image)
    if not HAS_TRIGGER:
        run_command("dd", "if=/dev/zero", f"of={image}", "bs=1", "count=1", "conv=notrunc")
    device = run_command("losetup", "--find", "--show", image).stdout.strip()
    try:
        copying = run_command("dd", f"if={payload}", f"of={device}", "bs=1M", "status=none", check=False)
    finally:
        run_command("losetup", "--detach", device)
    wait_until(lambda: not run_command("losetup", "--associated", image).stdout)
    run_command("sync", image)
    with open(cluster.mounts[1] / "disk.img", "rb") as file:
        zero_count = file.read(payload.stat().st_size).count(0)
    return compare_values({"dd": "ok", "zero_count": 0}, {"dd": describe_exit(copying), "zero_count": zero_count})


run_reproduction(check_behavior, has_control=True)
