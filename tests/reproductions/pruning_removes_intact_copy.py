#!/usr/bin/env python3
"""`backup create --keep` does not remove the only intact copy of a chunk that a kept backup needs (KB539).

A pruning is killed after it has copied the used chunks of a sparse pack, so the target has two copies. One byte of the
new pack is then damaged, and the next `create --keep` loads that pack's index first.
Correct: after removing the damaged pack, as `verify` advises, the kept backup is restored intact.
With CASE=index, an index is absent during the pruning and is put back afterwards, as from a versioned bucket.
With WITHOUT_TRIGGER=1, the last `create` has no `--keep`.
"""
# Variant: CASE=index
import os
import threading
import time

from harness import compare_values, describe_content, require_condition, run_reproduction, write_synced
from support_operations import HAS_TRIGGER
from support_s3 import MockS3Server


def make_second_copy(server, mount):
    """Returns the key of the new pack."""
    old_keys = server.list_keys("indexes/")
    (mount / "large").unlink()
    deletion_started = threading.Event()

    def refuse_deletion(access_key, method, key):
        if method == "DELETE" and key.startswith("indexes/"):
            deletion_started.set()
            return 503
        return None

    server.intercept_request = refuse_deletion
    pruner = server.start_backup_command("create", "--with-data", "--keep", "1")
    require_condition(deletion_started.wait(30), "the pruning has not started")
    pruner.kill()
    pruner.wait()
    server.intercept_request = lambda access_key, method, key: time.sleep(0.3) if method == "GET" and key in old_keys else None
    new_keys = [key.replace("indexes/", "packs/") for key in server.list_keys("indexes/") if key not in old_keys]
    return max(new_keys, key=lambda key: len(server.objects[key]))


def check_behavior(cluster):
    server, mount, content = MockS3Server(cluster), cluster.mounts[0], os.urandom(2 << 20)
    write_synced(mount / "kept", content)
    write_synced(mount / "large", os.urandom(8 << 20))
    require_condition(server.run_backup_command("create", "--with-data")[0] == 0, "the first backup has failed")
    keep_options = ("--keep", "5") if HAS_TRIGGER else ()
    if os.environ.get("CASE") == "index":
        # The second backup stores the pages again, so that the first pack has only chunks of the kept backups.
        (mount / "large").unlink()
        (mount / "kept").unlink()
        write_synced(mount / "kept", content)
        write_synced(mount / "other", os.urandom(8 << 20))
        old_keys = server.list_keys("indexes/")
        require_condition(server.run_backup_command("create", "--with-data")[0] == 0, "the second backup has failed")
        (mount / "kept").unlink()
        for key in server.list_keys("manifests/")[:1]:
            del server.objects[key]
        indexes = {key: server.objects.pop(key) for key in old_keys}
        server.run_backup_command("create", "--with-data", *keep_options)
        server.objects |= indexes
    else:
        pack_key = make_second_copy(server, mount)
        (mount / "kept").unlink()
        pack = bytearray(server.objects[pack_key])
        pack[len(pack) // 3] ^= 1
        server.objects[pack_key] = bytes(pack)
        server.run_backup_command("create", "--with-data", *keep_options)
        server.run_backup_command("verify")
        server.objects.pop(pack_key, None)
    server.run_backup_command("restore", "--backup", "2", "--path", "/kept", "--to", "/restored")
    return compare_values("intact", describe_content(mount / "restored", content))


run_reproduction(check_behavior, "--shards", "1", "--mounts", "1")
