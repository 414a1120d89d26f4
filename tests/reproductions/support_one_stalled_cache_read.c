// LD_PRELOAD mock of one sector that the disk retries: the first read of a cache data file after the creation of
// MOCK_STALL_FILE blocks while that file exists. All other reads are unaffected.
#define _GNU_SOURCE
#include <stdatomic.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

static atomic_flag has_stalled = ATOMIC_FLAG_INIT;

ssize_t pread(int descriptor, void* buffer, size_t size, off_t offset) {
  char link[64], path[1024] = {0};
  const char* stall_file = getenv("MOCK_STALL_FILE");
  snprintf(link, sizeof(link), "/proc/self/fd/%d", descriptor);
  if (readlink(link, path, sizeof(path) - 1) > 0 && strstr(path, "/cache/") && strstr(path, ".data") &&
      access(stall_file, F_OK) == 0 && !atomic_flag_test_and_set(&has_stalled)) {
    while (access(stall_file, F_OK) == 0) usleep(50000);
  }
  return syscall(SYS_pread64, descriptor, buffer, size, offset);
}
