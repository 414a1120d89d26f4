#!/usr/bin/env python3
"""H23, H24, H27: `expire` keeps a file whose use no report has covered yet, and removes the unused one beside it.

CASE=open (default): one file is open and one is mapped, since before the idle time. A FIFO is open as well.
CASE=size: the same with `--max-size 1`. CASE=closed: the files are read and closed just before the command.
CASE=crash: a client reads the files, which are 30 days old, and is killed at once. CASE=takeover: it is replaced.
"""
# Variant: CASE=size
# Variant: CASE=closed
# Variant: CASE=crash
# Variant: CASE=takeover
import mmap
import os
import signal
import time

from harness import CAPFS, compare_values, run_command, run_reproduction, write_synced
from support_expiry import use_past_clock

CASE = os.environ.get("CASE", "open")
HAS_OLD_FILES = CASE in ("crash", "takeover")
IDLE_SECONDS = 6
USED_PATHS = ["used/mapped", "used/open"]


def create_files(root):
    for path in [*USED_PATHS, "other/unused"]:
        (root / path).parent.mkdir(parents=True, exist_ok=True)
        write_synced(root / path, b"content")
    os.mkfifo(root / "used/fifo")


def check_behavior(cluster):
    root, remote_root = (mount / "cache" for mount in cluster.mounts)
    if HAS_OLD_FILES:
        with use_past_clock(cluster):
            create_files(root)
        if CASE == "takeover":
            (remote_root / "other/unused").stat()
        for path in USED_PATHS:
            (remote_root / path).read_bytes()
        if CASE == "crash":
            cluster.send_signal("client-1", signal.SIGKILL)
        else:
            run_command(CAPFS, "dev", "restart", cluster.directory, "client-1")
        options = ["--unused-for", "7d"]
    else:
        create_files(root)
        descriptors = [os.open(remote_root / path, os.O_RDWR if "fifo" in path else os.O_RDONLY)
                       for path in ["used/open", "used/fifo"]]
        with open(remote_root / "used/mapped", "rb") as file:
            mapping = mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ)
        for _ in range(IDLE_SECONDS + 3):
            assert os.pread(descriptors[0], 7, 0) == mapping[:] == b"content"
            time.sleep(1)
        if CASE == "closed":
            mapping.close()
            os.close(descriptors[0])
        options = ["--max-size", "1"] if CASE == "size" else ["--unused-for", f"{IDLE_SECONDS}s"]
    run_command(CAPFS, "expire", "/cache", *options, "--no-trash", "--timeout", "120s", "--cluster", cluster.cluster_file)
    return compare_values(["used/fifo", *USED_PATHS], sorted(str(path.relative_to(root)) for path in root.glob("*/*")))


# A change of leader is a use of each file that is less than an hour old.
run_reproduction(check_behavior, "--shards", "2", "--metadata-servers", "3" if HAS_OLD_FILES else "1", timeout_seconds=400)
