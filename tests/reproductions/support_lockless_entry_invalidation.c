// LD_PRELOAD mock of Linux 6.19 to 7.1, whose FUSE_NOTIFY_INVAL_ENTRY returns without the parent's
// lock if the name has no dentry. The name "/" never has one.
#define _GNU_SOURCE
#include <errno.h>
#include <linux/fuse.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <unistd.h>

ssize_t writev(int descriptor, const struct iovec* parts, int count) {
  const size_t name_offset = sizeof(struct fuse_notify_inval_entry_out);
  if (count >= 2 && parts[0].iov_len == sizeof(struct fuse_out_header) && parts[1].iov_len > name_offset) {
    const struct fuse_out_header* header = parts[0].iov_base;
    if (header->unique == 0 && header->error == FUSE_NOTIFY_INVAL_ENTRY &&
        ((const char*)parts[1].iov_base)[name_offset] == '/') {
      errno = ENOENT;
      return -1;
    }
  }
  return syscall(SYS_writev, descriptor, parts, count);
}
