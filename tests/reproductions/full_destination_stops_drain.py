#!/usr/bin/env python3
"""A drain ends while each copyset has a possible destination with free space.

data-0 of five servers is drained. Another program fills the disk of data-4 while that server receives copysets.
A mock delays the syncs of data-4 for 2 s, as a larger copyset would. WITHOUT_TRIGGER=1 fills the disk before the drain.
"""
import os
import time
from pathlib import Path

import harness
from harness import Cluster, Result, run_command, run_reproduction, wait_until, write_synced
from support_data import HAS_TRIGGER, MIB, describe_servers, run_capfs, wait_until_healthy


def check_drain(cluster: Cluster) -> Result:
    library, stall_path = cluster.base_directory / "slow.so", cluster.base_directory / "stall"
    run_command("gcc", "-shared", "-fPIC", "-o", library, Path(harness.__file__).with_name("support_slow_data_disk.c"))
    cluster.stop_process("data-4")
    cluster.start_process("data-4", os.environ | {"LD_PRELOAD": str(library), "SLOW_DISK_FILE": str(stall_path)})
    wait_until_healthy(cluster)
    write_synced(cluster.mounts[0] / "image", os.urandom(400 * MIB))
    wait_until_healthy(cluster)
    if not HAS_TRIGGER:
        cluster.fill_disk("data-4")
    time.sleep(3)
    stall_path.touch()
    run_capfs(cluster, "server", "drain", "data-0")
    time.sleep(2)
    if HAS_TRIGGER:
        cluster.fill_disk("data-4")
    stall_path.unlink()

    def try_removal() -> bool:
        time.sleep(1)
        return run_capfs(cluster, "server", "remove", "data-0", "--timeout", "2s", check=False).returncode == 0

    is_removed = wait_until(try_removal, 60)
    print(run_capfs(cluster, "server", "list", check=False).stdout, run_capfs(cluster, "progress", check=False).stdout)
    return Result(is_removed, "data-0 can be removed within 60 s", {"is_removed": is_removed} | describe_servers(cluster))


run_reproduction(check_drain, "--mounts", "1", "--data-servers", "5",
                 disk_sizes={f"data-{index}": "900m" if index == 4 else "600m" for index in range(5)})
