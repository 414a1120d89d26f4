#!/usr/bin/env python3
"""A cpio archive (newc, the initramfs format) of a new tree with hard links must have each file's own content.

The format keeps the low 32 bits of st_ino. Correct: the extracted files equal their sources, as with a source tree
on ext4, or cpio reports an error. WITHOUT_TRIGGER=1 uses a cluster with one shard.
"""
import os

from harness import Result, run_command, run_reproduction

HAS_TRIGGER = os.environ.get("WITHOUT_TRIGGER") != "1"


def check_behavior(cluster):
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
                          cwd=cluster.mounts[1] / "tree", check=False)
    if packing.returncode:
        return Result(True, "correct content or an error", packing.stdout)
    extracted = cluster.make_local_directory("extracted")
    run_command("cpio", "--quiet", "-i", "-d", "-F", archive, cwd=extracted)
    wrong_names = [name for name, content in contents.items() if (extracted / name).read_bytes() != content]
    for name in wrong_names[:4]:
        print(f"{name}: st_ino={(tree / name).stat().st_ino:#x} extracted={(extracted / name).read_bytes()}")
    return Result(not wrong_names, "wrong_file_count=0", f"wrong_file_count={len(wrong_names)} of {len(contents)}")


run_reproduction(check_behavior, "--shards", "3" if HAS_TRIGGER else "1", has_control=True)
