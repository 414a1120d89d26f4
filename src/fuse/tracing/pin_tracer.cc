#include "fuse/tracing/pin_tracer.h"

#include <bpf/bpf.h>
#include <unistd.h>

#include <array>
#include <atomic>
#include <utility>

namespace capfs::fuse {
namespace {

// NOLINTNEXTLINE(modernize-avoid-c-arrays)
alignas(uint64_t) constexpr unsigned char kObjectFile[] = {
#include <pin_tracer.bpf.inc>
};

constexpr std::array kMapNames{".bss", "repaired_reads", "removed_pages", "lost_blocks"};
constexpr std::array kAttachedProgramNames{"observe_free", "observe_read_end", "observe_read",
                                           "observe_removal"};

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

Result<std::unique_ptr<PinTracer>> PinTracer::load(dev_t device_number, BpfDescriptors inherited) {
  std::unique_ptr<PinTracer> result(new PinTracer());
  CAPFS_ASSIGN_OR_RETURN(result->object_,
                         BpfObject::load(kObjectFile, sizeof(PinState), inherited));
  result->get_state().device_number = encode_kernel_device_number(device_number);
  result->get_state().page_size = getpagesize();
  for (const char* name : kAttachedProgramNames) result->links_.insert(inherited.extract(name));
  return result;
}

std::map<std::string, int> PinTracer::list_descriptors() const {
  std::map<std::string, int> descriptors;
  for (const char* name : kMapNames) descriptors[name] = object_->find_map(name);
  for (const auto& [name, link] : links_) descriptors[name] = link.get();
  return descriptors;
}

Result<BpfDescriptors> PinTracer::attach_programs() const {
  // These reads may have ended while no program was attached.
  const std::vector ended_reads = take_keys<uint64_t>(object_->find_map("repaired_reads"));
  std::atomic_ref(get_state().repaired_read_count) -= ended_reads.size();
  BpfDescriptors links;
  for (const char* name : kAttachedProgramNames) {
    CAPFS_ASSIGN_OR_RETURN(links[name], object_->attach_program(name));
  }
  return links;
}

BpfDescriptors PinTracer::exchange_links(BpfDescriptors links) {
  std::atomic_ref(get_state().is_in_use) = links.empty() ? 0 : 1;
  return std::exchange(links_, std::move(links));
}

bool PinTracer::is_in_use() const { return load_word(get_state().is_in_use) != 0; }

bool PinTracer::has_removed_pages() const { return load_word(get_state().removed_page_count) != 0; }

bool PinTracer::has_removed_pages(uint64_t node_id) const {
  const int table = object_->find_map("removed_pages");
  uint64_t key = 0;
  for (int status = bpf_map_get_next_key(table, nullptr, &key); status == 0;
       status = bpf_map_get_next_key(table, &key, &key)) {
    RemovedPage page{};
    if (bpf_map_lookup_elem(table, &key, &page) == 0 && page.node_id == node_id) return true;
  }
  return false;
}

PinTracer::Losses PinTracer::take_losses(bool includes_pinned_pages) {
  const char* program_name = includes_pinned_pages ? "check_all_pages" : "check_unpinned_pages";
  Losses losses{.has_overflow = has_removed_pages() && !object_->run_program(program_name)};
  PinState& state = get_state();
  const uint64_t overflow_count = load_word(state.overflow_count);
  const uint64_t page_count = load_word(state.lost_page_count);
  losses.has_overflow |= state.taken_overflow_count != overflow_count;
  if (!losses.has_overflow && state.taken_page_count == page_count) return losses;
  std::atomic_ref(state.has_unrecorded_losses) = 1;
  losses.blocks = take_keys<FileBlock>(object_->find_map("lost_blocks"));
  state.taken_overflow_count = overflow_count;
  state.taken_page_count = page_count;
  return losses;
}

bool PinTracer::has_unrecorded_losses() const {
  return load_word(get_state().has_unrecorded_losses) != 0;
}

void PinTracer::confirm_losses() { std::atomic_ref(get_state().has_unrecorded_losses) = 0; }

std::vector<uint64_t> PinTracer::take_endangered_nodes() {
  std::vector<uint64_t> node_ids;
  if (has_unrecorded_losses()) node_ids.push_back(0);
  const int table = object_->find_map("removed_pages");
  for (uint64_t key = 0; bpf_map_get_next_key(table, nullptr, &key) == 0;) {
    RemovedPage page{};
    if (bpf_map_lookup_elem(table, &key, &page) == 0) node_ids.push_back(page.node_id);
    if (bpf_map_delete_elem(table, &key) == 0) --std::atomic_ref(get_state().removed_page_count);
  }
  const Losses losses = take_losses(/*includes_pinned_pages=*/false);
  for (const FileBlock& block : losses.blocks) node_ids.push_back(block.node_id);
  if (losses.has_overflow) node_ids.push_back(0);
  confirm_losses();
  std::atomic_ref(get_state().is_in_use) = 0;
  return node_ids;
}

}  // namespace capfs::fuse
