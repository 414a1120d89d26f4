"""Control groups that a script creates below its own."""
import contextlib
import os
from collections.abc import Iterator
from pathlib import Path

from harness import require_condition, wait_until


@contextlib.contextmanager
def create_memory_cgroup(limit_bytes: int | None = None) -> Iterator[Path]:
    """Yields a new child of this process's version 1 memory cgroup."""
    rows = [line.split(":") for line in Path("/proc/self/cgroup").read_text().splitlines()]
    parents = [row[2] for row in rows if row[1] == "memory"]
    require_condition(bool(parents), "the version 1 memory controller is not mounted")
    cgroup = Path(f"/sys/fs/cgroup/memory{parents[0]}/capfs-test-{os.urandom(4).hex()}")
    cgroup.mkdir()
    try:
        if limit_bytes is not None:
            (cgroup / "memory.limit_in_bytes").write_text(str(limit_bytes))
        yield cgroup
    finally:
        # After `umount -f`, a watchdog stays until the last descriptor is closed.
        for process_id in (cgroup / "cgroup.procs").read_text().split():
            with contextlib.suppress(OSError):
                (cgroup.parent / "cgroup.procs").write_text(process_id)
        wait_until(lambda: not (cgroup / "tasks").read_text(), 60)
        cgroup.rmdir()
