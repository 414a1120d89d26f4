// SPDX-License-Identifier: Apache-2.0 OR GPL-2.0-only
//
// The programs of PinTracer. They only observe.
//
// A page is clean after its removal from a file, and whoever writes through a pin marks it dirty
// before unpinning it. So a removed page that becomes dirty has lost a write, unless all its pins
// belong to repaired reads: direct reads from capfs, which a daemon stores in the mapping or refuses.

#include "fuse/tracing/pin_state.h"
#include "fuse/tracing/requests.bpf.h"

enum {
  kReferencesPerPin = 1024,  // GUP_PIN_COUNTING_BIAS
  kMaxRequestPageCount = 256,
  kUnknownPinCount = 1 << 30,
};

struct PinSearch {
  struct folio* folio;
  struct FolioArray folios;
  __s64 pin_count;
};

struct PinState state;

#define DEFINE_TABLE(name, entry_count, key_type, value_type) \
  struct {                                                    \
    __uint(type, BPF_MAP_TYPE_HASH);                          \
    __uint(max_entries, entry_count);                         \
    __type(key, key_type);                                    \
    __type(value, value_type);                                \
  } name SEC(".maps")

// The addresses of the fuse_io_args of such reads into this mount's pages. The kernel frees that
// structure after it has unpinned the pages.
DEFINE_TABLE(repaired_reads, 4096, __u64, bool);
// By the address of the folio.
DEFINE_TABLE(removed_pages, 65536, __u64, struct RemovedPage);
DEFINE_TABLE(lost_blocks, 4096, struct FileBlock, bool);

static __always_inline __s64 count_pins(struct folio* folio) {
  return (__u32)BPF_CORE_READ(folio, _refcount.counter) / kReferencesPerPin;
}

static __always_inline void report_loss(const struct RemovedPage* page) {
  const struct FileBlock block = {page->node_id,
                                  page->page_index * state.page_size / kLostBlockSize};
  const bool is_lost = true;
  if (bpf_map_update_elem(&lost_blocks, &block, &is_lost, BPF_ANY) == 0) {
    __sync_fetch_and_add(&state.lost_page_count, 1);
  } else {
    __sync_fetch_and_add(&state.overflow_count, 1);
  }
}

// Of concurrent calls for one page, only the first has an effect.
static __always_inline void finish_page(struct folio* folio, struct RemovedPage page,
                                        bool is_lost) {
  if (bpf_map_delete_elem(&removed_pages, &folio) != 0) return;
  if (is_lost) report_loss(&page);
  __sync_fetch_and_sub(&state.removed_page_count, 1);
}

static __always_inline void subtract_repaired_pins(struct folio* folio, __s64 pin_count) {
  struct RemovedPage* page = bpf_map_lookup_elem(&removed_pages, &folio);
  if (page && __sync_fetch_and_sub(&page->foreign_pin_count, pin_count) <= pin_count) {
    finish_page(folio, *page, /*is_lost=*/false);
  }
}

// The page may have been removed between its pin and the request.
static long exempt_removed_page(__u64 index, struct FolioArray* folios) {
  subtract_repaired_pins(get_folio(folios, index), 1);
  return 0;
}

static long find_own_page(__u64 index, struct PinSearch* search) {
  struct inode* inode = find_page_inode(get_folio(&search->folios, index));
  if (!inode || BPF_CORE_READ(inode, i_sb, s_dev) != state.device_number) return 0;
  search->pin_count = 1;
  return 1;
}

SEC("tp_btf/fuse_request_send")
int BPF_PROG(observe_read, struct fuse_req* request) {
  if (request->in.h.opcode != kReadOpcode) return 0;
  struct kiocb* call = find_direct_call(request);
  if (!call || !has_pinned_buffer(request) ||
      !is_capfs_inode(BPF_CORE_READ(call, ki_filp, f_inode))) {
    return 0;
  }
  // See MappedBufferWriter::find_buffers() and TransferTracer::find_transfer().
  if (request->in.h.pid == 0 && (!BPF_CORE_READ(call, ki_complete) || request->in.h.unique == 0)) {
    return 0;
  }
  struct fuse_io_args* arguments = get_io_arguments(request);
  struct PinSearch search = {.folios = get_folios(arguments)};
  bpf_loop(search.folios.count, find_own_page, &search, 0);
  const bool is_repaired = true;
  if (search.pin_count != 0 &&
      bpf_map_update_elem(&repaired_reads, &arguments, &is_repaired, BPF_NOEXIST) == 0) {
    __sync_fetch_and_add(&state.repaired_read_count, 1);
  }
  if (state.removed_page_count != 0) {
    bpf_loop(search.folios.count, exempt_removed_page, &search.folios, 0);
  }
  return 0;
}

