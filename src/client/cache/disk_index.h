#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <deque>
#include <list>

#include "client/cache/segment_files.h"

namespace capfs::cache {

// Bit i stands for block i of a chunk.
using BlockMask = uint16_t;

constexpr BlockMask make_block_mask(BlockRange blocks) {
  return static_cast<BlockMask>((1U << blocks.end) - (1U << blocks.begin));
}

struct Segment;

// An extent that has been written. It lives as long as its segment.
struct Entry {
  IndexSlot make_index_slot() const;

  Extent extent;
  uint32_t first_checksum_index = 0;  // In Segment::block_checksums.
  Segment* segment = nullptr;
  Entry* next_in_bucket = nullptr;
  uint32_t last_use_epoch = 0;
  // The blocks whose hash this process has checked, or that it wrote.
  BlockMask verified_blocks = 0;
  uint8_t hit_count = 0;
  bool is_linked = false;
};

// An append-only pair of files, and the unit of eviction.
struct Segment : std::enable_shared_from_this<Segment> {
  bool is_removable() const { return pin_count == 0 && pending_write_count == 0; }

  uint64_t segment_id = 0;
  uint64_t byte_count = 0;  // Allocated in both files, whether or not the write succeeded.
  uint32_t next_file_offset = 0;
  uint32_t next_slot_index = 0;
  uint32_t pending_write_count = 0;
  uint32_t pin_count = 0;
  bool is_being_removed = false;
  std::deque<Entry> entries;
  std::vector<uint32_t> block_checksums;
  std::weak_ptr<SegmentFiles> open_files;
  std::list<std::shared_ptr<Segment>>::iterator queue_position;
};

// Finds entries by key and block. A key may have several entries, which may overlap. The index
// links the entries but does not own them: unlink them before their segment is destroyed.
class DiskIndex {
 public:
  // Appends an entry to `segment` and links it in front of the other entries of its key.
  Entry& add_entry(Segment& segment, const IndexSlot& slot);
  // Has no effect on an entry that is not linked.
  void unlink_entry(Entry& entry);
  // Unlinks the other entries of the same key that have no block outside `entry`.
  void unlink_covered_entries(const Entry& entry);

  // Returns the newest entry that has the block, or null.
  Entry* find_entry(const EntryKey& key, uint32_t block_index) const;
  BlockMask get_block_mask(const EntryKey& key) const;

 private:
  Entry* find_bucket(const EntryKey& key) const;

  // By the first 8 bytes of the digest. Never iterated, so its order affects nothing.
  boost::unordered_flat_map<uint64_t, Entry*> buckets_;
};

}  // namespace capfs::cache
