"""Minimal io_uring and Linux AIO clients for x86-64. Each runs one transfer at a time."""
import ctypes
import errno
import mmap
import struct

LIBC = ctypes.CDLL(None, use_errno=True)
LIBC.syscall.restype = ctypes.c_long
IORING_OP_READ, IORING_OP_WRITE = 22, 23
IOCB_CMD_PREAD, IOCB_CMD_PWRITE = 0, 1


def run_system_call(number, *arguments):
    result = LIBC.syscall(ctypes.c_long(number), *map(ctypes.c_long, arguments))
    if result < 0:
        raise OSError(ctypes.get_errno(), f"system call number={number} failed")
    return result


def get_address(buffer):
    return ctypes.addressof(ctypes.c_char.from_buffer(buffer))


def convert_result(result):
    """Returns the byte count, or the errno name of a negative `result`."""
    return result if result >= 0 else errno.errorcode[-result]


class Ring:
    ENTRY_COUNT = 64

    def __init__(self):
        parameters = bytearray(120)
        self.descriptor = run_system_call(425, self.ENTRY_COUNT, get_address(parameters))
        _, self.sq_tail, _, _, _, _, self.sq_array = struct.unpack_from("7I", parameters, 40)
        self.cq_head, _, _, _, _, self.cq_entries = struct.unpack_from("6I", parameters, 80)
        self.rings = mmap.mmap(self.descriptor, self.sq_array + 4 * self.ENTRY_COUNT)
        self.entries = mmap.mmap(self.descriptor, 64 * self.ENTRY_COUNT, offset=0x10000000)
        self.submission_count = 0

    def run_transfer(self, opcode, descriptor, buffer, size, offset, flags=0):
        index = self.submission_count % self.ENTRY_COUNT
        self.entries[64 * index:64 * index + 64] = struct.pack(
            "BBHiQQII32x", opcode, 0, 0, descriptor, offset, get_address(buffer), size, flags)
        struct.pack_into("I", self.rings, self.sq_array + 4 * index, index)
        struct.pack_into("I", self.rings, self.sq_tail, self.submission_count + 1)
        run_system_call(426, self.descriptor, 1, 1, 1, 0, 0)
        completion_offset = self.cq_entries + 16 * (self.submission_count % (2 * self.ENTRY_COUNT))
        result, = struct.unpack_from("i", self.rings, completion_offset + 8)
        self.submission_count += 1
        struct.pack_into("I", self.rings, self.cq_head, self.submission_count)
        return convert_result(result)


class AioContext:
    def __init__(self):
        identifier = bytearray(8)
        run_system_call(206, 8, get_address(identifier))
        self.identifier, = struct.unpack("q", identifier)

    def run_transfer(self, opcode, descriptor, buffer, size, offset, flags=0):
        block = bytearray(struct.pack("QIIHhIQQq16x", 0, 0, flags, opcode, 0, descriptor, get_address(buffer), size,
                                      offset))
        pointers, event = bytearray(struct.pack("Q", get_address(block))), bytearray(32)
        run_system_call(209, self.identifier, 1, get_address(pointers))
        run_system_call(208, self.identifier, 1, 1, get_address(event), 0)
        return convert_result(struct.unpack_from("q", event, 16)[0])
