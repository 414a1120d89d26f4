#!/usr/bin/env python3
"""KB767: a target whose listings have several pages works, although the continuation tokens have a `+`.

The store refuses a query with `%2B`, as a real one does when libcurl 8.14 to 8.18 has signed it. Its pages have two keys.
With WITHOUT_TRIGGER=1, each listing has one page.
"""
import os

from harness import compare_values, describe_content, run_reproduction, write_synced
from support_operations import HAS_TRIGGER
from support_s3 import MockS3Server


def check_behavior(cluster):
    server, mount = MockS3Server(cluster), cluster.mounts[0]
    if HAS_TRIGGER:
        server.page_size = 2
    (mount / "files").mkdir()
    contents, exit_statuses = [os.urandom(1 << 20) for _ in range(5)], []
    for index, content in enumerate(contents):
        write_synced(mount / "files" / str(index), content)
        exit_statuses.append(server.run_backup_command("create", "--with-data", "--keep", "5")[0])
    exit_statuses.append(server.run_backup_command("verify")[0])
    exit_statuses.append(server.run_backup_command("restore", "--path", "/files", "--to", "/restored")[0])
    states = [describe_content(mount / "restored" / str(index), content) for index, content in enumerate(contents)]
    return compare_values(([0] * 7, ["intact"] * 5), (exit_statuses, states))


run_reproduction(check_behavior, "--shards", "1", "--mounts", "1")
