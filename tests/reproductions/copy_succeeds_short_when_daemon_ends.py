#!/usr/bin/env python3
"""copy_file_range never reports an old end of file, and calls fail once the daemon has ended.

A job copies a file that another mount has appended to and synced. The copy waits, because the metadata servers are paused
for 2 s. Meanwhile the daemon of the job's mount, but not its watchdog, gets SIGKILL or SIGTERM.
Correct: the appended bytes, or an error. With WITHOUT_TRIGGER=1, the daemon gets no signal.
"""
import os
import signal
import time

from harness import ChildCall, compare_values, get_outcome, is_running, run_reproduction, wait_until, write_synced

OLD_SIZE, APPENDED_SIZE = 100_000, 50_000
METADATA_SERVERS = ("metadata-0", "metadata-1", "metadata-2")


def copy_during_signal(cluster, signal_number):
    name, process_id = signal_number.name, cluster.get_process_id("client-0")
    write_synced(cluster.mounts[1] / name, os.urandom(OLD_SIZE))
    source = os.open(cluster.mounts[0] / name, os.O_RDONLY)
    destination = os.open(cluster.mounts[0] / f"{name}-copy", os.O_WRONLY | os.O_CREAT, 0o644)
    while os.copy_file_range(source, destination, 1 << 20):
        pass
    os.fsync(destination)
    write_synced(cluster.mounts[1] / name, os.urandom(APPENDED_SIZE), os.O_APPEND)
    for server in METADATA_SERVERS:
        cluster.send_signal(server, signal.SIGSTOP)
    call = ChildCall(os.copy_file_range, source, destination, 1 << 20)
    time.sleep(1)
    if not os.environ.get("WITHOUT_TRIGGER"):
        os.kill(process_id, signal_number)
    time.sleep(1)
    for server in METADATA_SERVERS:
        cluster.send_signal(server, signal.SIGCONT)
    outcome = call.wait_for_outcome(30)
    print(f"{name}: copy_file_range={outcome}")
    for descriptor in (source, destination):
        get_outcome(os.close, descriptor)
    if not os.environ.get("WITHOUT_TRIGGER"):
        wait_until(lambda: not is_running(process_id))
        cluster.start_process("client-0")
    return "old end of file" if outcome == 0 else "bytes or an error"


def check_behavior(cluster):
    results = {signal_number.name: copy_during_signal(cluster, signal_number) for signal_number in (signal.SIGKILL, signal.SIGTERM)}
    return compare_values(dict.fromkeys(results, "bytes or an error"), results)


run_reproduction(check_behavior)
