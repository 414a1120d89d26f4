// LD_PRELOAD mock of a slow closer. While the file MOCK_SLOW_DISK_FILE exists, each openat of
// "sessions" takes 2.5 s. While MOCK_SLOW_LOCK_FILE exists, each flock returns 2.5 s late.
#define _GNU_SOURCE
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

static void delay_if_file_exists(const char* variable) {
  const char* path = getenv(variable);
  if (path != NULL && access(path, F_OK) == 0) usleep(2500000);
}

int openat(int directory, const char* path, int flags, int mode) {
  if (strcmp(path, "sessions") == 0) delay_if_file_exists("MOCK_SLOW_DISK_FILE");
  return syscall(SYS_openat, directory, path, flags, mode);
}

int flock(int descriptor, int operation) {
  const int status = syscall(SYS_flock, descriptor, operation);
  if (status == 0) delay_if_file_exists("MOCK_SLOW_LOCK_FILE");
  return status;
}
