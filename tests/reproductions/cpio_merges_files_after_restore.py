#!/usr/bin/env python3
"""A cpio archive (newc) of a tree with hard links, created after a restore, must have each file's own content.

The format keeps the low 32 bits of st_ino. Correct: the extracted files equal their sources, or cpio reports an error.
WITHOUT_TRIGGER=1 omits the restore.
"""
import os

from harness import Cluster, Result, compare_values, run_command, run_reproduction
from support_operations import HAS_TRIGGER, restore_backup, run_administrator_command


def check_behavior(cluster: Cluster) -> Result:
    if HAS_TRIGGER:
        backup_directory = cluster.base_directory / "backup"
        run_administrator_command(cluster, "backup", "create", backup_directory)
        restore_backup(cluster, backup_directory)
    tree = cluster.mounts[0] / "tree"
    contents = {}
    for directory_name in ("bin", "sbin", "lib", "libexec", "etc", "share"):
        (tree / directory_name).mkdir(parents=True)
        for index in range(5):
            name = f"{directory_name}/program-{index}"
            contents[name] = contents[f"{name}-alias"] = f"content of {name}\n".encode()
            (tree / name).write_bytes(contents[name])
            os.link(tree / name, tree / f"{name}-alias")
    archive = cluster.base_directory / "initramfs.cpio"
    packing = run_command("bash", "-o", "pipefail", "-c", 'find . | sort | cpio --quiet -o -H newc > "$0"', archive,
                          cwd=tree, check=False)
    if packing.returncode:
        return Result(True, "correct content or an error", packing.stdout)
    extracted = cluster.make_local_directory("extracted")
    run_command("cpio", "--quiet", "-i", "-d", "-F", archive, cwd=extracted)
    wrong_names = [name for name, content in contents.items() if (extracted / name).read_bytes() != content]
    for name in wrong_names[:4]:
        print(f"{name}: st_ino={(tree / name).stat().st_ino:#x} extracted={(extracted / name).read_bytes()!r}")
    return compare_values({"wrong_file_count": 0}, {"wrong_file_count": len(wrong_names)})


run_reproduction(check_behavior, "--mounts", "1", "--shards", "3")
