#include "client/cache/disk_index.h"

#include <algorithm>
#include <cstring>
#include <utility>

namespace capfs::cache {
namespace {

// Bounds the cost of a lookup, whatever the index files contain.
constexpr size_t kMaxBucketLength = 2 * kMaxBlockCount;

uint64_t get_bucket_key(const EntryKey& key) {
  uint64_t prefix = 0;
  std::memcpy(&prefix, key.digest.data(), sizeof(prefix));
  return prefix;
}

}  // namespace

IndexSlot Entry::make_index_slot() const {
  IndexSlot slot{.extent = extent};
  std::copy_n(segment->block_checksums.begin() + first_checksum_index,
              extent.end_block - extent.begin_block, slot.block_checksums.begin());
  return slot;
}

Entry& DiskIndex::add_entry(Segment& segment, const IndexSlot& slot) {
  Entry& entry = segment.entries.emplace_back(
      Entry{.extent = slot.extent,
            .first_checksum_index = static_cast<uint32_t>(segment.block_checksums.size()),
            .segment = &segment,
            .is_linked = true});
  std::copy_n(slot.block_checksums.begin(), slot.extent.end_block - slot.extent.begin_block,
              std::back_inserter(segment.block_checksums));
  entry.next_in_bucket = std::exchange(buckets_[get_bucket_key(slot.extent.key)], &entry);

  Entry* oldest = &entry;
  size_t length = 1;
  for (; oldest->next_in_bucket != nullptr; ++length) oldest = oldest->next_in_bucket;
  if (length > kMaxBucketLength) unlink_entry(*oldest);
  return entry;
}

void DiskIndex::unlink_entry(Entry& entry) {
  if (!std::exchange(entry.is_linked, false)) return;
  const auto bucket = buckets_.find(get_bucket_key(entry.extent.key));
  Entry** link = &bucket->second;
  while (*link != &entry) link = &(*link)->next_in_bucket;
  *link = entry.next_in_bucket;
  if (bucket->second == nullptr) buckets_.erase(bucket);
}

void DiskIndex::unlink_covered_entries(const Entry& entry) {
  for (Entry* other = entry.next_in_bucket; other != nullptr; other = other->next_in_bucket) {
    if (other->extent.key == entry.extent.key &&
        entry.extent.get_blocks().contains(other->extent.get_blocks())) {
      unlink_entry(*other);
    }
  }
}

Entry* DiskIndex::find_bucket(const EntryKey& key) const {
  const auto bucket = buckets_.find(get_bucket_key(key));
  return bucket == buckets_.end() ? nullptr : bucket->second;
}

Entry* DiskIndex::find_entry(const EntryKey& key, uint32_t block_index) const {
  for (Entry* entry = find_bucket(key); entry != nullptr; entry = entry->next_in_bucket) {
    if (entry->extent.key == key &&
        entry->extent.get_blocks().contains({block_index, block_index + 1})) {
      return entry;
    }
  }
  return nullptr;
}

BlockMask DiskIndex::get_block_mask(const EntryKey& key) const {
  BlockMask mask = 0;
  for (const Entry* entry = find_bucket(key); entry != nullptr; entry = entry->next_in_bucket) {
    if (entry->extent.key == key) mask |= make_block_mask(entry->extent.get_blocks());
  }
  return mask;
}

}  // namespace capfs::cache
