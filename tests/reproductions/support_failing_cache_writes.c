// LD_PRELOAD mock of a failing cache disk: each write to a data file of the cache fails with EIO after 5 ms.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <stdio.h>
#include <string.h>
#include <sys/uio.h>
#include <unistd.h>

static int should_fail_write(int descriptor) {
  char link[64], path[1024] = {0};
  snprintf(link, sizeof(link), "/proc/self/fd/%d", descriptor);
  if (readlink(link, path, sizeof(path) - 1) <= 0 || !strstr(path, "/cache/") || !strstr(path, ".data")) return 0;
  usleep(5000);
  errno = EIO;
  return 1;
}

ssize_t pwrite(int descriptor, const void* buffer, size_t size, off_t offset) {
  if (should_fail_write(descriptor)) return -1;
  return ((typeof(&pwrite))dlsym(RTLD_NEXT, "pwrite"))(descriptor, buffer, size, offset);
}

ssize_t pwritev(int descriptor, const struct iovec* parts, int part_count, off_t offset) {
  if (should_fail_write(descriptor)) return -1;
  return ((typeof(&pwritev))dlsym(RTLD_NEXT, "pwritev"))(descriptor, parts, part_count, offset);
}
