#!/usr/bin/env python3
"""Of two `backup create` commands that start together, one succeeds, and the target stays intact.

The store delays requests so that both commands write, list and remove locks at the same moments.
With WITHOUT_TRIGGER=1, the second command starts after the first has exited.
"""
import contextlib
import os
import threading

from harness import Result, run_reproduction, write_synced
from support_operations import HAS_TRIGGER
from support_s3 import MockS3Server, wait_for_command


def check_behavior(cluster):
    server = MockS3Server(cluster)
    write_synced(cluster.mounts[0] / "file", os.urandom(4 << 20))
    barrier, previous_requests = threading.Barrier(2, timeout=30), {}

    def synchronize_request(access_key, method, key):
        """Delays the listing after a lock's PUT, and the reply to the first DELETE of a lock, until both commands are there."""
        previous_request = previous_requests.get(access_key)
        if key.startswith("locks/") and (previous_request, method) in ((None, "PUT"), ("LIST", "DELETE")):
            previous_requests[access_key] = method
            if method == "PUT":
                return
            server.objects.pop(key, None)
        elif previous_request == "PUT" and not key:
            previous_requests[access_key] = "LIST"
        else:
            return
        with contextlib.suppress(threading.BrokenBarrierError):
            barrier.wait()

    if HAS_TRIGGER:
        server.intercept_request = synchronize_request
    processes = []
    for access_key in ("first", "second"):
        processes.append(server.start_backup_command("create", "--with-data", "--keep", "1", access_key=access_key))
        if not HAS_TRIGGER:
            processes[-1].wait()
    outcomes = [wait_for_command(process) for process in processes]
    verify_status, _ = server.run_backup_command("verify")
    return Result(any(status == 0 for status, _ in outcomes) and verify_status == 0, "one success and an intact target",
                  f"outcomes={outcomes}, verify exited with {verify_status}")


run_reproduction(check_behavior, "--shards", "1", "--mounts", "1")
