#!/usr/bin/env python3
"""After the daemon's death, each spooled file is either complete or fails with EIO.

A closed file is complete after syncfs, rename or `capfs flush`. An open one is incomplete, also after a revoke, and
`capfs recover` restores its synced bytes. SIGTERM saves a closed file.
"""
import os
import signal

from harness import CAPFS, Cluster, Result, compare_values, describe_content, get_outcome, run_command, run_reproduction
from support_spooling import DEV_OPTIONS, MIB, create_file, generate_bytes, prepare_directories, write_until_copied


def check_behavior(cluster: Cluster) -> Result:
    local, remote = prepare_directories(cluster)
    content = generate_bytes(2 * MIB + 100)
    (local / "temporary-directory").mkdir()
    saving_calls = {"syncfs": lambda: run_command("sync", "--file-system", local),
                    "flush": lambda: run_command(CAPFS, "flush", local / "flush"),
                    "temporary": lambda: (local / "temporary").rename(local / "renamed"),
                    "temporary-directory/file": lambda: (local / "temporary-directory").rename(local / "directory")}
    actual: dict[str, object] = {}
    for (name, save_file), saved_name in zip(saving_calls.items(), ["syncfs", "flush", "renamed", "directory/file"]):
        (local / name).write_bytes(content)
        save_file()
        cluster.stop_process("client-0", signal.SIGKILL)
        cluster.start_process("client-0")
        actual[saved_name] = describe_content(remote / saved_name, content)
    (local / "terminated").write_bytes(content)
    cluster.stop_process("client-0")
    cluster.start_process("client-0")
    actual["terminated"] = describe_content(remote / "terminated", content)
    expected: dict[str, object] = dict.fromkeys(actual, "intact")

    for signal_number in (signal.SIGKILL, signal.SIGTERM):
        name = signal_number.name
        synced, revoked = create_file(local / name), create_file(local / f"{name}-revoked")
        os.write(synced, content)
        os.fsync(synced)
        write_until_copied(local, revoked, content[:MIB])
        (remote / f"{name}-revoked").chmod(0o600)
        cluster.stop_process("client-0", signal_number)
        for descriptor in (synced, revoked):
            get_outcome(os.pwrite, descriptor, b"lost", 0)
        close_errors = [get_outcome(os.close, descriptor) for descriptor in (synced, revoked)]
        cluster.start_process("client-0")
        outcomes = [describe_content(remote / file_name, content) for file_name in (name, f"{name}-revoked")]
        run_command(CAPFS, "recover", remote / name)
        actual[name] = (close_errors, outcomes, describe_content(remote / name, content))
        expected[name] = (["ENOTCONN"] * 2, ["EIO"] * 2, "intact")
    return compare_values(expected, actual)


run_reproduction(check_behavior, *DEV_OPTIONS)
