#include "data/store/chunk_store.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "data/store/damage_list.h"

namespace capfs {
namespace {

// Less than the size of the disk thread pool, so that group commits never queue behind reads.
constexpr uint64_t kMaxConcurrentReads = 20;
constexpr uint64_t kMaxReserveDivisor = 16;
constexpr Duration kSegmentRetryDelay = 2s;
constexpr Duration kDamageListWriteInterval = 500ms;

tl::unexpected<Error> make_not_found_error(const ChunkKey& key) {
  return make_error(ErrorCode::kNotFound, "chunk={} is not stored on this server", key.format());
}

}  // namespace

ChunkStore::ChunkStore(EventLoop& loop, Disk& disk, Metrics& metrics, uint64_t reserved_bytes)
    : loop_(loop),
      disk_(disk),
      reserved_bytes_(reserved_bytes),
      damage_changed_(loop),
      append_finished_(loop),
      read_slots_(loop, kMaxConcurrentReads),
      chunk_count_gauge_(metrics.add_gauge("capfs_data_chunks", "Stored chunks")),
      stored_bytes_gauge_(metrics.add_gauge("capfs_data_stored_bytes", "Size of stored chunks")),
      saved_bytes_gauge_(metrics.add_gauge("capfs_data_saved_bytes",
                                           "Plain size of stored chunks less their encoded size")),
      written_bytes_(metrics.add_counter("capfs_data_written_bytes_total", "Chunk bytes synced")),
      read_bytes_(metrics.add_counter("capfs_data_read_bytes_total", "Chunk bytes read")),
      damage_count_(metrics.add_counter("capfs_data_damaged_chunks_total",
                                        "Chunks that could not be read intact")),
      writer_(loop, disk) {}

Result<std::unique_ptr<ChunkStore>> ChunkStore::open(EventLoop& loop, Disk& disk, Metrics& metrics,
                                                     uint64_t reserved_bytes) {
  std::unique_ptr<ChunkStore> store(new ChunkStore(loop, disk, metrics, reserved_bytes));
  CAPFS_RETURN_IF_ERROR(store->load_index());
  return store;
}

Result<void> ChunkStore::load_index() {
  CAPFS_ASSIGN_OR_RETURN(const std::vector<SegmentId> segment_ids, list_segments(disk_));
  CAPFS_ASSIGN_OR_RETURN(const DiskSpace space, disk_.get_space());
  writer_.set_space(space);
  std::deque<SegmentId> unreadable_ids;
  for (const SegmentId segment_id : segment_ids) {
    const Result<std::vector<SlotEntry>> entries = recover_segment(disk_, segment_id);
    if (!entries) {
      spdlog::error("cannot load segment_id={}: {}", segment_id, entries.error().message);
      writer_.add_existing_segment(segment_id, std::nullopt);
      unreadable_ids.push_back(segment_id);
      for (const SlotEntry& entry :
           read_slot_table(disk_, segment_id).value_or(std::vector<SlotEntry>())) {
        unrecovered_index_.insert_or_assign(entry.key, entry.location);
      }
      continue;
    }
    writer_.add_existing_segment(segment_id, entries->size());
    for (const SlotEntry& entry : *entries) {
      // A crash after a repair leaves two records of one chunk, of which either may be damaged.
      if (has_chunk(entry.key) && !read_whole_record(disk_, entry)) {
        writer_.release_record(entry.location);
      } else {
        insert_entry(entry);
      }
    }
  }
  CAPFS_ASSIGN_OR_RETURN(damaged_keys_, read_damage_list(disk_));
  std::erase_if(damaged_keys_, [&](const ChunkKey& key) { return !has_chunk(key); });
  tasks_.spawn(persist_damaged_keys());
  update_gauges();
  tasks_.spawn(retry_segments(std::move(unreadable_ids)));
  return {};
}

Task<> ChunkStore::retry_segments(std::deque<SegmentId> segment_ids) {
  for (bool has_failed = true; !segment_ids.empty(); segment_ids.pop_front()) {
    if (has_failed) co_await sleep_for(loop_, kSegmentRetryDelay);
    const SegmentId segment_id = segment_ids.front();
    const Result<std::vector<SlotEntry>> entries = co_await run_offloaded(
        loop_, WorkKind::kDisk,
        [&disk = disk_, segment_id] { return recover_segment(disk, segment_id); });
    has_failed = !entries;
    if (has_failed) {
      segment_ids.push_back(segment_id);
      continue;
    }
    writer_.add_existing_segment(segment_id, entries->size());
    for (const SlotEntry& entry : *entries) {
      if (has_intact_chunk(entry.key)) {
        writer_.release_record(entry.location);
        continue;
      }
      insert_entry(entry);
      if (insertion_handler_) insertion_handler_(entry.key);
    }
    update_gauges();
    ++late_segment_count_;
  }
  unrecovered_index_.clear();
}

void ChunkStore::insert_entry(const SlotEntry& entry) {
  const auto [position, is_new] = index_.try_emplace(entry.key, entry.location);
  stored_bytes_ += entry.location.get_data_size();
  copyset_bytes_[entry.key.copyset_id] += entry.location.get_data_size();
  saved_bytes_ += entry.location.saved_bytes;
  if (is_new) return;
  release_entry({entry.key, std::exchange(position->second, entry.location)});
}

void ChunkStore::release_entry(const SlotEntry& entry) {
  stored_bytes_ -= entry.location.get_data_size();
  copyset_bytes_[entry.key.copyset_id] -= entry.location.get_data_size();
  saved_bytes_ -= entry.location.saved_bytes;
  writer_.release_record(entry.location);
  clear_damage(entry.key);
}

void ChunkStore::mark_damaged(const ChunkKey& key, const Error& error) {
  if (!damaged_keys_.insert(key).second) return;
  spdlog::warn("chunk={} is damaged: {}", key.format(), error.message);
  damage_count_.Increment();
  damage_changed_.notify_all();
}

void ChunkStore::clear_damage(const ChunkKey& key) {
  if (damaged_keys_.erase(key) != 0) damage_changed_.notify_all();
}

Task<> ChunkStore::persist_damaged_keys() {
  for (std::set<ChunkKey> stored_keys = damaged_keys_;;) {
    while (stored_keys == damaged_keys_) co_await damage_changed_.wait();
    std::set<ChunkKey> keys = damaged_keys_;
    const Result<void> result = co_await run_offloaded(
        loop_, WorkKind::kDisk, [&disk = disk_, keys] { return write_damage_list(disk, keys); });
    if (result) stored_keys = std::move(keys);
    co_await sleep_for(loop_, kDamageListWriteInterval);
  }
}

void ChunkStore::update_gauges() {
  chunk_count_gauge_.Set(static_cast<double>(index_.size()));
  saved_bytes_gauge_.Set(static_cast<double>(saved_bytes_));
  stored_bytes_gauge_.Set(static_cast<double>(stored_bytes_));
}

Task<Result<void>> ChunkStore::put_chunk(ChunkKey key, ChunkSlice chunk, WritePurpose purpose) {
  while (appending_keys_.contains(key)) co_await append_finished_.wait();
  if (const auto stored = index_.find(key); stored != index_.end()) {
    if (stored->second.chunk_size != chunk.chunk_size ||
        stored->second.digest_prefix != get_digest_prefix(chunk.digest)) {
      co_return make_error(ErrorCode::kAlreadyExists, "chunk={} exists with another digest",
                           key.format());
    }
    if (!damaged_keys_.contains(key)) co_return {};
  }
  co_return co_await append_chunk(key, std::move(chunk), purpose);
}

// Requires that `key` is not in `appending_keys_`.
Task<Result<void>> ChunkStore::append_chunk(ChunkKey key, ChunkSlice chunk, WritePurpose purpose) {
  if (const uint64_t available_bytes = get_space(purpose).available_bytes;
      available_bytes < kMaxChunkSize) {
    co_return make_error(ErrorCode::kNoSpace, "the disk is full: available_bytes={}",
                         available_bytes);
  }

  const Promise<Result<void>> completion(loop_);
  appending_keys_.insert(key);
  writer_.append_record(key, std::move(chunk), [this, key, completion](auto location) {
    appending_keys_.erase(key);
    append_finished_.notify_all();
    if (!location) {
      completion.set_value(tl::unexpected(std::move(location.error())));
      return;
    }
    insert_entry({key, *location});
    update_gauges();
    written_bytes_.Increment(location->get_data_size());
    if (insertion_handler_) insertion_handler_(key);
    completion.set_value({});
  });
  co_return co_await completion.wait();
}

Task<Result<ChunkSlice>> ChunkStore::read_blocks(ChunkKey key, Digest digest, BlockRange blocks) {
  const auto stored = index_.find(key);
  const bool is_stored = stored != index_.end();
  if (is_stored && stored->second.digest_prefix != get_digest_prefix(digest)) {
    co_return make_not_found_error(key);
  }
  auto read = is_stored ? read_chunk(key, blocks) : read_unrecovered_chunk(key, blocks);
  Result<ChunkSlice> slice = co_await read;
  if (slice && slice->digest != digest) co_return make_not_found_error(key);
  co_return slice;
}

Task<Result<ChunkSlice>> ChunkStore::read_unrecovered_chunk(ChunkKey key, BlockRange blocks) {
  const auto stored = unrecovered_index_.find(key);
  if (stored == unrecovered_index_.end() || blocks.begin >= blocks.end ||
      blocks.end > get_block_count(stored->second.chunk_size)) {
    co_return make_not_found_error(key);
  }
  const SlotEntry entry{key, stored->second};
  const Semaphore::Permit permit = co_await read_slots_.acquire();
  Result<ChunkSlice> slice =
      co_await run_offloaded(loop_, WorkKind::kDisk, [&disk = disk_, entry, blocks] {
        return read_record(disk, entry, blocks, PageCacheUse::kBypass);
      });
  if (!slice) co_return make_error(ErrorCode::kCorrupt, "{}", slice.error().message);
  co_return slice;
}

Task<Result<ChunkSlice>> ChunkStore::read_whole_chunk(ChunkKey key) {
  return read_chunk(key, std::nullopt);
}

Task<Result<ChunkSlice>> ChunkStore::scrub_chunk(ChunkKey key) {
  if (!has_chunk(key)) co_return make_not_found_error(key);
  const SlotEntry entry{key, index_.at(key)};
  const auto is_current = [&] { return has_chunk(key) && index_.at(key) == entry.location; };
  const Result<ChunkSlice> stored_chunk = co_await run_offloaded(
      loop_, WorkKind::kDisk, [&disk = disk_, entry] { return verify_stored_entry(disk, entry); });
  if (stored_chunk) {
    if (is_current()) clear_damage(key);
    read_bytes_.Increment(entry.location.get_data_size());
    co_return stored_chunk;
  }
  // Succeeds if only the slot is damaged, or the page cache has the record.
  CAPFS_CO_ASSIGN_OR_RETURN(const ChunkSlice chunk, co_await read_whole_chunk(key));
  if (!is_current() || appending_keys_.contains(key)) co_return chunk;
  // A new record also avoids an unreadable sector.
  mark_damaged(key, stored_chunk.error());
  CAPFS_CO_RETURN_IF_ERROR(co_await append_chunk(key, chunk, WritePurpose::kRepair));
  co_return chunk;
}

Task<Result<ChunkSlice>> ChunkStore::read_chunk(ChunkKey key, std::optional<BlockRange> blocks) {
  const Semaphore::Permit permit = co_await read_slots_.acquire();
  // Repeats only if the record was replaced or removed during the read.
  for (auto stored = index_.find(key); stored != index_.end();) {
    const SlotEntry entry{key, stored->second};
    const BlockRange all_blocks{0, get_block_count(entry.location.chunk_size)};
    const BlockRange range = blocks.value_or(all_blocks);
    if (range.begin >= range.end || !all_blocks.contains(range)) {
      co_return make_error(ErrorCode::kInvalidArgument,
                           "blocks=[{},{}) is empty or exceeds block_count={}", range.begin,
                           range.end, all_blocks.end);
    }
    const PageCacheUse page_cache_use =
        blocks ? page_cache_policy_.record_read(entry.location, range) : PageCacheUse::kBypass;
    Result<ChunkSlice> slice = co_await run_offloaded(
        loop_, WorkKind::kDisk, [&disk = disk_, entry, range, page_cache_use] {
          return read_record(disk, entry, range, page_cache_use);
        });
    if (slice) {
      if (range.contains(all_blocks)) clear_damage(key);
      const size_t byte_count = slice->get_payload().bytes.size();
      read_bytes_.Increment(static_cast<double>(byte_count));
      if (!writer_.has_slow_appends()) transferred_read_bytes_ += byte_count;
      co_return slice;
    }
    stored = index_.find(key);
    if (stored == index_.end() || stored->second != entry.location) continue;
    mark_damaged(key, slice.error());
    co_return make_error(ErrorCode::kCorrupt, "{}", slice.error().message);
  }
  co_return make_not_found_error(key);
}

void ChunkStore::remove_chunk(const ChunkKey& key) {
  const auto stored = index_.find(key);
  if (stored == index_.end()) return;
  release_entry({key, stored->second});
  index_.erase(stored);
  update_gauges();
}

std::optional<ChunkKey> ChunkStore::find_next_key(const ChunkKey& first_key) const {
  const auto stored = index_.lower_bound(first_key);
  return stored == index_.end() ? std::nullopt : std::optional(stored->first);
}

std::optional<ChunkKey> ChunkStore::find_next_key(const ChunkKey& first_key,
                                                  const AppendPosition& position) const {
  const auto stored =
      std::find_if(index_.lower_bound(first_key), index_.end(),
                   [&](const auto& entry) { return position.is_after(entry.second); });
  return stored == index_.end() ? std::nullopt : std::optional(stored->first);
}

std::vector<ChunkKey> ChunkStore::list_keys(const ChunkKey& first_key, size_t max_count) const {
  std::vector<ChunkKey> keys;
  for (auto stored = index_.lower_bound(first_key);
       stored != index_.end() && stored->first.copyset_id == first_key.copyset_id &&
       keys.size() < max_count;
       ++stored) {
    keys.push_back(stored->first);
  }
  return keys;
}

DiskSpace ChunkStore::get_space(WritePurpose purpose) const {
  DiskSpace space = writer_.get_space();
  uint64_t reserve = std::min(reserved_bytes_, space.total_bytes / kMaxReserveDivisor);
  if (purpose == WritePurpose::kRepair) reserve /= 2;
  space.available_bytes -= std::min(space.available_bytes, reserve);
  return space;
}

}  // namespace capfs
