#include "client/cache/memory_store.h"

#include <cstring>
#include <tuple>

namespace capfs::cache {
namespace {

// The list node, the map node and the buffer's control block.
constexpr uint64_t kRunOverheadBytes = 400;

}  // namespace

BlockRun BlockRun::slice_blocks(uint32_t block_index, uint32_t end_block) const {
  const BlockRange range{block_index, std::min(end_block, slice.blocks.end)};
  return range.contains(slice.blocks) ? *this : BlockRun{key, slice.slice_blocks(range)};
}

ChunkSlice join_slices(std::vector<ChunkSlice> parts) {
  if (parts.size() == 1) return std::move(parts.front());
  ChunkSlice result = parts.front();
  result.blocks.end = parts.back().blocks.end;
  const bool has_data =
      std::ranges::none_of(parts, [](const ChunkSlice& part) { return part.data.empty(); });
  std::vector<Buffer> plain_parts;
  std::vector<Buffer> payloads;
  std::vector<uint32_t> sizes;
  uint32_t saved_bytes = 0;
  for (const ChunkSlice& part : parts) {
    const EncodedBlocks payload = part.get_payload();
    for (uint32_t index = 0; index < part.blocks.end - part.blocks.begin; ++index) {
      sizes.push_back(payload.get_block(index).size());
    }
    plain_parts.push_back(part.data);
    payloads.push_back(payload.bytes);
    saved_bytes += part.get_saved_bytes();
  }
  result.data = has_data ? Buffer::concatenate(plain_parts) : Buffer();
  result.encoded = {};
  result.payload_checksum.reset();
  if (saved_bytes > 0) result.encoded = {std::move(sizes), Buffer::concatenate(payloads)};
  return result;
}

bool MemoryStore::Position::operator<(const Position& other) const {
  const int order = std::memcmp(key.digest.data(), other.key.digest.data(), key.digest.size());
  if (order != 0) return order < 0;
  return std::tie(key.kind, begin_block) < std::tie(other.key.kind, other.begin_block);
}

uint64_t MemoryStore::get_charged_bytes(const BlockRun& run) {
  const ChunkSlice& slice = run.slice;
  return slice.data.get_storage_size() + slice.encoded.bytes.get_storage_size() +
         slice.block_hashes.size() + slice.piece_list.size() + slice.delta.get_storage_size() +
         kRunOverheadBytes;
}

void MemoryStore::insert_run(BlockRun run) {
  const BlockRun* existing = find_run(run.key, run.slice.blocks.begin);
  if (existing != nullptr && existing->slice.blocks.contains(run.slice.blocks)) return;
  const Position position{run.key, run.slice.blocks.begin};
  auto next = runs_by_position_.lower_bound(position);
  while (next != runs_by_position_.end() && next->first.key == run.key &&
         run.slice.blocks.contains(next->second->slice.blocks)) {
    next = erase_position(next);
  }
  used_bytes_ += get_charged_bytes(run);
  runs_by_position_.emplace_hint(next, position, runs_.insert(runs_.end(), std::move(run)));
}

MemoryStore::RunMap::iterator MemoryStore::erase_position(RunMap::iterator position) {
  used_bytes_ -= get_charged_bytes(*position->second);
  runs_.erase(position->second);
  return runs_by_position_.erase(position);
}

void MemoryStore::erase_run(const EntryKey& key, uint32_t begin_block) {
  const auto position = runs_by_position_.find({key, begin_block});
  if (position != runs_by_position_.end()) erase_position(position);
}

void MemoryStore::erase_runs(const EntryKey& key) {
  auto position = runs_by_position_.lower_bound({key, 0});
  while (position != runs_by_position_.end() && position->first.key == key) {
    position = erase_position(position);
  }
}

void MemoryStore::evict_down_to(uint64_t byte_count) {
  while (used_bytes_ > byte_count) erase_run(runs_.front().key, runs_.front().slice.blocks.begin);
}

const BlockRun* MemoryStore::find_run(const EntryKey& key, uint32_t block_index) {
  const auto next = runs_by_position_.upper_bound({key, block_index});
  if (next == runs_by_position_.begin()) return nullptr;
  const auto run = std::prev(next)->second;
  if (run->key != key || run->slice.blocks.end <= block_index) return nullptr;
  runs_.splice(runs_.end(), runs_, run);
  return &*run;
}

BlockMask MemoryStore::get_block_mask(const EntryKey& key) const {
  BlockMask mask = 0;
  for (auto position = runs_by_position_.lower_bound({key, 0});
       position != runs_by_position_.end() && position->first.key == key; ++position) {
    mask |= make_block_mask(position->second->slice.blocks);
  }
  return mask;
}

}  // namespace capfs::cache
