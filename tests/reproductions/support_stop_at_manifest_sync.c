// Stops the process at the sync of a backup manifest's temporary file, through LD_PRELOAD.
#include <fnmatch.h>
#include <signal.h>
#include <stdio.h>
#include <sys/syscall.h>
#include <unistd.h>

static void stop_if_manifest(int descriptor) {
  char link[64];
  char path[4096] = {0};
  snprintf(link, sizeof(link), "/proc/self/fd/%d", descriptor);
  if (readlink(link, path, sizeof(path) - 1) < 0) return;
  if (fnmatch("*/manifests/*.tmp", path, 0) == 0) raise(SIGSTOP);
}

int fsync(int descriptor) {
  stop_if_manifest(descriptor);
  return (int)syscall(SYS_fsync, descriptor);
}

int fdatasync(int descriptor) {
  stop_if_manifest(descriptor);
  return (int)syscall(SYS_fdatasync, descriptor);
}
