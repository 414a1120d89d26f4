// SPDX-License-Identifier: Apache-2.0 OR GPL-2.0-only
//
// The programs of TransferTracer. They only observe.

#include "fuse/tracing/requests.bpf.h"
#include "fuse/tracing/transfer_state.h"

enum {
  kAppendFlag = 0x10,  // IOCB_APPEND
  kMaxRequestBytes = 1 << 20,
  kFolioBatchSize = 16,
};

// struct fuse_folio_desc
struct PagePart {
  __u32 size;
  __u32 offset;
};

struct RequestPages {
  struct FolioArray folios;
  struct PagePart* parts;
  __u64 reply_offset;
  __u64 hash;
  __u64 inode_hash;
  bool has_removed_page;
  bool may_have_file_page;
};

struct TransferState state;

struct {
  __u64 ring_completion;
  __u64 overlay_completions[2];
} addresses SEC(".data");

#define FIND_SYMBOL(name)                                    \
  ({                                                         \
    char text[] = name;                                      \
    __u64 found = 0;                                         \
    bpf_kallsyms_lookup_name(text, sizeof(text), 0, &found); \
    found;                                                   \
  })

// Returns 1 if the transfers of io_uring can be recognized.
SEC("syscall")
int find_addresses(void* unused) {
  addresses.ring_completion = FIND_SYMBOL("io_complete_rw");
  addresses.overlay_completions[0] = FIND_SYMBOL("backing_aio_rw_complete");
  addresses.overlay_completions[1] = FIND_SYMBOL("backing_aio_queue_completion");
  return addresses.ring_completion != 0;
}

// Nearly all buffers are anonymous memory, for which this takes a third of the helper calls of
// hash_mapped_part(). A pinned page stays anonymous.
static long find_file_page(__u64 batch_index, struct RequestPages* pages) {
  struct folio* folios[kFolioBatchSize] = {};
  __u64 count = pages->folios.count - batch_index * kFolioBatchSize;
  if (count > kFolioBatchSize) count = kFolioBatchSize;
  bpf_probe_read_kernel(folios, count * sizeof(folios[0]),
                        pages->folios.folios + batch_index * kFolioBatchSize);
#pragma unroll
  for (__u64 index = 0; index < kFolioBatchSize; ++index) {
    struct folio* folio = folios[index];
    if (index >= count || (index > 0 && folio == folios[index - 1])) continue;
    if (((__u64)BPF_CORE_READ(folio, mapping) & kAnonymousMappingBits) == 0) {
      pages->may_have_file_page = true;
      return 1;
    }
  }
  return 0;
}

static long hash_mapped_part(__u64 index, struct RequestPages* pages) {
  struct folio* folio = get_folio(&pages->folios, index);
  struct PagePart part = {};
  bpf_probe_read_kernel(&part, sizeof(part), pages->parts + index);
  struct inode* inode = find_page_inode(folio);
  if (inode ? is_capfs_inode(inode) : is_removed_from_file(folio)) {
    const __u64 file_offset = BPF_CORE_READ(folio, index) * state.page_size + part.offset;
    pages->hash += hash_pinned_part(file_offset, pages->reply_offset, part.size);
    if (inode) {
      pages->inode_hash +=
          hash_pinned_inode(BPF_CORE_READ(inode, i_ino), pages->reply_offset);
    } else {
      pages->has_removed_page = true;
    }
  }
  pages->reply_offset += part.size;
  return 0;
}

static __always_inline bool is_own_request(struct fuse_req* request) {
  if (bpf_core_field_exists(request->chan)) return request->chan->conn->dev == state.device_number;
  return request->fm->fc->dev == state.device_number;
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
    struct fuse_io_args* arguments = get_io_arguments(request);
    struct RequestPages pages = {get_folios(arguments), BPF_CORE_READ(arguments, ap.descs)};
    const __u64 batch_count = (pages.folios.count + kFolioBatchSize - 1) / kFolioBatchSize;
    bpf_loop(batch_count, find_file_page, &pages, 0);
    if (pages.may_have_file_page) bpf_loop(pages.folios.count, hash_mapped_part, &pages, 0);
    context.may_continue = pages.folios.count * state.page_size >= kMaxRequestBytes;
    context.call_offset = BPF_CORE_READ(call, ki_pos);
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
