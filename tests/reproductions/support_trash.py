"""Trees and commands for the tests of the trash."""
import json
import os
import subprocess

from harness import CAPFS, run_command, write_synced


def run_capfs(*arguments, uid=0):
    """Returns the completed process. The descriptor makes the program executable for any `uid`."""
    with open(CAPFS, "rb") as program:
        return run_command(f"/proc/self/fd/{program.fileno()}", *arguments, check=False, pass_fds=[program.fileno()],
                           user=uid, group=uid, extra_groups=[], cwd="/")


def list_trash(path, uid=0):
    return json.loads(run_capfs("trash", "list", "--json", path, uid=uid).stdout)


def create_tree(root, directory_count, file_count, uid=0):
    for directory_index in range(directory_count):
        directory = root / f"outer-{directory_index % 3}" / f"inner-{directory_index}"
        directory.mkdir(parents=True)
        for index in range(file_count):
            (directory / f"file-{index}").write_text(f"{directory_index} {index}")
    write_synced(root / "large", os.urandom(1 << 20))
    (root / os.fsdecode(b"link\n\xff" + b"x" * 249)).symlink_to("large")
    os.link(root / "large", root / "outer-0" / "second")
    if uid:
        subprocess.run(["chown", "-hR", f"{uid}:{uid}", root], check=True)


def describe_tree(root, includes_directory_times=True):
    """Returns the attributes and the content of each path at or below `root`."""
    descriptions = {}
    for path in [root, *root.rglob("*")]:
        status = path.lstat()
        time_ns = status.st_mtime_ns if includes_directory_times or not path.is_dir() else None
        descriptions[path.relative_to(root)] = (status.st_ino, status.st_mode, status.st_uid, status.st_nlink, time_ns,
                                                path.read_bytes() if path.is_file() else None)
    return descriptions
