// The passes of `capfs cache verify` and `capfs cache clear` over a DiskTier that is in use.

#include "client/cache/disk_tier.h"

namespace capfs::cache {

Task<CachePassResult> DiskTier::verify_entries() {
  CachePassResult result;
  for (const std::shared_ptr<Segment>& segment : log_.get_segments()) {
    // Writes append entries meanwhile, which invalidates iterators but not references.
    for (size_t index = 0, entry_count = segment->entries.size(); index < entry_count; ++index) {
      Entry& entry = segment->entries[index];
      if (!entry.is_linked) continue;
      const Result<ChunkSlice> slice = co_await start_read(entry, entry.extent.get_blocks(),
                                                           ReadStage::kHashed, loop_.get_time())
                                           .wait();
      if (!entry.is_linked || segment->is_being_removed) continue;
      ++result.entry_count;
      result.byte_count += entry.extent.get_stored_size();
      if (slice) continue;
      ++result.damaged_entry_count;
      drop_entry(entry, slice.error());
    }
  }
  co_return result;
}

Task<Result<CachePassResult>> DiskTier::clear_entries() {
  while (is_evicting_) co_await space_changed_.wait();
  is_evicting_ = true;
  Result<CachePassResult> result;
  for (const std::shared_ptr<Segment>& segment : log_.get_segments()) {
    if (!segment->is_removable()) continue;
    log_.seal_segment(*segment);
    if (const Result<void> removal = co_await remove_segment(segment); !removal) {
      result = tl::unexpected(removal.error());
      break;
    }
    result->entry_count += segment->entries.size();
    result->byte_count += segment->byte_count;
  }
  is_evicting_ = false;
  start_eviction();
  space_changed_.notify_all();
  co_return result;
}

}  // namespace capfs::cache
