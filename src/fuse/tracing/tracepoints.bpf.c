// SPDX-License-Identifier: Apache-2.0 OR GPL-2.0-only
//
// BPF programs that only observe. The kernel lets a program read its structures only under a
// GPL-compatible licence. See journal/tracepoints.md.

#include "fuse/tracing/kernel_types.bpf.h"

// clang-format off
#include <linux/bpf.h>
#include <bpf/bpf_helpers.h>
#include <bpf/bpf_core_read.h>
#include <bpf/bpf_tracing.h>
// clang-format on

#include "fuse/tracing/tracepoint_state.h"

enum {
  kReadOpcode = 15,           // FUSE_READ
  kWriteOpcode = 16,          // FUSE_WRITE
  kLockOwnerFlag = 2,         // FUSE_READ_LOCKOWNER and FUSE_WRITE_LOCKOWNER
  kAppendFlag = 0x10,         // IOCB_APPEND
  kAnonymousMappingBits = 3,  // FOLIO_MAPPING_FLAGS
  kReferencesPerPin = 1024,   // GUP_PIN_COUNTING_BIAS
  kMaxRequestBytes = 1 << 20,
  kMaxEntryCount = 16384,
};

// One read() of a thread. `read_count` grows when it returns.
struct ReadCall {
  struct task_struct* thread;
  __u64 thread_id;
  __u64 read_count;
};

// struct fuse_folio_desc
struct PagePart {
  __u32 size;
  __u32 offset;
};

struct RequestPages {
  struct folio** folios;
  struct PagePart* parts;
  __u64 count;
  __u64 reply_offset;
  __u64 hash;
  __u64 inode_hash;
  bool has_removed_page;
};

char program_license[] SEC("license") = "GPL";
struct TracepointState state;

struct {
  __u64 ring_completion;
  __u64 overlay_completions[2];
} addresses SEC(".data");

#define DEFINE_TABLE(name, kind, key_type, value_type) \
  struct {                                             \
    __uint(type, kind);                                \
    __uint(max_entries, kMaxEntryCount);               \
    __type(key, key_type);                             \
    __type(value, value_type);                         \
  } name SEC(".maps")

// The keys of these two are the addresses of folios. The first has the last call that has pinned a
// page, and whose bytes a daemon stores in the mapping.
DEFINE_TABLE(repaired_calls, BPF_MAP_TYPE_LRU_HASH, __u64, struct ReadCall);
DEFINE_TABLE(removed_pages, BPF_MAP_TYPE_HASH, __u64, struct FileBlock);
DEFINE_TABLE(lost_blocks, BPF_MAP_TYPE_HASH, struct FileBlock, bool);

#define FIND_SYMBOL(name)                                    \
  ({                                                         \
    char text[] = name;                                      \
    __u64 found = 0;                                         \
    bpf_kallsyms_lookup_name(text, sizeof(text), 0, &found); \
    found;                                                   \
  })

static __always_inline __u64 read_word(const void* address) {
  __u64 value = 0;
  bpf_probe_read_kernel(&value, sizeof(value), address);
  return value;
}

// Returns 1 if the transfers of io_uring can be recognized.
SEC("syscall")
int find_addresses(void* unused) {
  addresses.ring_completion = FIND_SYMBOL("io_complete_rw");
  addresses.overlay_completions[0] = FIND_SYMBOL("backing_aio_rw_complete");
  addresses.overlay_completions[1] = FIND_SYMBOL("backing_aio_queue_completion");
  return addresses.ring_completion != 0;
}

static __always_inline bool is_pinned(struct folio* folio) {
  return BPF_CORE_READ(folio, _refcount.counter) >= kReferencesPerPin;
}

// The flags are the first word. Their type depends on the kernel's version.
static __always_inline bool is_dirty(struct folio* folio) {
  return ((read_word(folio) >> bpf_core_enum_value(enum pageflags, PG_dirty)) & 1) != 0;
}

static __always_inline struct ReadCall get_read_call(struct task_struct* thread) {
  return (struct ReadCall){thread, BPF_CORE_READ(thread, pid), BPF_CORE_READ(thread, ioac.syscr)};
}

static __always_inline void forget_removed_page(struct folio* folio) {
  if (state.removed_page_count != 0 && bpf_map_delete_elem(&removed_pages, &folio) == 0) {
    __sync_fetch_and_sub(&state.removed_page_count, 1);
  }
}

static __always_inline void report_loss(const struct FileBlock* block) {
  const bool is_lost = true;
  if (bpf_map_update_elem(&lost_blocks, block, &is_lost, BPF_ANY) == 0) {
    __sync_fetch_and_add(&state.lost_page_count, 1);
  } else {
    __sync_fetch_and_add(&state.overflow_count, 1);
  }
}

