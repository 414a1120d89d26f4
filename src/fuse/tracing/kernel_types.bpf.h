// SPDX-License-Identifier: Apache-2.0 OR GPL-2.0-only
#pragma once

// The fields of kernel structures that the BPF programs read. libbpf finds their offsets in the
// BTF of the running kernel.

#include <linux/types.h>
#include <stdbool.h>

#pragma clang attribute push(__attribute__((preserve_access_index)), apply_to = record)

struct list_head {
  struct list_head* next;
  struct list_head* prev;
};
struct super_block {
  struct list_head s_list;
  struct list_head s_inodes;
  unsigned long s_magic;
  struct block_device* s_bdev;
  void* s_fs_info;
  __u32 s_dev;
  const char* s_subtype;
};
struct inode {
  struct super_block* i_sb;
  unsigned long i_ino;
  __u32 i_rdev;
  struct list_head i_sb_list;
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
  void* private_data;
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
struct fuse_file {
  __u64 fh;
  __u64 nodeid;
};
struct vfsmount {
  struct super_block* mnt_sb;
};
struct path {
  struct vfsmount* mnt;
};
struct fs_struct {
  struct path root;
};
struct task_struct {
  struct fs_struct* fs;
};
struct gendisk {
  void* private_data;
};
struct block_device {
  struct gendisk* bd_disk;
};
struct bdev_inode {
  struct block_device bdev;
  struct inode vfs_inode;
};
struct loop_device {
  struct file* lo_backing_file;
};
struct ovl_fs {
  unsigned int numlayer;
};
struct ovl_file {
  struct file* realfile;
  struct file* upperfile;
};
struct xarray {
  void* xa_head;
};
struct xa_node {
  unsigned char shift;
  void* slots[1];
};
struct idr {
  struct xarray idr_rt;
};
struct erofs_device_info {
  struct file* file;
};
struct erofs_dev_context {
  struct idr tree;
  unsigned int extra_devices;
};
struct erofs_sb_info {
  struct erofs_device_info dif0;
  struct erofs_dev_context* devs;
};

#pragma clang attribute pop
