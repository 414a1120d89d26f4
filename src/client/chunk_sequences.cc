#include "client/chunk_sequences.h"

namespace capfs {
namespace {

constexpr int kMaxRangesPerRequest = 4096;

}  // namespace

ChunkSequences::Hold ChunkSequences::allocate_sequence(uint64_t map_version) {
  const auto position = state_->held_sequences.emplace(state_->next_sequence++, map_version).first;
  return {&position->first, [state = state_, position](const uint64_t* sequence) {
            state->released_sequences.add(*sequence, *sequence + 1);
            state->held_sequences.erase(position);
            state->released_sequences.remove(0, state->get_watermark());
          }};
}

ByteRanges ChunkSequences::take_released_ranges() {
  ByteRanges ranges = state_->released_sequences.serialize();
  if (ranges.size() > kMaxRangesPerRequest) {
    ranges.DeleteSubrange(kMaxRangesPerRequest, ranges.size() - kMaxRangesPerRequest);
  }
  if (!ranges.empty()) state_->released_sequences.remove(0, ranges.rbegin()->end());
  return ranges;
}

}  // namespace capfs
