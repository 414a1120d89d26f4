"""Makes a file that has lost an append."""
import os
import signal

from harness import Cluster, get_outcome, require_condition, write_synced

SYNCED_SIZE = 1 << 20


def open_file_with_lost_append(cluster: Cluster) -> int:
    """Returns a descriptor on mount 1 of a file whose first SYNCED_SIZE bytes are saved. Ends mount 0."""
    write_synced(cluster.mounts[0] / "file", b"x" * SYNCED_SIZE)
    os.pwrite(os.open(cluster.mounts[0] / "file", os.O_WRONLY), b"lost", SYNCED_SIZE)
    cluster.send_signal("client-0", signal.SIGKILL)
    descriptor = os.open(cluster.mounts[1] / "file", os.O_RDONLY)
    outcome = get_outcome(os.pread, descriptor, 1, SYNCED_SIZE)
    require_condition(outcome == "EIO", f"the read of the lost append has returned {outcome}")
    return descriptor
