#!/usr/bin/env python3
"""An io_uring write at the offset -1 advances the position or has no effect, and one at the offset 0 succeeds.

The slot of each entry in CASES is erased as soon as it has been submitted. With O_NONBLOCK or IOSQE_ASYNC, the offset 0 may fail too.
"""
import os

from harness import Cluster, Result, compare_values, run_reproduction, write_synced
from support_io_uring import IORING_OP_READ, IORING_OP_WRITE
from support_ring_batch import CURRENT_POSITION, IORING_OP_FSYNC, IOSQE_ASYNC, IOSQE_IO_HARDLINK, BatchRing

CASES = {"plain": (0, 0), "O_APPEND": (os.O_APPEND, 0), "O_NONBLOCK": (os.O_NONBLOCK, 0), "IOSQE_ASYNC": (0, IOSQE_ASYNC)}


def write_with_ring(descriptor: int, offset: int, entry_flags: int) -> int | str:
    ring, buffer = BatchRing(), bytearray(b"ring")
    identifier = ring.add_entry(IORING_OP_WRITE, descriptor, buffer, len(buffer), offset, entry_flags)
    ring.submit_entries()
    ring.erase_entries()
    return ring.wait_for_result(identifier)


def write_after_fsync(descriptor: int) -> int | str:
    """The worker of the fsync also runs the write."""
    ring, buffer = BatchRing(), bytearray(b"ring")
    ring.add_entry(IORING_OP_FSYNC, descriptor, None, 0, 0, IOSQE_IO_HARDLINK)
    identifier = ring.add_entry(IORING_OP_WRITE, descriptor, buffer, len(buffer), CURRENT_POSITION)
    ring.submit_entries()
    return ring.wait_for_result(identifier)


def read_through_overlay(cluster: Cluster) -> list[tuple[int | str, int]]:
    """Returns the result and the position for the offsets 0 and -1."""
    lower_directory = cluster.mounts[0] / "lower"
    lower_directory.mkdir()
    write_synced(lower_directory / "file", b"ring")
    merged_directory, states = cluster.mount_overlay("overlay", lower_directory), []
    for offset in (0, CURRENT_POSITION):
        descriptor = os.open(merged_directory / "file", os.O_RDONLY)
        outcome = BatchRing().run_transfer(IORING_OP_READ, descriptor, bytearray(4), 4, offset)
        states.append((outcome, os.lseek(descriptor, 0, os.SEEK_CUR)))
    return states


def check_behavior(cluster: Cluster) -> Result:
    faults: dict[str, object] = {}
    descriptor = os.open(cluster.mounts[0] / "linked", os.O_WRONLY | os.O_CREAT)
    if (state := (write_after_fsync(descriptor), os.lseek(descriptor, 0, os.SEEK_CUR))) not in ((4, 4), ("ENOTSUP", 0)):
        faults["linked"] = state
    if (states := read_through_overlay(cluster)) not in ([(4, 0), (4, 4)], [(4, 0), ("ENOTSUP", 0)]):
        faults["overlayfs"] = states
    for name, (open_flags, entry_flags) in CASES.items():
        descriptor = os.open(cluster.mounts[0] / name, os.O_WRONLY | os.O_CREAT | open_flags)
        outcome = write_with_ring(descriptor, CURRENT_POSITION, entry_flags)
        state = (outcome, os.lseek(descriptor, 0, os.SEEK_CUR), (cluster.mounts[1] / name).read_bytes())
        if state not in ((4, 4, b"ring"), ("ENOTSUP", 0, b"")):
            faults[name] = state
        outcome = write_with_ring(descriptor, 0, entry_flags)
        if outcome != 4 and (outcome != "ENOTSUP" or name in ("plain", "O_APPEND")):
            faults[f"{name}, offset 0"] = outcome
    return compare_values({}, faults)


run_reproduction(check_behavior, "--shards", "1", has_control=True)
