#include "fuse/tracing/pin_tracer.h"

#include <bpf/bpf.h>
#include <unistd.h>

#include <atomic>
#include <utility>

namespace capfs::fuse {
namespace {

// NOLINTNEXTLINE(modernize-avoid-c-arrays)
alignas(uint64_t) constexpr unsigned char kObjectFile[] = {
#include <pin_tracer.bpf.inc>
};

uint64_t load_word(__u64& word) { return std::atomic_ref(word).load(); }

template <typename Key>
std::vector<Key> take_keys(int table) {
  std::vector<Key> keys;
  for (Key key{}; bpf_map_get_next_key(table, nullptr, &key) == 0;) {
    bpf_map_delete_elem(table, &key);
    keys.push_back(key);
  }
  return keys;
}

}  // namespace

Result<std::unique_ptr<PinTracer>> PinTracer::load(dev_t device_number) {
  std::unique_ptr<PinTracer> result(new PinTracer());
  CAPFS_ASSIGN_OR_RETURN(result->object_, BpfObject::load(kObjectFile, sizeof(PinState)));
  result->get_state().device_number = encode_kernel_device_number(device_number);
  result->get_state().page_size = getpagesize();
  return result;
}

Result<std::vector<FileDescriptor>> PinTracer::attach_programs() const {
  // These reads may have ended while no program was attached.
  const std::vector ended_reads = take_keys<uint64_t>(object_->find_map("repaired_reads"));
  std::atomic_ref(get_state().repaired_read_count) -= ended_reads.size();
  std::vector<FileDescriptor> links;
  for (const char* name : {"observe_free", "observe_read_end", "observe_read", "observe_removal"}) {
    CAPFS_ASSIGN_OR_RETURN(links.emplace_back(), object_->attach_program(name));
  }
  return links;
}

bool PinTracer::has_removed_pages() const { return load_word(get_state().removed_page_count) != 0; }

PinTracer::Losses PinTracer::take_losses(bool includes_pinned_pages) {
  const char* program_name = includes_pinned_pages ? "check_all_pages" : "check_unpinned_pages";
  Losses losses{.has_overflow = has_removed_pages() && !object_->run_program(program_name)};
  const uint64_t overflow_count = load_word(get_state().overflow_count);
  losses.has_overflow |= std::exchange(overflow_count_, overflow_count) != overflow_count;
  const uint64_t page_count = load_word(get_state().lost_page_count);
  if (std::exchange(lost_page_count_, page_count) != page_count) {
    losses.blocks = take_keys<FileBlock>(object_->find_map("lost_blocks"));
  }
  return losses;
}

}  // namespace capfs::fuse
