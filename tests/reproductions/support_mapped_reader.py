"""Reads an open and mapped file while its mount's daemon is paused."""
import mmap
import multiprocessing
import os
from pathlib import Path

from harness import ChildCall, require_condition

READ_SIZE = 4


class MappedReader:
    """Owns the descriptor in its own process: the caller's subprocesses would close it, and wait for the daemon."""

    def __init__(self, path: Path, expected_content: bytes) -> None:
        self.connection, child_connection = multiprocessing.Pipe()

        def run_reader() -> None:
            descriptor = os.open(path, os.O_RDONLY)
            mapping = mmap.mmap(descriptor, 0, prot=mmap.PROT_READ)
            child_connection.send(mapping[:] == expected_content)
            child_connection.recv()
            calls = {"mapping": ChildCall(lambda: mapping[:READ_SIZE]), "read": ChildCall(os.pread, descriptor, READ_SIZE, 0)}
            child_connection.send({name: call.wait_for_outcome(2) for name, call in calls.items()})

        ChildCall(run_reader)
        require_condition(self.connection.poll(60) and self.connection.recv(), "the first read differs from expected_content")

    def read_again(self) -> dict[str, object]:
        """Returns the first READ_SIZE bytes or the failure, for the mapping and for pread(). Call once."""
        self.connection.send(None)
        require_condition(self.connection.poll(30), "the reader reported no outcomes within 30 s")
        return self.connection.recv()
