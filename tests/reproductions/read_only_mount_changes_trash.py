#!/usr/bin/env python3
"""A job sends the ioctl() of `trash restore` and of `trash purge` itself, through a read-only bind mount.

Correct: both fail with EROFS, and the entry stays in the trash. The same calls succeed through the writable mount.
"""
import fcntl
import os
import struct

from harness import Cluster, Result, compare_values, get_outcome, run_command, run_reproduction, write_synced
from support_trash import list_trash, run_capfs

MESSAGE_FORMAT = "I16000s"  # TrashMessage in src/fuse/control_messages.h.
TRASH_COMMAND = (3 << 30) | (struct.calcsize(MESSAGE_FORMAT) << 16) | (0xC9 << 8) | 70
WRITE_TOKEN_TAG = b"\xa1\x01"


def encode_field(number: int, value: bytes) -> bytes:
    return bytes([number << 3 | 2, len(value)]) + value


def send_command(directory, command: bytes) -> str:
    descriptor = os.open(directory, os.O_RDONLY)
    token = os.urandom(8)
    get_outcome(os.setxattr, descriptor, "system.capfs.write_token", token)
    command += WRITE_TOKEN_TAG + token
    message = bytearray(struct.pack(MESSAGE_FORMAT, len(command), command))
    outcome = get_outcome(fcntl.ioctl, descriptor, TRASH_COMMAND, message)
    os.close(descriptor)
    return outcome or "ok"


def check_behavior(cluster: Cluster) -> Result:
    mount = cluster.mounts[0]
    bind_mount = cluster.make_local_directory("bind")
    run_command("mount", "--bind", "-o", "ro", mount, bind_mount)
    write_synced(mount / "file", b"content")
    run_capfs("remove", mount / "file")
    trash_name = b"\0file/" + list_trash(mount)[0]["id"].encode()
    restore = encode_field(3, encode_field(1, encode_field(1, trash_name) + encode_field(2, b"file")))
    purge = encode_field(4, encode_field(1, trash_name))
    outcomes = [send_command(bind_mount, restore), send_command(bind_mount, purge), send_command(mount, restore),
                get_outcome((mount / "file").read_bytes)]
    return compare_values(["EROFS", "EROFS", "ok", b"content"], outcomes)


run_reproduction(check_behavior, "--mounts", "1")
