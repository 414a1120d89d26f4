#!/usr/bin/env python3
# Expected failure: KB2
"""D1, D3, D4 (known bug KB2): a shard of five replicas survives two old disks.

Two replicas are down while a file is synced. Two others then restart from old disks, while the fifth is paused for 4 s.
Correct: the file is intact once all five run. With WITHOUT_TRIGGER=1, the two restart with their own disks.
"""
import os
import shutil
import signal
import time

from harness import ChildCall, compare_values, describe_content, require_condition, run_command, run_reproduction, wait_until, write_synced

OLD_NAMES, PAUSED_NAME, LAGGING_NAMES = ("metadata-0", "metadata-1"), "metadata-2", ("metadata-3", "metadata-4")


def check_behavior(cluster):
    content = os.urandom(100_000)
    for name in OLD_NAMES:
        cluster.send_signal(name, signal.SIGSTOP)
        run_command("cp", "-a", cluster.get_state_directory(name), cluster.base_directory / name)
        cluster.send_signal(name, signal.SIGCONT)
    require_condition(wait_until(cluster.is_healthy), "the cluster is not healthy")
    for name in LAGGING_NAMES:
        cluster.stop_process(name, signal.SIGKILL)
    write_synced(cluster.mounts[0] / "file", content)
    cluster.send_signal(PAUSED_NAME, signal.SIGSTOP)
    for name in OLD_NAMES:
        cluster.stop_process(name, signal.SIGKILL)
        if not os.environ.get("WITHOUT_TRIGGER"):
            shutil.rmtree(cluster.get_state_directory(name))
            (cluster.base_directory / name).rename(cluster.get_state_directory(name))
    for name in OLD_NAMES + LAGGING_NAMES:
        cluster.start_process(name)
    time.sleep(4)
    cluster.send_signal(PAUSED_NAME, signal.SIGCONT)
    print(f"is_healthy={wait_until(cluster.is_healthy, 15)}")
    # The existing mounts can hang, because the shard has also lost entries of their sessions.
    mount_point = cluster.make_local_directory("new-mount")
    require_condition(cluster.start_mount("new-client", mount_point), "the new client did not mount")
    return compare_values("intact", ChildCall(describe_content, mount_point / "file", content).wait_for_outcome(60))


run_reproduction(check_behavior, "--metadata-servers", "5", "--shards", "1")
