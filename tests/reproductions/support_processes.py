"""Inspects the processes of a mount."""
import contextlib
from pathlib import Path

from harness import SetupError, get_outcome, list_processes


def read_process_file(process_id: int, name: str) -> str:
    """Returns the content of /proc/`process_id`/`name`, or "" if the process has exited."""
    with contextlib.suppress(OSError):
        return Path(f"/proc/{process_id}/{name}").read_text()
    return ""


def is_stopped(process_id: int) -> bool:
    return all("\nState:\tT" in get_outcome(path.read_text) for path in Path(f"/proc/{process_id}/task").glob("*/status"))


def is_stopped_or_blocked(process_id: int) -> bool:
    """Also accepts threads that wait in the kernel, as for a request to their own stopped daemon. They cannot return to user mode."""
    statuses = [get_outcome(path.read_text) for path in Path(f"/proc/{process_id}/task").glob("*/status")]
    states = {status.partition("\nState:\t")[2][:1] for status in statuses}
    return "T" in states and states <= {"T", "D"}


def find_watchdog(daemon_id: int) -> int:
    for process_id, parent_id, _ in list_processes():
        if parent_id == daemon_id and read_process_file(process_id, "comm") == "capfs-watchdog\n":
            return process_id
    raise SetupError(f"daemon_id={daemon_id} has no watchdog")
