#!/usr/bin/env python3
"""The shard's check of ownership refuses nothing that a local file system allows, and a user namespace does not defeat it.

Correct: the outcomes of a local file system. The last two calls follow another mount's chown to root.
"""
import os
import subprocess
from pathlib import Path

from harness import Cluster, Result, compare_values, run_reproduction, write_synced

USER_ID, OWNER_ID = 1001, 1002
AS_USER = ["setpriv", f"--reuid={USER_ID}", f"--regid={USER_ID}", "--clear-groups"]


def run_as_user(*command: str | Path, capability: str = "") -> bool:
    options = [f"--inh-caps=+{capability}", f"--ambient-caps=+{capability}"] if capability else []
    return subprocess.run([*AS_USER, *options, *command], capture_output=True, check=False).returncode == 0


def check_behavior(cluster: Cluster) -> Result:
    root_directory, user_directory = (mount / "sticky" for mount in cluster.mounts)
    root_directory.mkdir()
    root_directory.chmod(0o1777)

    def add_file(name: str, mode: int, owner_id: int = OWNER_ID) -> Path:
        write_synced(root_directory / name, b"content")
        os.chown(root_directory / name, owner_id, owner_id)
        os.chmod(root_directory / name, mode)
        return user_directory / name

    allowed = {
        "chmod": run_as_user("chmod", "600", add_file("chmod", 0o644), capability="fowner"),
        "chown": run_as_user("chown", "1003", add_file("chown", 0o644), capability="chown"),
        "unlink": run_as_user("unlink", add_file("unlink", 0o644), capability="fowner"),
        "rename": run_as_user("mv", add_file("rename", 0o644), user_directory / "renamed", capability="fowner"),
        "touch": run_as_user("touch", add_file("touch", 0o666)),
        "touch_with_capability": run_as_user("touch", add_file("private", 0o600), capability="dac_override"),
        "truncate": run_as_user("truncate", "-s1", add_file("truncate", 0o6777)),
        "fallocate": run_as_user("fallocate", "-l100", add_file("fallocate", 0o6777)),
        "chgrp": run_as_user("chgrp", str(USER_ID), add_file("chgrp", 0o6777, USER_ID)),
    }
    modes = {name: oct((root_directory / name).stat().st_mode & 0o7777) for name in ("truncate", "fallocate", "chgrp")}

    former_owner = {}
    for name, prefix in (("plain", []), ("user_namespace", ["unshare", "--map-root-user"])):
        descriptor = os.open(add_file(name, 0o644, USER_ID), os.O_RDONLY)
        os.fstat(descriptor)
        os.chown(root_directory / name, 0, 0)
        subprocess.run([*AS_USER, *prefix, "/usr/bin/python3", "-c", f"import os; os.fchmod({descriptor}, 0o666)"],
                       pass_fds=[descriptor], capture_output=True, check=False)
        former_owner[name] = oct((root_directory / name).stat().st_mode & 0o7777)
    return compare_values([dict.fromkeys(allowed, True), dict.fromkeys(modes, "0o777"), dict.fromkeys(former_owner, "0o644")],
                          [allowed, modes, former_owner])


run_reproduction(check_behavior, has_control=True)
