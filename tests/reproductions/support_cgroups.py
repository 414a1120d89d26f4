"""Control groups that a script creates below its own."""
import contextlib
import os
from collections.abc import Iterator
from pathlib import Path

from harness import require_condition, wait_until


@contextlib.contextmanager
def create_cgroup(controller: str, settings: dict[str, int]) -> Iterator[Path]:
    """Yields a new child of this process's version 1 cgroup of `controller`, with `settings` by file name."""
    rows = [line.split(":") for line in Path("/proc/self/cgroup").read_text().splitlines()]
    parents = [row[2] for row in rows if controller in row[1].split(",")]
    require_condition(bool(parents), f"the version 1 {controller} controller is not mounted")
    cgroup = Path(f"/sys/fs/cgroup/{controller}{parents[0]}/capfs-test-{os.urandom(4).hex()}")
    cgroup.mkdir()
    try:
        for name, value in settings.items():
            (cgroup / name).write_text(str(value))
        yield cgroup
    finally:
        # After `umount -f`, a watchdog stays until the last descriptor is closed.
        for process_id in (cgroup / "cgroup.procs").read_text().split():
            with contextlib.suppress(OSError):
                (cgroup.parent / "cgroup.procs").write_text(process_id)
        wait_until(lambda: not (cgroup / "tasks").read_text(), 60)
        cgroup.rmdir()


def create_memory_cgroup(limit_bytes: int | None = None) -> contextlib.AbstractContextManager[Path]:
    return create_cgroup("memory", {} if limit_bytes is None else {"memory.limit_in_bytes": limit_bytes})
