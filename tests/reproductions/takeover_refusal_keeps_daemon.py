#!/usr/bin/env python3
"""A takeover has incompatible options, cannot save the buffered writes in time, or loses its new process.

Correct: it fails with the cause, and the old daemon continues with its lock and its writes. A later takeover succeeds.
"""
import fcntl
import os
import signal
import subprocess

from harness import CAPFS, Cluster, Result, compare_values, get_outcome, require_condition, run_command, run_reproduction, wait_until
from support_restart import take_over_daemon, write_and_sync

CONTENT = os.urandom(1 << 20)


def check_behavior(cluster: Cluster) -> Result:
    local, remote = cluster.mounts
    (local / "directory").mkdir()
    daemon_id = cluster.get_process_id("client-0")
    log_path = cluster.directory / "log" / "client-0.log"

    def make_command(*options: str, mount_point=local) -> list:
        return [CAPFS, "mount", mount_point, "--takeover", "--cluster", cluster.cluster_file, "--cache-directory",
                cluster.get_state_directory("client-0"), *options]

    def check_refusal(cause: str, command: list) -> str:
        result = run_command(*command, check=False)
        return "refused" if result.returncode == 1 and cause in result.stdout else result.stdout

    descriptor = os.open(local / "file", os.O_RDWR | os.O_CREAT)
    fcntl.flock(descriptor, fcntl.LOCK_EX)
    refusals = {
        check_refusal("its --read-only is", make_command("--read-only")),
        check_refusal("its root inode", make_command("--subdirectory", "/directory")),
        check_refusal("excludes --spooled-programs", make_command("--spooled-programs", "tar")),
        check_refusal("no daemon with the cache directory", make_command(mount_point=remote))}

    data_servers = [f"data-{index}" for index in range(3)]
    for name in data_servers:
        cluster.send_signal(name, signal.SIGSTOP)
    os.write(descriptor, CONTENT)
    refusals.add(check_refusal("the flush has not finished", make_command("--takeover-timeout", "5s")))
    with subprocess.Popen(make_command()) as successor:
        require_condition(wait_until(lambda: f"takeover by process_id={successor.pid}\n" in log_path.read_text(), 60),
                          "the daemon has not started to drain")
        successor.kill()
    require_condition(wait_until(lambda: "the new process has ended" in log_path.read_text(), 60), "the drain has not ended")
    for name in data_servers:
        cluster.send_signal(name, signal.SIGCONT)

    actual = {"refusals": refusals, "daemon": cluster.get_process_id("client-0"), "write": write_and_sync(descriptor, b"1")}
    take_over_daemon(cluster)
    actual["lock"] = get_outcome(fcntl.flock, os.open(remote / "file", os.O_RDWR), fcntl.LOCK_EX | fcntl.LOCK_NB)
    actual["is_intact"] = (remote / "file").read_bytes() == CONTENT + b"1"
    return compare_values({"refusals": {"refused"}, "daemon": daemon_id, "write": "ok", "lock": "EAGAIN", "is_intact": True}, actual)


run_reproduction(check_behavior, "--shards", "1")
