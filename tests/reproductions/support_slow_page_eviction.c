// A preloaded library that delays the return of POSIX_FADV_DONTNEED, like a preemption of the caller.
#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <sys/syscall.h>
#include <unistd.h>

enum { kDelayMicroseconds = 100000 };

int posix_fadvise(int descriptor, off_t offset, off_t size, int advice) {
  const int status = syscall(SYS_fadvise64, descriptor, offset, size, advice) == 0 ? 0 : errno;
  if (advice == POSIX_FADV_DONTNEED) usleep(kDelayMicroseconds);
  return status;
}

int posix_fadvise64(int descriptor, off64_t offset, off64_t size, int advice) {
  return posix_fadvise(descriptor, offset, size, advice);
}
