#pragma once

#include <algorithm>
#include <vector>

#include "data/store/segment_file.h"

namespace capfs {

// Admits only popular chunks to the page cache, because filling a fresh page can cost 40 times the
// CPU time of a direct read. See journal/server-direct-io.md.
class PageCachePolicy {
 public:
  // A chunk is popular once its reads have covered this many times its size.
  static constexpr uint32_t kDirectReadCount = 8;

  PageCacheUse record_read(const RecordLocation& location, BlockRange blocks) {
    const uint64_t record_id = (uint64_t{location.segment_id} * kSlotCount) + location.slot_index;
    Entry& entry = entries_[record_id % kEntryCount];
    if (entry.record_id != record_id) entry = {.record_id = record_id};
    if (entry.block_count >= kDirectReadCount * get_block_count(location.chunk_size)) {
      return PageCacheUse::kFill;
    }
    entry.block_count += blocks.end - blocks.begin;
    return PageCacheUse::kBypass;
  }

 private:
  struct Entry {
    uint64_t record_id = 0;
    uint32_t block_count = 0;
  };
  // Prime, so that equal slots of different segments rarely collide. A collision resets the count.
  static constexpr size_t kEntryCount = 8191;

  std::vector<Entry> entries_{kEntryCount};
};

}  // namespace capfs
