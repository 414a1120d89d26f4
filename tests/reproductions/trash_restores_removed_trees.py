#!/usr/bin/env python3
"""`remove`, `expire`, and `rm -rf` or a rename under `--trash-retention` can be undone, by their user only.

Correct: a removed tree is absent on both mounts, and `trash restore` returns it with its content, owners and times.
Another user neither lists nor restores it. `trash purge` deletes it, unless it has entries that its remover may not
remove. Bad arguments fail and change nothing.
"""
import os

from harness import Cluster, Result, compare_values, get_outcome, run_command, run_reproduction, wait_until, write_synced
from support_trash import create_tree, describe_tree, list_trash, run_capfs

USER, OTHER_USER = 1000, 2000


def check_behavior(cluster: Cluster) -> Result:
    failures = []

    def expect(description, is_correct):
        if not is_correct:
            failures.append(description)

    def expect_command(*arguments, uid=0, error=None):
        result = run_capfs(*arguments, uid=uid)
        expect(f"{arguments}: {result.stdout}", result.returncode == 1 and error in result.stdout if error
               else result.returncode == 0)

    for path in [cluster.directory, cluster.directory / "mnt"]:
        path.chmod(0o755)
    top, remote_top = (mount / "top" for mount in cluster.mounts)
    tree, remote_tree = top / "tree", remote_top / "tree"
    create_tree(tree, directory_count=4, file_count=5, uid=USER)
    top.chmod(0o777)
    expected_tree = describe_tree(remote_tree)
    expect("same tree on both mounts", describe_tree(tree) == expected_tree)

    expect_command("remove", tree, uid=OTHER_USER, error="Permission denied")
    with open(tree / "large", "rb") as open_file:
        expect_command("remove", f"{tree}/", uid=USER)
        expect("absent", [os.listdir(top), os.listdir(remote_top), tree.exists(), remote_tree.exists()]
               == [[], [], False, False])
        expect("open file", len(open_file.read()) == 1 << 20)
        expect("listed", [row["path"] for row in list_trash(top, USER)] == [str(tree)])
        expect("not listed for another user", list_trash(top, OTHER_USER) == [])
        for command in ["restore", "purge"]:
            expect_command("trash", command, tree, uid=OTHER_USER, error="has nothing")
            expect_command("trash", command, tree / "large", uid=USER, error="is below")
        expect_command("trash", "restore", tree, uid=USER)
    expect("restored", describe_tree(tree) == describe_tree(remote_tree) == expected_tree)
    write_synced(tree / "outer-0" / "new", b"new")

    expect_command("policy", "set", top, "--trash-retention", "2h")
    expect("policy", "trash-retention: 2h" in run_capfs("policy", "get", remote_tree / "outer-1").stdout)
    expected_tree = describe_tree(remote_tree)
    run_command("rm", "-rf", tree)
    expect_command("trash", "restore", remote_tree, uid=USER)
    expect("restored after rm -rf", describe_tree(tree) == describe_tree(remote_tree) == expected_tree)
    expected_tree = describe_tree(remote_tree, includes_directory_times=False)
    run_command("rm", "-rf", tree / "outer-1", tree / "outer-0" / "second")
    expect("link count", (remote_tree / "large").stat().st_nlink == 1)
    expect_command("trash", "restore", tree)
    expect("restored below", describe_tree(remote_tree, includes_directory_times=False) == expected_tree)

    for content in [b"first", b"second", b"third"]:
        write_synced(top / "temporary", content)
        (top / "temporary").rename(top / "file")
    expect_command("trash", "restore", top / "file", error="already exists")
    expect_command("trash", "restore", top / "file", "--as", "oldest", "--id", list_trash(top / "file")[0]["id"])
    expect_command("trash", "restore", top / "file", "--as", "previous")
    expect("versions", [get_outcome((remote_top / name).read_bytes) for name in ["oldest", "previous", "file"]]
           == [b"first", b"second", b"third"])

    expect_command("policy", "set", top, "--no-trash")
    wait_until(lambda: run_capfs("expire", "/top/tree", "--older-than", "0s", "--cluster", cluster.cluster_file)
               and not any(path.is_file() or path.is_symlink() for path in tree.rglob("*")), 60)
    expect_command("trash", "restore", tree)
    expect("restored after expire", describe_tree(tree, includes_directory_times=False) == expected_tree)

    os.chown(tree / "outer-1" / "inner-1", OTHER_USER, OTHER_USER)
    expected_tree = describe_tree(remote_tree)
    expect_command("remove", tree, uid=USER)
    expect_command("trash", "purge", tree, uid=USER, error="no permission")
    expect_command("trash", "restore", tree, uid=USER)
    expect("intact after a refused purge", describe_tree(remote_tree) == expected_tree)
    expect_command("remove", tree)
    expect_command("remove", top / "file")
    expect_command("trash", "purge", top)
    expect("purged", list_trash(cluster.mounts[1]) == [])

    local_path = cluster.make_local_directory("local")
    for path, error in [(local_path, "not on a capfs mount"), (cluster.mounts[0], "not on a capfs mount"),
                        (top / "absent", "No such file"), (f"{top}/.", "not a valid"), ("", "")]:
        expect(f"remove {path}", (result := run_capfs("remove", path)).returncode and error in result.stdout)
    expect("kept after errors", local_path.exists() and top.exists())
    expect_command("policy", "set", top, "--trash-retention", "4000d", error="above")
    expect_command("fsck", "--cluster", cluster.cluster_file)
    return compare_values([], failures)


run_reproduction(check_behavior, "--shards", "3")
