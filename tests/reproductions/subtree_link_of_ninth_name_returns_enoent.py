#!/usr/bin/env python3
"""On a subtree mount, a file with 12 cached names loses all but one, and is linked again.

Correct: every such link() succeeds, and a link() into a removed working directory gives ENOENT.
With WITHOUT_TRIGGER=1, the certificate has no subtree.
"""
import os

from harness import Cluster, Result, compare_values, get_outcome, run_reproduction
from support_certificates import start_restricted_mount

NAME_COUNT = 12


def check_behavior(cluster: Cluster) -> Result:
    (cluster.mounts[0] / "team").mkdir()
    certificate_options = [] if os.environ.get("WITHOUT_TRIGGER") else ["--subtree", "/team"]
    mount_point = start_restricted_mount(cluster, "team", certificate_options, ["--subdirectory", "/team"])
    errors: dict[int | str, str] = {}
    for kept_index in range(NAME_COUNT):
        paths = [mount_point / f"file{kept_index}-{index}" for index in range(NAME_COUNT)]
        paths[0].touch()
        for path in paths[1:]:
            os.link(paths[0], path)
        for path in paths * 3:
            path.stat()
        for path in paths:
            if path != paths[kept_index]:
                path.unlink()
        if error := get_outcome(os.link, paths[kept_index], mount_point / f"new{kept_index}"):
            errors[kept_index] = error
    (mount_point / "removed").mkdir()
    os.chdir(mount_point / "removed")
    (cluster.mounts[0] / "team" / "removed").rmdir()
    errors["removed"] = get_outcome(os.link, mount_point / "file0-0", "name")
    return compare_values({"removed": "ENOENT"}, errors)


run_reproduction(check_behavior, "--mounts", "1")
