#include "metadata/backup/chunk_holds.h"

#include <algorithm>

#include "metadata/files/namespace/record_keys.h"

namespace capfs {
namespace {

constexpr size_t kMaxHoldCount = 8;
// Of one hold: about 200 MB of memory.
constexpr size_t kMaxTrackedChunkCount = 8'000'000;

// That table changes only at a chunk's first reference and at the end of its last one.
bool is_chunk_key(std::string_view key) {
  return key.starts_with(static_cast<char>(files::Table::kCopysetChunks));
}

std::pair<SessionId, uint64_t> parse_chunk_key(std::string_view key) {
  return {files::parse_key_field(key, 1), files::parse_key_field(key, 2)};
}

}  // namespace

Result<void> ChunkHolds::begin_hold(uint64_t hold_id, TimePoint deadline) {
  if (holds_.size() == kMaxHoldCount) {
    return make_error(ErrorCode::kStaleEpoch, "hold_count={} backups are running", holds_.size());
  }
  holds_.push_back({.id = hold_id, .deadline = deadline});
  return {};
}

bool ChunkHolds::renew_hold(uint64_t hold_id, TimePoint deadline) {
  const auto hold = std::ranges::find(holds_, hold_id, &Hold::id);
  if (hold != holds_.end()) hold->deadline = deadline;
  return hold != holds_.end();
}

void ChunkHolds::end_hold(uint64_t hold_id) {
  std::erase_if(holds_, [&](const Hold& hold) { return hold.id == hold_id; });
}

void ChunkHolds::end_expired_holds(TimePoint now) {
  std::erase_if(holds_, [&](const Hold& hold) { return hold.deadline <= now; });
}

void ChunkHolds::end_oversized_holds() {
  std::erase_if(holds_, [&](const Hold& hold) {
    return hold.new_chunks.size() + hold.held_chunks.size() > kMaxTrackedChunkCount;
  });
}

void ChunkHolds::record_insertion(std::string_view key) {
  if (holds_.empty() || !is_chunk_key(key)) return;
  for (Hold& hold : holds_) hold.new_chunks.insert(parse_chunk_key(key));
  end_oversized_holds();
}

void ChunkHolds::record_erasure(std::string_view key) {
  if (holds_.empty() || !is_chunk_key(key)) return;
  const auto chunk = parse_chunk_key(key);
  for (Hold& hold : holds_) {
    if (hold.new_chunks.erase(chunk) == 0) hold.held_chunks.insert(chunk);
  }
  end_oversized_holds();
}

void ChunkHolds::exclude_held_chunks(const proto::FindGarbageChunksRequest& request,
                                     proto::FindGarbageChunksResponse& response) const {
  if (holds_.empty()) return;
  response.set_oldest_hold_id(holds_.front().id);
  for (const uint32_t index : std::exchange(*response.mutable_garbage_indices(), {})) {
    const proto::ChunkId& id = request.chunk_ids(static_cast<int>(index));
    const auto has_chunk = [&](const Hold& hold) {
      return hold.held_chunks.contains({id.session_id(), id.sequence()});
    };
    if (std::ranges::any_of(holds_, has_chunk)) {
      response.set_has_held_chunks(true);
    } else {
      response.add_garbage_indices(index);
    }
  }
}

}  // namespace capfs
