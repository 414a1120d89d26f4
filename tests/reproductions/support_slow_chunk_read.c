// LD_PRELOAD mock of a data server's disk. While the file MOCK_SLOW_DISK_FILE exists, each pread takes 1.5 s.
#define _GNU_SOURCE
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>

ssize_t pread(int descriptor, void* buffer, size_t size, off_t offset) {
  if (access(getenv("MOCK_SLOW_DISK_FILE"), F_OK) == 0) usleep(1500000);
  return syscall(SYS_pread64, descriptor, buffer, size, offset);
}