// A page is clean after its removal. Whoever writes through a pin marks it dirty before unpinning.
static long check_removed_page(void* table, struct folio** key, const struct FileBlock* block,
                               void* unused) {
  struct folio* folio = *key;
  const bool was_pinned = is_pinned(folio);
  const bool is_lost = is_dirty(folio);
  if (is_lost) report_loss(block);
  if (is_lost || !was_pinned) forget_removed_page(folio);
  return 0;
}

static __always_inline bool is_capfs_inode(struct inode* inode) {
  const char* subtype = BPF_CORE_READ(inode, i_sb, s_subtype);
  char name[8] = {};
  return subtype && bpf_probe_read_kernel_str(name, sizeof(name), subtype) == sizeof("capfs") &&
         name[0] == 'c' && name[1] == 'a' && name[2] == 'p' && name[3] == 'f' && name[4] == 's';
}

static __always_inline struct folio* get_folio(const struct RequestPages* pages, __u64 index) {
  return (struct folio*)read_word(pages->folios + index);
}

static long hash_mapped_part(__u64 index, struct RequestPages* pages) {
  struct folio* folio = get_folio(pages, index);
  struct PagePart part = {};
  bpf_probe_read_kernel(&part, sizeof(part), pages->parts + index);
  struct address_space* mapping = BPF_CORE_READ(folio, mapping);
  // A page that has been removed since it was pinned has no mapping, but keeps its index.
  if (((__u64)mapping & kAnonymousMappingBits) == 0 &&
      (!mapping || is_capfs_inode(BPF_CORE_READ(mapping, host)))) {
    const __u64 file_offset = BPF_CORE_READ(folio, index) * state.page_size + part.offset;
    pages->hash += hash_pinned_part(file_offset, pages->reply_offset, part.size);
    if (mapping) {
      pages->inode_hash +=
          hash_pinned_inode(BPF_CORE_READ(mapping, host, i_ino), pages->reply_offset);
    } else {
      pages->has_removed_page = true;
    }
  }
  pages->reply_offset += part.size;
  return 0;
}

static long exempt_page(__u64 index, struct RequestPages* pages) {
  struct folio* folio = get_folio(pages, index);
  struct address_space* mapping = BPF_CORE_READ(folio, mapping);
  if (((__u64)mapping & kAnonymousMappingBits) != 0) return 0;
  if (mapping && BPF_CORE_READ(mapping, host, i_sb, s_dev) == state.device_number) {
    const struct ReadCall call = get_read_call((void*)bpf_get_current_task());
    bpf_map_update_elem(&repaired_calls, &folio, &call, BPF_ANY);
  }
  forget_removed_page(folio);
  return 0;
}

static __always_inline struct RequestPages visit_pages(struct fuse_req* request, void* visitor) {
  struct fuse_args_pages* arguments = (void*)BPF_CORE_READ(request, args);
  struct RequestPages pages = {.parts = BPF_CORE_READ(arguments, descs)};
  if (bpf_core_field_exists(arguments->folios)) {
    pages.folios = BPF_CORE_READ(arguments, folios);
    pages.count = BPF_CORE_READ(arguments, num_folios);
  } else {
    pages.folios = (void*)BPF_CORE_READ(arguments, pages);
    pages.count = BPF_CORE_READ(arguments, num_pages);
  }
  bpf_loop(pages.count, visitor, &pages, 0);
  return pages;
}

static __always_inline bool is_own_request(struct fuse_req* request) {
  if (bpf_core_field_exists(request->chan)) return request->chan->conn->dev == state.device_number;
  return request->fm->fc->dev == state.device_number;
}

// The flags of a WRITE have the same offset as those of a READ.
static __always_inline __u32 get_transfer_flags(struct fuse_req* request) {
  const struct fuse_read_in* transfer = BPF_CORE_READ(request, args, in_args[0].value);
  return BPF_CORE_READ(transfer, read_flags);
}

// Returns null for a READ or WRITE of the page cache.
static __always_inline struct kiocb* find_direct_call(struct fuse_req* request) {
  if ((get_transfer_flags(request) & kLockOwnerFlag) == 0) return 0;
  struct fuse_io_args* arguments =
      (void*)BPF_CORE_READ(request, args) - bpf_core_field_offset(struct fuse_io_args, ap);
  return BPF_CORE_READ(arguments, io, iocb);
}

static __always_inline bool has_pinned_buffer(struct fuse_req* request) {
  struct fuse_args* arguments = BPF_CORE_READ(request, args);
  return BPF_CORE_READ_BITFIELD_PROBED(arguments, is_pinned) != 0;
}

