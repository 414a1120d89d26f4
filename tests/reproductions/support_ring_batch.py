"""Submits io_uring entries without waiting for them, so that a test can reuse their slots."""
import struct

from support_io_uring import Ring, convert_result, get_address, run_system_call

IORING_OP_FSYNC, IORING_OP_TIMEOUT, IOSQE_IO_HARDLINK, IOSQE_ASYNC = 3, 11, 8, 16
CURRENT_POSITION = (1 << 64) - 1


class BatchRing(Ring):
    def add_entry(self, opcode: int, descriptor: int, buffer: bytearray | None, size: int, offset: int,
                  flags: int = 0) -> int:
        """Returns the entry's identifier."""
        identifier = self.submission_count
        index = identifier % self.ENTRY_COUNT
        self.entries[64 * index:64 * index + 64] = struct.pack(
            "BBHiQQIIQ24x", opcode, flags, 0, descriptor, offset, get_address(buffer) if buffer else 0, size, 0,
            identifier)
        struct.pack_into("I", self.rings, self.sq_array + 4 * index, index)
        self.submission_count += 1
        struct.pack_into("I", self.rings, self.sq_tail, self.submission_count)
        return identifier

    def submit_entries(self) -> None:
        run_system_call(426, self.descriptor, self.ENTRY_COUNT, 0, 0, 0, 0)

    def erase_entries(self) -> None:
        """The kernel has copied the submitted entries."""
        self.entries[:] = bytes(len(self.entries))

    def wait_for_result(self, identifier: int) -> int | str:
        """The ring must have had at most twice ENTRY_COUNT submissions."""
        # An expired timer ends the wait early.
        while struct.unpack_from("I", self.rings, self.cq_head + 4)[0] < self.submission_count:
            run_system_call(426, self.descriptor, 0, self.submission_count, 1, 0, 0)
        results = dict(struct.unpack_from("Qi", self.rings, self.cq_entries + 16 * index)
                       for index in range(self.submission_count))
        return convert_result(results[identifier])
