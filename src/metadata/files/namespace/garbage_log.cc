#include "metadata/files/namespace/garbage_log.h"

#include <algorithm>
#include <utility>

namespace capfs::files {
namespace {

constexpr size_t kMaxRangeCount = 262144;
constexpr size_t kMaxListedRangeCount = 4096;

}  // namespace

void GarbageLog::add_range(SessionId session_id, uint64_t begin_sequence, uint64_t end_sequence) {
  // A range of an earlier step may have been listed already.
  if (step_range_count_ > 0 && ranges_.back().session_id == session_id &&
      ranges_.back().end_sequence == begin_sequence) {
    ranges_.back().end_sequence = end_sequence;
    return;
  }
  ranges_.push_back({session_id, begin_sequence, end_sequence});
  ++step_range_count_;
  if (ranges_.size() > kMaxRangeCount) ranges_.pop_front();
}

size_t GarbageLog::finish_step() { return std::exchange(step_range_count_, 0); }

void GarbageLog::list_ranges(uint64_t after_generation,
                             proto::FindGarbageChunksResponse& response) const {
  const uint64_t generation = response.garbage_generation();
  if (after_generation > generation || generation - after_generation > ranges_.size()) return;
  const size_t begin_index = ranges_.size() - (generation - after_generation);
  const size_t end_index = std::min(ranges_.size(), begin_index + kMaxListedRangeCount);
  for (size_t index = begin_index; index < end_index; ++index) {
    proto::ChunkRange& range = *response.add_candidate_ranges();
    range.set_session_id(ranges_[index].session_id);
    range.set_begin_sequence(ranges_[index].begin_sequence);
    range.set_end_sequence(ranges_[index].end_sequence);
  }
}

}  // namespace capfs::files
