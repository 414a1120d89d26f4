"""Replaces the daemons of a cluster: by a crash if it has --restart-clients, or by a takeover."""
import os
import re
import signal
from pathlib import Path

from harness import CAPFS, Cluster, get_outcome, require_condition, run_command, wait_until

DEV_OPTIONS = ("--restart-clients", "--shards", "2", "--mounts", "2")


def wait_for_restoration(cluster: Cluster, name: str, restoration_count: int) -> None:
    require_condition(wait_until(lambda: count_restorations(cluster, name) >= restoration_count, 60),
                      f"no daemon has replaced {name} within 60 s")


def count_restorations(cluster: Cluster, name: str) -> int:
    return (cluster.directory / "log" / f"{name}.log").read_text(errors="replace").count("restored the mount")


def get_supervisor_id(cluster: Cluster, name: str = "client-0") -> int:
    return int((cluster.directory / "run" / f"{name}.identity").read_text().split()[0])


def crash_daemon(cluster: Cluster, name: str = "client-0") -> None:
    """Returns once the next daemon has restored the mount."""
    restoration_count = count_restorations(cluster, name)
    cluster.send_signal(name, signal.SIGKILL)
    wait_for_restoration(cluster, name, restoration_count + 1)


def take_over_daemon(cluster: Cluster, name: str = "client-0") -> None:
    run_command(CAPFS, "dev", "restart", cluster.directory, name)


def is_page_mapped(path: Path) -> bool:
    smaps = Path("/proc/self/smaps").read_text()
    return int(re.search(re.escape(str(path)) + r"\n.*?Rss: +(\d+)", smaps, re.S)[1]) > 0


def write_and_sync(descriptor: int, content: bytes) -> object:
    """Returns "ok" or the errno name."""
    outcome = get_outcome(os.write, descriptor, content)
    return outcome if isinstance(outcome, str) else get_outcome(os.fsync, descriptor) or "ok"