static __always_inline struct TransferContext inspect_call(struct kiocb* call) {
  __u64 completion = (__u64)BPF_CORE_READ(call, ki_complete);
  struct TransferContext context = {.is_append = (BPF_CORE_READ(call, ki_flags) & kAppendFlag) != 0,
                                    .is_asynchronous = completion != 0};
  if (completion == 0) return context;
  // overlayfs has at most two levels.
  for (int level = 0; level < 2; ++level) {
    if (completion != addresses.overlay_completions[0] &&
        completion != addresses.overlay_completions[1]) {
      break;
    }
    call = BPF_CORE_READ((struct backing_aio*)call, orig_iocb);
    completion = (__u64)BPF_CORE_READ(call, ki_complete);
  }
  if (bpf_core_type_exists(struct io_async_rw) && completion == addresses.ring_completion) {
    struct io_kiocb* entry = (void*)call;
    struct io_async_rw* progress = BPF_CORE_READ(entry, async_data);
    context.uses_ring_position = (BPF_CORE_READ(entry, flags) & state.ring_position_flag) != 0;
    context.is_ring_repetition = BPF_CORE_READ(progress, bytes_done) != 0;
  }
  return context;
}

SEC("tp_btf/fuse_request_send")
int BPF_PROG(observe_request, struct fuse_req* request) {
  const __u32 opcode = request->in.h.opcode;
  if ((opcode != kReadOpcode && opcode != kWriteOpcode) || !is_own_request(request)) return 0;
  struct kiocb* call = find_direct_call(request);
  if (!call) return 0;
  struct TransferContext context = inspect_call(call);
  if (opcode == kReadOpcode && has_pinned_buffer(request)) {
    const struct RequestPages pages = visit_pages(request, hash_mapped_part);
    context.may_continue = pages.count * state.page_size >= kMaxRequestBytes;
    context.mapped_buffer_hash = pages.hash;
    context.mapped_inode_hash = pages.has_removed_page ? 0 : pages.inode_hash;
  }
  const __u64 key = request->in.h.unique ?: make_thread_key(request->in.h.pid);
  struct TransferSlot* slot = &state.transfers[get_slot_index(key)];
  __sync_lock_test_and_set(&slot->key, 0);
  slot->context = context;
  __sync_lock_test_and_set(&slot->key, key);
  return 0;
}

// The daemon of any capfs mount stores the reply to a visible thread's read() in the mapping, or
// refuses it.
SEC("tp_btf/fuse_request_send")
int BPF_PROG(observe_repaired_read, struct fuse_req* request) {
  if (request->in.h.opcode != kReadOpcode || request->in.h.pid == 0) return 0;
  struct kiocb* call = find_direct_call(request);
  if (call && !BPF_CORE_READ(call, ki_complete) && has_pinned_buffer(request) &&
      is_capfs_inode(BPF_CORE_READ(call, ki_filp, f_inode))) {
    visit_pages(request, exempt_page);
  }
  return 0;
}

static __always_inline bool is_repaired(struct folio* folio) {
  const struct ReadCall* call = bpf_map_lookup_elem(&repaired_calls, &folio);
  if (!call) return false;
  const struct ReadCall current_call = get_read_call(call->thread);
  return current_call.thread_id == call->thread_id && current_call.read_count == call->read_count;
}

SEC("tp_btf/mm_filemap_delete_from_page_cache")
int BPF_PROG(observe_removal, struct folio* folio) {
  struct inode* inode = folio->mapping->host;
  if (inode->i_sb->s_dev != state.device_number || !is_pinned(folio)) return 0;
  const struct FileBlock block = {BPF_CORE_READ((struct fuse_inode*)inode, nodeid),
                                  folio->index * state.page_size / kLostBlockSize};
  // In this order, either this program or a concurrent exempt_page() deletes the entry.
  const bool is_recorded = bpf_map_update_elem(&removed_pages, &folio, &block, BPF_NOEXIST) == 0;
  if (is_recorded) __sync_fetch_and_add(&state.removed_page_count, 1);
  if (is_repaired(folio)) {
    forget_removed_page(folio);
  } else if (!is_recorded) {
    report_loss(&block);
  }
  return 0;
}

SEC("tp_btf/mm_page_free")
int BPF_PROG(observe_free, struct folio* folio) {
  if (state.removed_page_count == 0) return 0;
  const struct FileBlock* block = bpf_map_lookup_elem(&removed_pages, &folio);
  if (!block) return 0;
  if (is_dirty(folio)) report_loss(block);
  forget_removed_page(folio);
  return 0;
}

// Another reference can delay the freeing of a page past the end of its pin.
SEC("syscall")
int check_removed_pages(void* unused) {
  bpf_for_each_map_elem(&removed_pages, check_removed_page, 0, 0);
  return 0;
}
