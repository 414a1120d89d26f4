"""A control group whose processes get only the CPU time that no other process uses."""
import contextlib
import os
from collections.abc import Iterator
from pathlib import Path


def find_parent_directory() -> Path | None:
    """Returns the version 1 cgroup of this process for the CPU controller."""
    rows = (line.split(":", 2) for line in Path("/proc/self/cgroup").read_text().splitlines())
    return next((Path(f"/sys/fs/cgroup/cpu{path}") for _, controllers, path in rows
                 if "cpu" in controllers.split(",")), None)


@contextlib.contextmanager
def create_idle_cgroup() -> Iterator[Path | None]:
    """Yields None without root, the version 1 CPU controller or Linux 5.15."""
    parent_directory = find_parent_directory()
    if parent_directory is None:
        yield None
        return
    directory = parent_directory / f"capfs-idle-{os.getpid()}"
    is_idle = False
    with contextlib.suppress(OSError):
        directory.mkdir()
        (directory / "cpu.idle").write_text("1")
        is_idle = True
    try:
        yield directory if is_idle else None
    finally:
        with contextlib.suppress(OSError):
            directory.rmdir()
