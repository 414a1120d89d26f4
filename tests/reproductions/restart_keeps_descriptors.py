#!/usr/bin/env python3
"""With --restart-clients, descriptors, mappings, directories, mounts and programs outlive a crashed daemon.

Correct: everything without unsaved writes or a lock continues, also for a removed or replaced file, and sees the later
changes of another mount. The other descriptors fail with EIO, also after a second crash.
The daemon exits after the unmount.
"""
import fcntl
import mmap
import os
import shutil
import subprocess
import time
from pathlib import Path

from harness import (ChildCall, Cluster, Result, compare_values, get_outcome, is_running, run_command,
                     run_reproduction, wait_until, write_synced)
from support_restart import DEV_OPTIONS, crash_daemon, write_and_sync

NAME_COUNT = 3000


def open_file(path: Path, flags: int = os.O_RDONLY) -> int:
    return os.open(path, flags, 0o644)


def send_tail(descriptor: int, offset: int) -> bytes:
    read_end, write_end = os.pipe()
    size = os.sendfile(write_end, descriptor, offset, 100)
    return os.read(read_end, size) if size else b""


def check_behavior(cluster: Cluster) -> Result:
    local, remote = cluster.mounts
    for name in ("work", "bound", "covered", "listed"):
        (remote / name).mkdir()
    for name in ("read", "mapped", "log", "replaced", "removed", "locked", "unlocked", "work/file", "bound/file"):
        write_synced(remote / name, b"old")
    for index in range(NAME_COUNT):
        (remote / "listed" / f"{index:04}").touch()
    shutil.copy("/bin/cat", remote / "cat")

    program = subprocess.Popen([local / "cat"], stdin=subprocess.PIPE, stdout=subprocess.PIPE)
    reader, log, removed = (open_file(local / name) for name in ("read", "log", "removed"))
    mapping = mmap.mmap(open_file(local / "mapped"), 3, prot=mmap.PROT_READ)
    assert mapping[:] == send_tail(log, 0) == b"old"
    synced = open_file(local / "synced", os.O_WRONLY | os.O_CREAT | os.O_APPEND)
    write_and_sync(synced, b"one")
    writable_mappings = {}
    for name in ("saved_store", "lost_store"):
        write_synced(local / name, b"old")
        descriptor = open_file(local / name, os.O_RDWR)
        writable_mappings[name] = descriptor, mmap.mmap(descriptor, 3)
        writable_mappings[name][1][:] = b"new"
    os.fsync(writable_mappings["saved_store"][0])
    locked, unlocked = (open_file(local / name, os.O_RDWR) for name in ("locked", "unlocked"))
    for descriptor, operation in (locked, fcntl.LOCK_EX), (unlocked, fcntl.LOCK_EX), (unlocked, fcntl.LOCK_UN):
        fcntl.flock(descriptor, operation)
    os.chdir(local / "work")
    bind_point = cluster.make_local_directory("bind")
    run_command("mount", "--bind", local / "bound", bind_point)
    run_command("mount", "-t", "tmpfs", "tmpfs", local / "covered")
    (local / "covered" / "marker").touch()
    listing = os.scandir(local / "listed")
    names = [next(listing).name]
    for _ in range(10):  # The kernel caches the name.
        (local / "replaced").read_bytes()
        time.sleep(0.05)
    temporary = open_file(local / "temporary", os.O_RDWR | os.O_CREAT)
    (local / "temporary").unlink()
    write_and_sync(temporary, b"one")
    write_synced(remote / "artifact", b"old")
    artifact = mmap.mmap(open_file(local / "artifact"), 3, prot=mmap.PROT_READ)
    for name in ("artifact", "cat"):
        write_synced(remote / "replacement", b"new")
        (remote / "replacement").rename(remote / name)
    unsaved = open_file(local / "unsaved", os.O_WRONLY | os.O_CREAT)
    os.write(unsaved, b"lost")

    crash_daemon(cluster)
    crash_daemon(cluster)
    for name in ("read", "mapped"):
        write_synced(remote / name, b"new")
    write_synced(remote / "log", b"more", os.O_APPEND)
    write_synced(remote / "replacement", b"new")
    (remote / "replacement").rename(remote / "replaced")
    (remote / "removed").unlink()
    (remote / "listed" / "0000").unlink()
    actual = {
        "read": get_outcome(os.pread, reader, 3, 0),
        "mapping": ChildCall(mapping.__getitem__, slice(0, 3)).wait_for_outcome(30),
        "sendfile": get_outcome(send_tail, log, 3),
        "replaced": get_outcome((local / "replaced").read_bytes),
        "removed": get_outcome(os.pread, removed, 3, 0),
        "temporary": (write_and_sync(temporary, b"two"), get_outcome(os.pread, temporary, 6, 0)),
        "artifact": ChildCall(artifact.__getitem__, slice(0, 3)).wait_for_outcome(30),
        "synced": (write_and_sync(synced, b"two"), get_outcome((remote / "synced").read_bytes)),
        "unsaved": (write_and_sync(unsaved, b"x"), get_outcome((remote / "unsaved").read_bytes)),
        **{name: (get_outcome((remote / name).read_bytes), write_and_sync(descriptor, b"x"))
           for name, (descriptor, _) in writable_mappings.items()},
        "locked": write_and_sync(locked, b"x"),
        "lock": get_outcome(fcntl.flock, open_file(remote / "locked"), fcntl.LOCK_EX | fcntl.LOCK_NB),
        "unlocked": write_and_sync(unlocked, b"x"),
        "directory": (get_outcome(Path("file").read_bytes), (local / "work").exists(), get_outcome(os.getcwd)),
        "bind_mount": get_outcome((bind_point / "file").read_bytes),
        "submount": (local / "covered" / "marker").exists(),
        "listing": names + [entry.name for entry in listing] == [f"{index:04}" for index in range(NAME_COUNT)],
        "program": program.communicate(b"input")[0],
    }
    os.chdir("/")
    mapping.close()
    artifact.close()
    for _, writable_mapping in writable_mappings.values():
        writable_mapping.close()
    os.closerange(min(reader, unsaved), 1024)
    daemon_id = cluster.get_process_id("client-0")
    for path in bind_point, local / "covered", local:
        run_command("umount", "--internal-only", "--lazy", path)
    actual["exit"] = wait_until(lambda: not is_running(daemon_id), 60)
    return compare_values({
        "read": b"new", "mapping": b"new", "sendfile": b"more", "replaced": b"new", "removed": b"old",
        "temporary": ("ok", b"onetwo"), "artifact": b"old",
        "synced": ("ok", b"onetwo"), "unsaved": ("EIO", "EIO"), "locked": "EIO", "lock": None, "unlocked": "ok",
        "directory": (b"old", True, str(local / "work")), "bind_mount": b"old", "submount": True, "listing": True,
        "saved_store": (b"new", "ok"), "lost_store": ("EIO", "EIO"), "program": b"input", "exit": True}, actual)


run_reproduction(check_behavior, *DEV_OPTIONS, "--write-back-delay", "10m")
