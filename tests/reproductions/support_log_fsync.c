// LD_PRELOAD mock that appends the path of each descriptor passed to fsync() to MOCK_FSYNC_LOG.
#define _GNU_SOURCE
#include <fcntl.h>
#include <limits.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>

int fsync(int descriptor) {
  char link[64];
  char path[PATH_MAX];
  snprintf(link, sizeof(link), "/proc/self/fd/%d", descriptor);
  const ssize_t size = readlink(link, path, sizeof(path));
  const int log = open(getenv("MOCK_FSYNC_LOG"), O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, 0600);
  if (size > 0) dprintf(log, "%.*s\n", (int)size, path);
  close(log);
  return syscall(SYS_fsync, descriptor);
}
