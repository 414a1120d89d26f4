#!/usr/bin/env python3
# Expected failure: KB83 (race)
"""ioctl(FIONREAD) on an open file must count the bytes that another mount has appended and synced.

std::ifstream::readsome() and in_avail() of libstdc++ rely on it, so such a follower never reads the new bytes.
Correct: within 3 s the follower reads the second record, and FIONREAD gives its size or an error.
WITHOUT_TRIGGER=1 appends through the follower's own mount.
"""
import fcntl
import os
import struct
import subprocess
import termios
from pathlib import Path

from harness import Result, get_outcome, require_condition, run_command, run_reproduction, write_synced

HAS_TRIGGER = os.environ.get("WITHOUT_TRIGGER") != "1"


def count_readable_bytes(descriptor):
    return struct.unpack("i", fcntl.ioctl(descriptor, termios.FIONREAD, bytes(4)))[0]


def request_text(follower):
    print(file=follower.stdin, flush=True)
    return follower.stdout.readline().strip()


def check_behavior(cluster):
    program = cluster.base_directory / "follow_log"
    run_command("g++", "-O1", "-o", program, Path(__file__).with_name("support_follow_log.cc"))
    written_log, followed_log = cluster.mounts[0 if HAS_TRIGGER else 1] / "log", cluster.mounts[1] / "log"
    write_synced(written_log, b"first")
    with subprocess.Popen([program, followed_log], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as follower:
        descriptor = os.open(followed_log, os.O_RDONLY)
        os.read(descriptor, 100)
        require_condition(request_text(follower) == "first", "the follower did not read the first record")
        write_synced(written_log, b"second", os.O_APPEND)
        readable_bytes = get_outcome(count_readable_bytes, descriptor)
        text = request_text(follower)
    return Result(text == "second" and (readable_bytes == 6 or isinstance(readable_bytes, str)),
                  "FIONREAD=6 readsome='second'", f"FIONREAD={readable_bytes} readsome={text!r}")


run_reproduction(check_behavior, has_control=True)
