#!/usr/bin/env python3
"""Under systemd, the daemon's service stops before the network, also if network-online.target is inactive.

systemd orders nothing through an inactive unit, and only network.target is active whenever the network is. A mock of
systemd-run records the arguments of the mount helper.
Correct: the service has After=network.target. WITHOUT_TRIGGER=1 looks for network-online.target.
"""
import os
import subprocess
from pathlib import Path

from harness import Cluster, Result, run_reproduction
from support_mount_helper import install_mount_helper
from support_operations import HAS_TRIGGER


def check_behavior(cluster: Cluster) -> Result:
    install_mount_helper(cluster)
    Path("/run/systemd/system").mkdir(parents=True)
    mock = cluster.make_local_directory("mocks") / "systemd-run"
    mock.write_text("#!/bin/sh\nprintf '%s\\n' \"$@\"\nexit 1\n")
    mock.chmod(0o755)
    arguments = subprocess.run(["/usr/sbin/mount.capfs", "capfs", cluster.make_local_directory("mount")],
                               env=os.environ | {"PATH": f"{mock.parent}:{os.environ['PATH']}"},
                               capture_output=True, text=True, timeout=60).stdout.splitlines()
    expected = f"--property=After={'network' if HAS_TRIGGER else 'network-online'}.target"
    return Result(expected in arguments, expected, [argument for argument in arguments if "After=" in argument])


run_reproduction(check_behavior, "--mounts", "0")
