// LD_PRELOAD mock of a disk that is readable but persists no writes: while MOCK_FAILING_WRITES_FILE
// exists, fdatasync() of a file in `segments` fails with EIO.
#define _GNU_SOURCE
#include <errno.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

int fdatasync(int descriptor) {
  const char* trigger_file = getenv("MOCK_FAILING_WRITES_FILE");
  if (trigger_file && access(trigger_file, F_OK) == 0) {
    char link[64], path[1024] = {0};
    snprintf(link, sizeof(link), "/proc/self/fd/%d", descriptor);
    if (readlink(link, path, sizeof(path) - 1) > 0 && strstr(path, "/segments/")) {
      return errno = EIO, -1;
    }
  }
  return syscall(SYS_fdatasync, descriptor);
}
