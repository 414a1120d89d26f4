#!/usr/bin/env python3
# Slow: it creates 55,000 files
"""Under a subtree certificate, a bind mount of an unchanged file in the subtree stays readable.

The mount has default options, and only uses more files than --max-cached-inodes. Nothing fails or is renamed.
Correct: the bind mount returns the file's content, and fstat() of an O_PATH descriptor succeeds.
With WITHOUT_TRIGGER=1, the certificate has no subtree, and the mount has --subdirectory.
"""
import os
import time

from harness import compare_values, describe_content, get_outcome, run_command, run_reproduction, write_synced
from support_certificates import start_restricted_mount

CONTENT = b"toolchain configuration"
DIRECTORY_COUNT, FILES_PER_DIRECTORY = 55, 1000


def check_behavior(cluster):
    (cluster.mounts[0] / "team").mkdir()
    certificate_options = [] if os.environ.get("WITHOUT_TRIGGER") else ["--subtree", "/team"]
    mount_point = start_restricted_mount(cluster, "team", certificate_options, ["--subdirectory", "/team"])
    for name in ("bound", "held"):
        write_synced(cluster.mounts[0] / "team" / name, CONTENT)
    bind_point = cluster.base_directory / "bind-point"
    bind_point.touch()
    run_command("mount", "--bind", mount_point / "bound", bind_point)
    path_descriptor = os.open(mount_point / "held", os.O_PATH)

    def probe_files():
        return {"bind_mount": describe_content(bind_point, CONTENT),
                "path_descriptor_size": get_outcome(lambda: os.fstat(path_descriptor).st_size)}

    outcomes = [probe_files()]
    for directory_index in range(DIRECTORY_COUNT):
        directory = mount_point / f"output-{directory_index}"
        directory.mkdir()
        for file_index in range(FILES_PER_DIRECTORY):
            os.close(os.open(directory / str(file_index), os.O_CREAT | os.O_WRONLY))
    for _ in range(2):
        time.sleep(5)
        outcomes.append(probe_files())
    return compare_values([{"bind_mount": "intact", "path_descriptor_size": len(CONTENT)}] * 3, outcomes)


run_reproduction(check_behavior, "--mounts", "1", timeout_seconds=480)
