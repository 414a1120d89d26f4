#pragma once

#include <map>
#include <memory>
#include <optional>

#include "protocol/range_set.h"

namespace capfs {

// Allocates the chunk sequences of one shard's sessions, and tracks those that may be committed.
class ChunkSequences {
 public:
  // The sequence is released when the last copy is destroyed, which may outlive this object. Keep
  // one until the chunk's commit has been submitted.
  using Hold = std::shared_ptr<const uint64_t>;

  // `map_version` is that of the cluster map under which the chunk is sent. It never decreases.
  Hold allocate_sequence(uint64_t map_version);
  // The lowest `map_version` of a sequence that is not released.
  std::optional<uint64_t> get_oldest_map_version() const {
    if (state_->held_sequences.empty()) return std::nullopt;
    return state_->held_sequences.begin()->second;
  }
  // Every lower sequence is released.
  uint64_t get_watermark() const { return state_->get_watermark(); }
  bool has_released_ranges() const { return !state_->released_sequences.empty(); }
  // Returns released sequences above the watermark, as many as fit in a request, and each once.
  ByteRanges take_released_ranges();

 private:
  struct State {
    uint64_t get_watermark() const {
      return held_sequences.empty() ? next_sequence : held_sequences.begin()->first;
    }

    uint64_t next_sequence = 1;
    std::map<uint64_t, uint64_t> held_sequences;  // With their map versions.
    RangeSet released_sequences;
  };

  std::shared_ptr<State> state_ = std::make_shared<State>();
};

}  // namespace capfs
