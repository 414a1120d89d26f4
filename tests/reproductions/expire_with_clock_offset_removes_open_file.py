#!/usr/bin/env python3
"""KB850: `expire --max-size` keeps open files, and clocks need not be synchronized (docs/commands.md, expire; D18).

The wall clock of the command is OFFSET_MS ahead of the servers'. A reader has the oldest file open, and a writer has
synced its first part and writes the second after the command. The removal of one newer, unused file reaches the size.
CASE=unused passes `--unused-for 30d` instead of `--older-than 30d`, with a size that is below that of the open files.
With WITHOUT_TRIGGER=1, the offset is 0.
"""
# Variant: CASE=unused
import os
import time

from harness import CAPFS, compare_values, describe_content, run_command, run_reproduction, write_synced
from support_data import HAS_TRIGGER, MIB

OFFSET_MS = int(os.environ.get("OFFSET_MS", "500")) if HAS_TRIGGER else 0
OPTIONS = (("--unused-for", "30d", "--max-size", "500KB") if os.environ.get("CASE") == "unused"
           else ("--older-than", "30d", "--max-size", "4MiB"))
CLOCK_SOURCE = """
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
int clock_gettime(clockid_t clock, struct timespec* time) {
  const int result = syscall(SYS_clock_gettime, clock, time);
  if (result != 0 || clock != CLOCK_REALTIME) return result;
  const long long nanoseconds = time->tv_nsec + OFFSET_MS * 1000000LL;
  time->tv_sec += nanoseconds / 1000000000;
  time->tv_nsec = nanoseconds % 1000000000;
  return 0;
}
"""


def check_behavior(cluster):
    library = cluster.base_directory / "clock_offset.so"
    run_command("gcc", "-shared", "-fPIC", f"-DOFFSET_MS={OFFSET_MS}", "-x", "c", "-o", library, "-", input=CLOCK_SOURCE)
    directory, reader_directory = (mount / "cache" for mount in cluster.mounts)
    directory.mkdir()
    content = os.urandom(2 * MIB)
    with open(directory / "output", "wb", buffering=0) as output:
        output.write(content[:MIB])
        os.fsync(output.fileno())
        write_synced(directory / "image", content)
        write_synced(directory / "unused", content * 2)
        with open(reader_directory / "image", "rb"):
            time.sleep(2)
            run_command(CAPFS, "expire", "/cache", *OPTIONS, "--no-trash", "--cluster", cluster.cluster_file,
                        env=os.environ | {"LD_PRELOAD": str(library)}, timeout=30)
        output.write(content[MIB:])
        os.fsync(output.fileno())
    expected = {"image": "intact", "output": "intact", "unused": "ENOENT"}
    return compare_values(expected, {name: describe_content(reader_directory / name, content) for name in expected})


run_reproduction(check_behavior, "--shards", "1")
