"""Files whose times are 30 days old, for the tests of `expire`."""
import contextlib
import os

from harness import require_condition, run_command, wait_until

METADATA_SERVERS = [f"metadata-{index}" for index in range(3)]
# Shared libraries, which are mapped from 0x700000000000 on, keep the real clock for their timed waits.
PAST_CLOCK_SOURCE = """
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
int clock_gettime(clockid_t clock, struct timespec* time) {
  const int result = syscall(SYS_clock_gettime, clock, time);
  void* caller = __builtin_return_address(0);
  if (result == 0 && clock == CLOCK_REALTIME && (unsigned long)caller >> 44 != 7) time->tv_sec -= 30 * 86400;
  return result;
}
"""


def restart_processes(cluster, environment):
    cluster.stop_process("client-0")
    for name in METADATA_SERVERS:
        cluster.stop_process(name)
        cluster.start_process(name, environment)
        require_condition(wait_until(cluster.is_healthy, 60), f"not healthy after the restart of {name}")
    cluster.start_process("client-0", environment)


@contextlib.contextmanager
def use_past_clock(cluster):
    """Runs the metadata servers and client-0 with a wall clock that is 30 days behind."""
    library = cluster.base_directory / "past_clock.so"
    run_command("gcc", "-shared", "-fPIC", "-x", "c", "-o", library, "-", input=PAST_CLOCK_SOURCE)
    restart_processes(cluster, os.environ | {"LD_PRELOAD": str(library)})
    yield
    restart_processes(cluster, None)
