// SPDX-License-Identifier: Apache-2.0 OR GPL-2.0-only
#pragma once

// How BPF programs read FUSE requests and pages. The kernel lets a program read its structures only
// under a GPL-compatible licence. See journal/tracepoints.md.

#include "fuse/tracing/kernel_types.bpf.h"

// clang-format off
#include <linux/bpf.h>
#include <bpf/bpf_helpers.h>
#include <bpf/bpf_core_read.h>
#include <bpf/bpf_tracing.h>
// clang-format on

enum {
  kReadOpcode = 15,           // FUSE_READ
  kWriteOpcode = 16,          // FUSE_WRITE
  kLockOwnerFlag = 2,         // FUSE_READ_LOCKOWNER and FUSE_WRITE_LOCKOWNER
  kAnonymousMappingBits = 3,  // FOLIO_MAPPING_FLAGS
};

char program_license[] SEC("license") = "GPL";

struct FolioArray {
  struct folio** folios;
  __u64 count;
};

static __always_inline __u64 read_word(const void* address) {
  __u64 value = 0;
  bpf_probe_read_kernel(&value, sizeof(value), address);
  return value;
}

// The flags are the first word. Their type depends on the kernel's version.
#define HAS_PAGE_FLAG(folio, name) \
  (((read_word(folio) >> bpf_core_enum_value(enum pageflags, name)) & 1) != 0)

// Such a page keeps its index. A page of a driver has no mapping either, but is not up to date.
static __always_inline bool is_removed_from_file(struct folio* folio) {
  return !BPF_CORE_READ(folio, mapping) && HAS_PAGE_FLAG(folio, PG_uptodate);
}

// Returns null unless the page is in the page cache.
static __always_inline struct inode* find_page_inode(struct folio* folio) {
  struct address_space* mapping = BPF_CORE_READ(folio, mapping);
  if (!mapping || ((__u64)mapping & kAnonymousMappingBits) != 0) return 0;
  return BPF_CORE_READ(mapping, host);
}

static __always_inline bool is_capfs_inode(struct inode* inode) {
  const char* subtype = BPF_CORE_READ(inode, i_sb, s_subtype);
  char name[8] = {};
  return subtype && bpf_probe_read_kernel_str(name, sizeof(name), subtype) == sizeof("capfs") &&
         name[0] == 'c' && name[1] == 'a' && name[2] == 'p' && name[3] == 'f' && name[4] == 's';
}

// This and the following functions require a READ or WRITE.
static __always_inline struct fuse_io_args* get_io_arguments(struct fuse_req* request) {
  return (void*)BPF_CORE_READ(request, args) - bpf_core_field_offset(struct fuse_io_args, ap);
}

static __always_inline struct FolioArray get_folios(struct fuse_io_args* arguments) {
  if (bpf_core_field_exists(arguments->ap.folios)) {
    return (struct FolioArray){BPF_CORE_READ(arguments, ap.folios),
                               BPF_CORE_READ(arguments, ap.num_folios)};
  }
  return (struct FolioArray){(void*)BPF_CORE_READ(arguments, ap.pages),
                             BPF_CORE_READ(arguments, ap.num_pages)};
}

static __always_inline struct folio* get_folio(const struct FolioArray* array, __u64 index) {
  return (struct folio*)read_word(array->folios + index);
}

// Returns null for a request of the page cache.
static __always_inline struct kiocb* find_direct_call(struct fuse_req* request) {
  // The flags of a WRITE have the same offset as those of a READ.
  const struct fuse_read_in* transfer = BPF_CORE_READ(request, args, in_args[0].value);
  if ((BPF_CORE_READ(transfer, read_flags) & kLockOwnerFlag) == 0) return 0;
  struct fuse_io_args* arguments = get_io_arguments(request);
  return BPF_CORE_READ(arguments, io, iocb);
}

static __always_inline bool has_pinned_buffer(struct fuse_req* request) {
  struct fuse_args* arguments = BPF_CORE_READ(request, args);
  return BPF_CORE_READ_BITFIELD_PROBED(arguments, is_pinned) != 0;
}
