#!/usr/bin/env python3
"""KB821: `expire --max-size` keeps the files that are open (docs/commands.md, expire).

A job on each mount has one file open: a reader, and a writer that has synced its first part and writes the second after
the command. With WITHOUT_TRIGGER=1, the command has `--unused-for 30d` instead of `--older-than 30d`.
"""
import os

from harness import compare_values, describe_content, run_reproduction, write_synced
from support_operations import HAS_TRIGGER, run_administrator_command


def check_behavior(cluster):
    directory, reader_directory = (mount / "cache" for mount in cluster.mounts)
    directory.mkdir()
    content = os.urandom(2 << 20)
    write_synced(directory / "image", content)
    write_synced(directory / "unused", content)
    with open(reader_directory / "image", "rb"), open(directory / "output", "wb", buffering=0) as output:
        output.write(content[:1 << 20])
        os.fsync(output.fileno())
        run_administrator_command(cluster, "expire", "/cache", "--older-than" if HAS_TRIGGER else "--unused-for", "30d",
                                  "--max-size", "500KB", "--no-trash")
        output.write(content[1 << 20:])
        os.fsync(output.fileno())
    expected = {"image": "intact", "output": "intact", "unused": "ENOENT"}
    return compare_values(expected, {name: describe_content(reader_directory / name, content) for name in expected})


run_reproduction(check_behavior, "--shards", "1")
