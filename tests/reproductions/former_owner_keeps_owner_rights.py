#!/usr/bin/env python3
"""After another mount's chown has returned, the former owner has no owner's rights, and the new owner has them.

Correct: each call has the result that it has on a local file system; a refusal may have any errno.
With WITHOUT_TRIGGER=1, root's chown runs on the user's own mount.
"""
import os
import time

from harness import Result, run_reproduction, write_synced
from support_users import call_as_user

FORMER_OWNER_ID, NEW_OWNER_ID = 1001, 1002
SECRET = b"written by root after the chown"


def check_behavior(cluster):
    user_directory = cluster.mounts[1] / "sticky"
    root_directory = cluster.mounts[1 if os.environ.get("WITHOUT_TRIGGER") else 0] / "sticky"
    root_directory.mkdir()
    root_directory.chmod(0o1777)

    def transfer_file(name, new_owner_id):
        """Returns a read-only descriptor that the former owner has opened before the chown."""
        write_synced(root_directory / name, b"old")
        os.chown(root_directory / name, FORMER_OWNER_ID, FORMER_OWNER_ID)
        descriptor = call_as_user(FORMER_OWNER_ID, os.open, user_directory / name, os.O_RDONLY)
        for _ in range(3):
            os.stat(user_directory / name)
            time.sleep(0.1)
        os.chown(root_directory / name, new_owner_id, new_owner_id)
        os.chmod(root_directory / name, 0o600)
        time.sleep(1)
        return descriptor

    actual = {}
    descriptor = transfer_file("fchmod", 0)
    actual["former_owner_fchmod"] = call_as_user(FORMER_OWNER_ID, os.fchmod, descriptor, 0o666)
    os.close(transfer_file("chmod", 0))
    write_synced(root_directory / "chmod", SECRET)
    actual["former_owner_chmod"] = call_as_user(FORMER_OWNER_ID, os.chmod, user_directory / "chmod", 0o666)
    content = call_as_user(FORMER_OWNER_ID, (user_directory / "chmod").read_bytes)
    actual["former_owner_read_after_chmod"] = "ok" if content == SECRET else content
    os.close(transfer_file("chown", 0))
    actual["former_owner_chown_to_itself"] = call_as_user(FORMER_OWNER_ID, os.chown, user_directory / "chown",
                                                          FORMER_OWNER_ID, FORMER_OWNER_ID)
    os.close(transfer_file("utime", 0))
    actual["former_owner_utime"] = call_as_user(FORMER_OWNER_ID, os.utime, user_directory / "utime", (1, 1))
    os.close(transfer_file("unlink", 0))
    actual["former_owner_unlink"] = call_as_user(FORMER_OWNER_ID, os.unlink, user_directory / "unlink")
    os.close(transfer_file("rename", 0))
    actual["former_owner_rename"] = call_as_user(FORMER_OWNER_ID, os.rename, user_directory / "rename",
                                                 user_directory / "renamed")
    os.close(transfer_file("new_owner", NEW_OWNER_ID))
    new_owner_outcome = call_as_user(NEW_OWNER_ID, os.chmod, user_directory / "new_owner", 0o640)
    is_correct = "ok" not in actual.values() and new_owner_outcome == "ok"
    return Result(is_correct, "an error for each call of the former owner, and new_owner_chmod=ok",
                  actual | {"new_owner_chmod": new_owner_outcome})


run_reproduction(check_behavior, has_control=True)
