#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "client/byte_map.h"
#include "client/cache/cache.h"
#include "client/session.h"
#include "client/write/dirty_memory.h"
#include "protocol/range_set.h"

namespace capfs {

// Sealed writes to one segment, concatenated. The bytes never change. They are in `content`, or
// else in `spilled_chunk`, or else durable at `reference`; otherwise they are lost.
struct DirtyChunk {
  bool is_ready_to_commit() const { return is_inline || reference || is_lost; }

  uint32_t size = 0;
  // Stored in the metadata and never uploaded.
  bool is_inline = false;
  ByteMap content;
  DirtyMemory::Charge charge;
  std::shared_ptr<SpilledChunk> spilled_chunk;
  std::optional<proto::ChunkReference> reference;
  bool is_lost = false;
  // Of `reference`, or else of the attempts of the running write.
  std::vector<ChunkSequences::Hold> sequence_holds;
};

// A range of buffered bytes: part of one write, or once sealed, part of a chunk.
struct DirtyPiece {
  DirtyPiece slice(uint64_t skipped_bytes, uint64_t length) const;

  Buffer data;
  DirtyMemory::Charge charge;
  std::shared_ptr<DirtyChunk> chunk;
  uint32_t chunk_offset = 0;
};

// The uncommitted writes of one file. No piece crosses a segment boundary.
class DirtyData {
 public:
  using Piece = IntervalMap<DirtyPiece>::Interval;

  void write(uint64_t offset, const Buffer& data, const DirtyMemory::Charge& charge);
  // The same with a sealed `chunk`, which must not cross a segment boundary at `offset`.
  void write_chunk(uint64_t offset, std::shared_ptr<DirtyChunk> chunk);
  // Replaces [begin, end) with lost pieces: reads fail, and a flush commits them as incomplete.
  void mark_as_lost(uint64_t begin, uint64_t end);
  // Removes the bytes at and beyond `size`.
  void truncate(uint64_t size);
  void erase(uint64_t begin, uint64_t end);
  // Removes the pieces of a segment that belong to `chunk`.
  void remove_chunk(uint64_t segment_index, const DirtyChunk* chunk);
  // Moves the segment's unsealed pieces into a new chunk, and returns it. Returns null, and changes
  // nothing, if they are fewer than `min_bytes` (at least 1).
  std::shared_ptr<DirtyChunk> seal_segment(uint64_t segment_index, uint64_t min_bytes,
                                           DirtyMemory& memory);

  std::vector<Piece> find_pieces(uint64_t begin, uint64_t end) const {
    return pieces_.find(begin, end);
  }
  std::vector<Piece> find_segment_pieces(uint64_t segment_index) const;
  std::vector<uint64_t> list_segments() const;
  bool empty() const { return pieces_.empty(); }
  uint64_t get_end_offset() const;
  uint64_t get_byte_count() const { return byte_count_; }

 private:
  IntervalMap<DirtyPiece> pieces_;
  uint64_t byte_count_ = 0;
};

}  // namespace capfs
