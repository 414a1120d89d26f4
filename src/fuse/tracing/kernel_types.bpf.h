// SPDX-License-Identifier: Apache-2.0 OR GPL-2.0-only
#pragma once

// The fields of kernel structures that the BPF programs read. libbpf finds their offsets in the
// BTF of the running kernel.

#include <linux/types.h>
#include <stdbool.h>

#pragma clang attribute push(__attribute__((preserve_access_index)), apply_to = record)

struct super_block {
  __u32 s_dev;
  const char* s_subtype;
};
struct inode {
  struct super_block* i_sb;
  unsigned long i_ino;
};
struct address_space {
  struct inode* host;
};
struct page;
enum pageflags { PG_uptodate, PG_dirty };
typedef struct {
  int counter;
} atomic_t;
struct folio {
  struct address_space* mapping;
  unsigned long index;
  atomic_t _refcount;
};
struct file {
  struct inode* f_inode;
};
struct kiocb {
  struct file* ki_filp;
  __s64 ki_pos;
  void* ki_complete;
  int ki_flags;
};
struct backing_aio {
  struct kiocb* orig_iocb;
};
struct io_kiocb {
  __u64 flags;
  void* async_data;
};
struct io_async_rw {
  unsigned long bytes_done;
};
struct fuse_inode {
  __u64 nodeid;
};
struct fuse_conn {
  __u32 dev;
};
struct fuse_mount {
  struct fuse_conn* fc;
};
struct fuse_chan {
  struct fuse_conn* conn;
};
struct fuse_in_header {
  __u32 opcode;
  __u64 unique;
  __u32 pid;
};
struct fuse_read_in {
  __u32 read_flags;
};
struct fuse_in_arg {
  const void* value;
};
struct fuse_args {
  bool is_pinned : 1;
  struct fuse_in_arg in_args[1];
};
struct fuse_req {
  struct fuse_args* args;
  struct {
    struct fuse_in_header h;
  } in;
  // A kernel has one of these.
  struct fuse_mount* fm;
  struct fuse_chan* chan;
};
struct fuse_args_pages {
  // Before Linux 6.13, the first two replace the next two.
  struct page** pages;
  unsigned int num_pages;
  struct folio** folios;
  unsigned int num_folios;
  void* descs;
};
struct fuse_io_priv {
  struct kiocb* iocb;
};
struct fuse_io_args {
  struct fuse_args_pages ap;
  struct fuse_io_priv* io;
};

#pragma clang attribute pop
