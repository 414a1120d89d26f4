#!/usr/bin/env python3
"""docs/protocol/small-files.md: the rename of a closed file follows its commit without waiting for the reply.

If rename succeeds, the file must survive the death of the writer's client.
"""
import collections
import os
import signal

from harness import compare_values, describe_content, run_reproduction

SIZES = (1, 4000, 100_000, 1_000_000, 1_000_000, 2_500_000) * 2


def check_behavior(cluster):
    writer_mount, reader_mount = cluster.mounts
    contents, states = [os.urandom(size) for size in SIZES], collections.Counter()
    for index, content in enumerate(contents):
        (writer_mount / "temporary").write_bytes(content)
        (writer_mount / "temporary").rename(writer_mount / str(index))
    cluster.stop_process("client-0", signal.SIGKILL)
    states.update(describe_content(reader_mount / str(index), content) for index, content in enumerate(contents))
    return compare_values({"intact": len(SIZES)}, dict(states))


run_reproduction(check_behavior, "--data-servers", "4")
