#!/usr/bin/env python3
"""A2, O22: a backup has the committed state of one moment.

A job raises the number in the name of an output, and only then that of its completion marker. The two directories are
on different shards, and the backup's machine loses 5% of the packets that it sends. Correct: in each restored backup,
the output's number equals the marker's or is higher by one. WITHOUT_TRIGGER=1 puts both directories on one shard.
"""
# Slow: it takes backups for 60 s
import itertools
import os
import time

from harness import CAPFS, ChildCall, Cluster, Result, compare_values, run_command, run_reproduction
from support_network import enter_private_network, run_iptables
from support_operations import HAS_TRIGGER, make_directory_on_shard, run_administrator_command

DURATION_SECONDS = 60
BACKUP_GROUP_ID = 4242


def publish_versions(directories):
    for version in itertools.count():
        for directory in directories:
            os.rename(directory / str(version), directory / str(version + 1))


def check_behavior(cluster: Cluster) -> Result:
    mount = cluster.mounts[0]
    (mount / "job").mkdir()
    directories = [make_directory_on_shard(mount / "job", "output", 2),
                   make_directory_on_shard(mount / "job", "marker", 1 if HAS_TRIGGER else 2)]
    for directory in directories:
        (directory / "0").touch()
    ChildCall(publish_versions, directories)
    run_iptables("-A", "OUTPUT", "-m", "owner", "--gid-owner", str(BACKUP_GROUP_ID), "-j", "MARK", "--set-mark", "1")
    run_iptables("-A", "INPUT", "-m", "mark", "--mark", "1", "-m", "statistic", "--mode", "random",
                 "--probability", "0.05", "-j", "DROP")
    target = cluster.base_directory / "backup"
    deadline = time.monotonic() + DURATION_SECONDS
    impossible_states = []
    for backup_count in itertools.count(1):
        run_command(CAPFS, "backup", "create", target, "--with-data", "--keep", "1", "--cluster", cluster.cluster_file,
                    group=BACKUP_GROUP_ID)
        restored_name = f"restored-{backup_count}"
        run_administrator_command(cluster, "backup", "restore", target, "--path", "/job", "--to", f"/{restored_name}")
        output, marker = (int(os.listdir(mount / restored_name / directory.name)[0]) for directory in directories)
        if output - marker not in (0, 1):
            impossible_states.append({"output": output, "marker": marker})
        if marker > output or time.monotonic() > deadline:
            break
    print(f"backup_count={backup_count}")
    return compare_values([], impossible_states)


enter_private_network()
run_reproduction(check_behavior, "--mounts", "1")
