#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <deque>
#include <span>

#include "protocol/piece.pb.h"
#include "protocol/piece_list.h"

namespace capfs {

// Finds the chunks that share pieces with another chunk. It keeps the piece lists of the most
// recently added chunks, and a hash table of a sample of their pieces.
class PieceIndex {
 public:
  explicit PieceIndex(uint64_t capacity_bytes) : capacity_bytes_(capacity_bytes) {}

  // Adds a serialized proto::PieceSource, which may be untrusted, and evicts the oldest ones beyond
  // the capacity. Returns false if `record` is malformed, has only zero pieces, or is present.
  bool add_source(std::string_view record);

  // Returns the kMaxSourceCount chunks that have the most of `pieces`. The newest is first,
  // because it is the most likely to be still cached and stored.
  std::vector<proto::PieceSource> find_sources(std::span<const Piece> pieces) const;
  // Estimates how many of `pieces` the indexed chunks have.
  size_t estimate_piece_count(std::span<const Piece> pieces) const;

  // An upper bound of the memory in use.
  uint64_t get_used_bytes() const { return used_bytes_; }

 private:
  // Wraps around, which is harmless because only differences are used.
  using RecordId = uint32_t;

  void evict_oldest_source();

  uint64_t capacity_bytes_;
  uint64_t used_bytes_ = 0;
  std::deque<std::string> records_;
  RecordId first_record_id_ = 0;
  // The newest record of each sampled piece, by the low bits of its hash. Never iterated.
  boost::unordered_flat_map<uint32_t, RecordId> record_ids_;
};

}  // namespace capfs
