#!/usr/bin/env python3
"""An ordinary user keeps connecting to the takeover socket of the mount's daemon, while root starts takeovers.
Then that user binds the addresses of the next daemons first.

Promise J11: a takeover replaces a running daemon; J13 to J15 list the refusals. Correct: each takeover succeeds.
WITHOUT_TRIGGER=1 omits the connections.
"""
import os
import resource
import signal
import socket
import time
from pathlib import Path

from harness import (CAPFS, ChildCall, Cluster, Result, compare_values, describe_exit, get_outcome, run_command,
                     run_reproduction)
from support_operations import HAS_TRIGGER
from support_users import switch_user

USER_ID = 41001
TAKEOVER_COUNT = 3
OCCUPIED_ADDRESS_COUNT = 4000


def connect_repeatedly(address: str) -> None:
    with switch_user(USER_ID):
        while True:
            with socket.socket(socket.AF_UNIX, socket.SOCK_SEQPACKET) as connection:
                connection.connect(address)


def occupy_addresses(device_number: int) -> None:
    """Listens on the addresses of the next process IDs."""
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    first_id, max_id = os.getpid(), int(Path("/proc/sys/kernel/pid_max").read_text())
    with switch_user(USER_ID):
        listeners = [socket.socket(socket.AF_UNIX, socket.SOCK_SEQPACKET) for _ in range(OCCUPIED_ADDRESS_COUNT)]
        for index, listener in enumerate(listeners):
            if get_outcome(listener.bind, f"\0capfs-takeover-{device_number}-{(first_id + index) % max_id}") is None:
                listener.listen()
        signal.pause()


def run_takeovers(cluster: Cluster, user: ChildCall | None) -> list[str]:
    time.sleep(0.5)
    outcomes = [describe_exit(run_command(CAPFS, "dev", "restart", cluster.directory, "client-0", check=False))
                for _ in range(TAKEOVER_COUNT)]
    if user:
        os.kill(user.process_id, signal.SIGKILL)
    return outcomes


def check_behavior(cluster: Cluster) -> Result:
    device_number = cluster.mounts[0].stat().st_dev
    address = f"\0capfs-takeover-{device_number}-{cluster.get_process_id('client-0')}"
    outcomes = run_takeovers(cluster, ChildCall(connect_repeatedly, address) if HAS_TRIGGER else None)
    outcomes += run_takeovers(cluster, ChildCall(occupy_addresses, device_number) if HAS_TRIGGER else None)
    return compare_values(["ok"] * 2 * TAKEOVER_COUNT, outcomes)


run_reproduction(check_behavior, "--mounts", "1")