// Linux 6.12 cannot verify a tp_btf program that reads an argument of the type `const void*`.
SEC("raw_tp/kfree")
int BPF_PROG(observe_read_end, unsigned long call_site, const void* address) {
  if (state.repaired_read_count != 0 && bpf_map_lookup_elem(&repaired_reads, &address) &&
      bpf_map_delete_elem(&repaired_reads, &address) == 0) {
    __sync_fetch_and_sub(&state.repaired_read_count, 1);
  }
  return 0;
}

static long count_page_pin(__u64 index, struct PinSearch* search) {
  search->pin_count += get_folio(&search->folios, index) == search->folio;
  return 0;
}

static long count_read_pins(void* table, struct fuse_io_args** key, void* unused,
                            struct PinSearch* search) {
  search->folios = get_folios(*key);
  if (search->folios.count <= kMaxRequestPageCount) {
    bpf_loop(search->folios.count, count_page_pin, search, 0);
  }
  return 0;
}

static __always_inline __s64 count_repaired_pins(struct folio* folio) {
  struct PinSearch search = {.folio = folio};
  if (state.repaired_read_count != 0) {
    bpf_for_each_map_elem(&repaired_reads, count_read_pins, &search, 0);
  }
  return search.pin_count;
}

SEC("tp_btf/mm_filemap_delete_from_page_cache")
int BPF_PROG(observe_removal, struct folio* folio) {
  struct inode* inode = folio->mapping->host;
  if (inode->i_sb->s_dev != state.device_number || count_pins(folio) == 0) return 0;
  // A read that is sent during this program either finds the entry, or is found by the search. One
  // that ends during it either is found, or has unpinned the page before the count that follows.
  struct RemovedPage page = {BPF_CORE_READ((struct fuse_inode*)inode, nodeid), folio->index,
                             kUnknownPinCount};
  __sync_fetch_and_add(&state.removed_page_count, 1);
  const bool is_recorded = bpf_map_update_elem(&removed_pages, &folio, &page, BPF_NOEXIST) == 0;
  const __s64 repaired_pin_count = count_repaired_pins(folio);
  const __s64 foreign_pin_count = count_pins(folio) - repaired_pin_count;
  if (is_recorded) {
    subtract_repaired_pins(folio, kUnknownPinCount - foreign_pin_count);
    return 0;
  }
  if (foreign_pin_count > 0) report_loss(&page);
  __sync_fetch_and_sub(&state.removed_page_count, 1);
  return 0;
}

SEC("tp_btf/mm_page_free")
int BPF_PROG(observe_free, struct folio* folio) {
  if (state.removed_page_count == 0) return 0;
  const struct RemovedPage* page = bpf_map_lookup_elem(&removed_pages, &folio);
  if (page) finish_page(folio, *page, HAS_PAGE_FLAG(folio, PG_dirty));
  return 0;
}

static long check_page(void* table, struct folio** key, const struct RemovedPage* entry,
                       const bool* includes_pinned_pages) {
  struct folio* folio = *key;
  const struct RemovedPage page = *entry;
  if (page.foreign_pin_count > kUnknownPinCount / 2) return 0;
  const bool is_pinned = count_pins(folio) != 0;
  // The kernel skips observe_free() if it interrupts itself. The page's last state is then unknown.
  const bool is_lost = HAS_PAGE_FLAG(folio, PG_dirty) || !is_removed_from_file(folio) ||
                       BPF_CORE_READ(folio, index) != page.page_index;
  // A repaired read may still be about to send its request.
  if (!is_pinned || (is_lost && *includes_pinned_pages)) finish_page(folio, page, is_lost);
  return 0;
}

static __always_inline int check_pages(bool includes_pinned_pages) {
  bpf_for_each_map_elem(&removed_pages, check_page, &includes_pinned_pages, 0);
  return 0;
}

// Another reference can delay the freeing of a page past the end of its pins.
SEC("syscall")
int check_unpinned_pages(void* unused) { return check_pages(false); }

SEC("syscall")
int check_all_pages(void* unused) { return check_pages(true); }
