#!/usr/bin/env python3
"""32-bit programs on three mounts keep exchanging the same two files (KB196). Correct: no call fails.

WITHOUT_TRIGGER=1 builds the program for 64 bits.
"""
import subprocess

from harness import Cluster, Result, compare_values, run_command, run_reproduction, write_synced
from support_operations import HAS_TRIGGER

MOUNT_COUNT = 3
# The exit status is the count of ESTALE results, at most 255.
SOURCE = r"""
void _start(void) {
  long error_count = 0, result;
  for (int index = 0; index < 500; ++index) {
#ifdef __i386__
    __asm__ volatile("int $0x80" : "=a"(result) : "a"(353), "b"(-100), "c"("left"), "d"(-100), "S"("right"), "D"(2));
#else
    __asm__ volatile("mov %5, %%r10; mov $2, %%r8; syscall" : "=a"(result)
                     : "a"(316), "D"(-100L), "S"("left"), "d"(-100L), "b"("right") : "rcx", "r8", "r10", "r11");
#endif
    error_count += result == -116 && error_count < 255;
  }
#ifdef __i386__
  __asm__ volatile("int $0x80" : : "a"(1), "b"(error_count));
#else
  __asm__ volatile("syscall" : : "a"(60), "D"(error_count));
#endif
}
"""


def check_behavior(cluster: Cluster) -> Result:
    program = cluster.base_directory / "exchange"
    run_command("gcc", "-m32" if HAS_TRIGGER else "-m64", "-O1", "-static", "-nostdlib", "-fno-pie", "-x", "c", "-",
                "-o", program, input=SOURCE)
    for name in ("left", "right"):
        write_synced(cluster.mounts[0] / name, name.encode())
    processes = [subprocess.Popen([program], cwd=cluster.directory / "mnt" / str(index)) for index in range(MOUNT_COUNT)]
    return compare_values([0] * MOUNT_COUNT, [process.wait() for process in processes])


run_reproduction(check_behavior, "--mounts", str(MOUNT_COUNT), "--shards", "1")
