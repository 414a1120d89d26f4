#include "data/healing/garbage_queue.h"

#include "protocol/piece_list.h"

namespace capfs {
namespace {

constexpr size_t kMaxEntryCount = 65536;
// More than the writes of one collection interval, so that queued garbage never causes kNoSpace.
constexpr uint64_t kMinAvailableBytes = 4 * kGiB;

}  // namespace

GarbageQueue::GarbageQueue(ServerContext& context)
    : context_(context),
      collected_count_(context.metrics.add_counter("capfs_data_collected_chunks_total",
                                                   "Chunks deleted as garbage")),
      queued_bytes_gauge_(context.metrics.add_gauge("capfs_data_retained_garbage_bytes",
                                                    "Garbage kept as a source for recipes")) {}

void GarbageQueue::add_garbage(const ChunkKey& key) {
  const std::optional<uint32_t> size = context_.store.find_chunk_size(key);
  if (!size) return;
  if (*size < kMinListedChunkSize) {
    delete_chunk(key);
  } else if (queued_keys_.insert(key).second) {
    entries_.push_back({key, *size, context_.loop.get_time() + context_.options.garbage_retention});
    queued_bytes_ += *size;
    delete_expired_garbage();
  }
}

void GarbageQueue::delete_expired_garbage() {
  // Repair skips garbage, so a damaged chunk would count against the replication until its expiry.
  for (const ChunkKey& key : std::set(context_.store.get_damaged_keys())) {
    if (queued_keys_.contains(key)) delete_chunk(key);
  }
  const uint64_t available_bytes = context_.store.get_space(WritePurpose::kNewData).available_bytes;
  while (!entries_.empty() && (entries_.front().expiry_time <= context_.loop.get_time() ||
                               entries_.size() > kMaxEntryCount ||
                               queued_bytes_ + kMinAvailableBytes > available_bytes)) {
    const Entry& entry = entries_.front();
    delete_chunk(entry.key);
    queued_keys_.erase(entry.key);
    queued_bytes_ -= entry.size;
    entries_.pop_front();
  }
  queued_bytes_gauge_.Set(static_cast<double>(queued_bytes_));
}

void GarbageQueue::delete_chunk(const ChunkKey& key) {
  if (context_.store.has_chunk(key)) collected_count_.Increment();
  context_.store.remove_chunk(key);
}

}  // namespace capfs
