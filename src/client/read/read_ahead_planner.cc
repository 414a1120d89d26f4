#include "client/read/read_ahead_planner.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "protocol/chunk.h"
#include "protocol/limits.h"

namespace capfs {
namespace {

constexpr size_t kMaxStreamCount = 8;
constexpr uint64_t kMaxReorderDistance = 4 * kMiB;
// The window, relative to the bytes read. It is also what a stream wastes when it ends.
constexpr uint64_t kWindowFactorFromStart = 8;
constexpr uint64_t kWindowDivisorAfterSeek = 4;
// With kWindowFactorFromStart, the window of a steady reader covers 2.9 s.
constexpr std::chrono::duration<double> kRecentBytesHalfLife = 250ms;
// A single read after a pause shows no rate.
constexpr double kMaxRecentBytesGrowth = 4;

// The kernel splits a large read into concurrent requests, which may arrive out of order.
bool continues_stream(const ReadAheadPlanner::Stream& stream, uint64_t offset, uint32_t size) {
  const uint64_t distance =
      std::max(offset, stream.next_offset) - std::min(offset, stream.next_offset);
  return distance <= std::min(kMaxReorderDistance, (2 * uint64_t{size}) + (stream.byte_count / 8));
}

}  // namespace

uint64_t ReadAheadPlanner::Stream::get_window_end(uint64_t max_window_bytes) const {
  const uint64_t window =
      std::min(max_window_bytes, is_from_start ? byte_count * kWindowFactorFromStart
                                               : byte_count / kWindowDivisorAfterSeek);
  // A window that is smaller than the next read saves no round trip.
  if (window < std::max<uint64_t>(kBlockSize, std::min(max_read_size, max_window_bytes))) return 0;
  // Whole segments make fewer and larger requests, once the window is worth one.
  const uint64_t unit = window >= kSegmentSize ? kSegmentSize : kBlockSize;
  return divide_rounding_up(next_offset + window, unit) * unit;
}

uint64_t ReadAheadPlanner::Stream::update_rate_window(uint32_t read_size, TimePoint now) {
  const bool is_first_read = recent_byte_count == 0;
  const double earlier_byte_count =
      recent_byte_count *
      std::exp2(-((now - std::exchange(last_read_time, now)) / kRecentBytesHalfLife));
  recent_byte_count = earlier_byte_count + read_size;
  const double byte_count =
      is_first_read ? read_size
                    : std::min(recent_byte_count, kMaxRecentBytesGrowth * earlier_byte_count);
  return std::max<uint64_t>(
      {kSegmentSize, max_read_size, static_cast<uint64_t>(byte_count) * kWindowFactorFromStart});
}

ReadAheadPlanner::Stream& ReadAheadPlanner::record_read(uint64_t offset, uint32_t size,
                                                        uint64_t fill_generation) {
  if (std::exchange(fill_generation_, fill_generation) != fill_generation) {
    for (Stream& stream : streams_) stream.fetched_offset = 0;
  }
  // A read that arrives too early starts a stream, which must not take over from the longer one.
  auto match = streams_.end();
  for (auto next = streams_.begin(); next != streams_.end(); ++next) {
    if (continues_stream(*next, offset, size) &&
        (match == streams_.end() || next->byte_count > match->byte_count)) {
      match = next;
    }
  }
  if (match == streams_.end()) {
    if (streams_.size() == kMaxStreamCount) streams_.pop_back();
    match = streams_.insert(
        streams_.end(),
        {.is_from_start = offset == 0, .next_offset = offset, .released_offset = offset});
  }
  std::rotate(streams_.begin(), match, std::next(match));
  Stream& stream = streams_.front();
  stream.max_read_size = std::max<uint64_t>(stream.max_read_size, size);
  if (offset + size > stream.next_offset) {
    stream.byte_count += offset + size - std::max(offset, stream.next_offset);
    stream.next_offset = offset + size;
  }
  return stream;
}

}  // namespace capfs
