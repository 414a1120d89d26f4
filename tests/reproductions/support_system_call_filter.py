"""Usage: support_system_call_filter.py NUMBER[,NUMBER...] COMMAND...

Runs COMMAND under a seccomp filter that fails those x86-64 system calls with EPERM.
"""
import errno
import os
import struct
import sys

from support_io_uring import get_address, run_system_call

SYS_SECCOMP, SYS_BPF, SYS_IO_URING_SETUP = 317, 321, 425
SECCOMP_SET_MODE_FILTER, SECCOMP_RET_ERRNO, SECCOMP_RET_ALLOW = 1, 0x50000, 0x7FFF0000
LOAD_WORD, JUMP_IF_EQUAL, RETURN = 0x20, 0x15, 0x06


def make_filter_prefix(*denied_numbers: int) -> list[str]:
    """Returns a `command_prefix` for Cluster.start_mount()."""
    return [sys.executable, "-B", __file__, ",".join(map(str, denied_numbers))]


def install_filter(denied_numbers: list[int]) -> None:
    instructions = [(LOAD_WORD, 0, 0, 0)]
    for number in denied_numbers:
        instructions += [(JUMP_IF_EQUAL, 0, 1, number), (RETURN, 0, 0, SECCOMP_RET_ERRNO | errno.EPERM)]
    instructions.append((RETURN, 0, 0, SECCOMP_RET_ALLOW))
    code = bytearray(b"".join(struct.pack("HBBI", *instruction) for instruction in instructions))
    program = bytearray(struct.pack("HP", len(instructions), get_address(code)))
    run_system_call(SYS_SECCOMP, SECCOMP_SET_MODE_FILTER, 0, get_address(program))


if __name__ == "__main__":
    install_filter([int(number) for number in sys.argv[1].split(",")])
    os.execv(sys.argv[2], sys.argv[2:])
