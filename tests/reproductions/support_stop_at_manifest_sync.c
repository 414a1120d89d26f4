// Stops the process at the sync of a backup manifest's temporary file, through LD_PRELOAD.
// With CASE=rename, it stops at the rename of that file instead.
#include <fnmatch.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

static int is_rename_case(void) {
  const char* name = getenv("CASE");
  return name != NULL && strcmp(name, "rename") == 0;
}

static void stop_if_manifest(int descriptor) {
  if (is_rename_case()) return;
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

int renameat(int old_directory, const char* old_path, int new_directory, const char* new_path) {
  if (is_rename_case() && fnmatch("*manifests/*.tmp", old_path, 0) == 0) raise(SIGSTOP);
  return (int)syscall(SYS_renameat2, old_directory, old_path, new_directory, new_path, 0);
}
