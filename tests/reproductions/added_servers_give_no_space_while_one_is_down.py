#!/usr/bin/env python3
# Slow: it repeats the write for 60 s
"""F22: writes succeed while three data servers in different failure domains have room.

With the default replacement delay, three data servers fill up, and one of them is down, as for a reboot.
The operator adds three empty servers. Correct: a synced write succeeds within 60 s.
WITHOUT_TRIGGER=1 leaves all servers running.
"""
import os
import signal
import time

from harness import ChildCall, Cluster, Result, get_outcome, run_reproduction, wait_until, write_synced
from support_data import HAS_TRIGGER, MIB, describe_servers, run_capfs
from support_replacement_delay import add_data_server, restart_with_default_delay

TIMEOUT_SECONDS = int(os.environ.get("TIMEOUT_SECONDS", 60))


def check_behavior(cluster: Cluster) -> Result:
    restart_with_default_delay(cluster)
    mount = cluster.mounts[0]
    for index in range(100):
        if get_outcome(write_synced, mount / f"old-{index}", os.urandom(2 * MIB)) == "ENOSPC":
            os.unlink(mount / f"old-{index}")
            break
    for index in range(3):
        cluster.fill_disk(f"data-{index}")
    if HAS_TRIGGER:
        cluster.stop_process("data-0", signal.SIGKILL)
    time.sleep(2)
    for index in range(3, 6):
        add_data_server(cluster, index)
    outcomes = []

    def try_write():
        time.sleep(1)
        outcomes.append(ChildCall(write_synced, mount / "new", os.urandom(MIB), os.O_CREAT | os.O_TRUNC).wait_for_outcome(20))
        return outcomes[-1] is None

    start_time = time.monotonic()
    is_saved = wait_until(try_write, TIMEOUT_SECONDS)
    print(describe_servers(cluster), run_capfs(cluster, "status", check=False).stdout, run_capfs(cluster, "progress", check=False).stdout,
          run_capfs(cluster, "server", "list", check=False).stdout, sep="\n")
    get_outcome(os.unlink, mount / "new")
    return Result(is_saved, "a saved write", f"{outcomes[-1] or 'saved'} after {time.monotonic() - start_time:.0f} s")


run_reproduction(check_behavior, "--shards", "1", "--mounts", "1", "--reserved-space", "4MiB",
                 disk_sizes={f"data-{index}": "64m" for index in range(3)}, timeout_seconds=TIMEOUT_SECONDS + 300)
