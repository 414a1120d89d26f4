#include "client/write/dirty_data.h"

#include "protocol/limits.h"

namespace capfs {

DirtyPiece DirtyPiece::slice(uint64_t skipped_bytes, uint64_t length) const {
  if (!chunk) return {.data = data.slice(skipped_bytes, length), .charge = charge};
  return {.chunk = chunk, .chunk_offset = chunk_offset + static_cast<uint32_t>(skipped_bytes)};
}

void DirtyData::erase(uint64_t begin, uint64_t end) {
  for (const Piece& piece : pieces_.find(begin, end)) byte_count_ -= piece.end - piece.begin;
  pieces_.erase(begin, end);
}

void DirtyData::write(uint64_t offset, const Buffer& data, const DirtyMemory::Charge& charge) {
  const uint64_t end = offset + data.size();
  erase(offset, end);
  byte_count_ += data.size();
  for (uint64_t begin = offset; begin < end;) {
    const uint64_t piece_end = std::min(end, ((begin / kSegmentSize) + 1) * kSegmentSize);
    pieces_.assign(begin, piece_end,
                   {.data = data.slice(begin - offset, piece_end - begin), .charge = charge});
    begin = piece_end;
  }
}

void DirtyData::write_chunk(uint64_t offset, std::shared_ptr<DirtyChunk> chunk) {
  const uint64_t end = offset + chunk->size;
  erase(offset, end);
  byte_count_ += chunk->size;
  pieces_.assign(offset, end, {.chunk = std::move(chunk)});
}

void DirtyData::mark_as_lost(uint64_t begin, uint64_t end) {
  while (begin < end) {
    const uint64_t piece_end = std::min(end, ((begin / kSegmentSize) + 1) * kSegmentSize);
    auto chunk = std::make_shared<DirtyChunk>();
    chunk->size = static_cast<uint32_t>(piece_end - begin);
    chunk->is_lost = true;
    write_chunk(begin, std::move(chunk));
    begin = piece_end;
  }
}

void DirtyData::truncate(uint64_t size) { erase(size, kUnboundedEnd); }

void DirtyData::remove_chunk(uint64_t segment_index, const DirtyChunk* chunk) {
  for (const Piece& piece : find_segment_pieces(segment_index)) {
    if (piece.value.chunk.get() == chunk) erase(piece.begin, piece.end);
  }
}

std::shared_ptr<DirtyChunk> DirtyData::seal_segment(uint64_t segment_index, uint64_t min_bytes,
                                                    DirtyMemory& memory) {
  std::vector<Piece> pieces = find_segment_pieces(segment_index);
  std::erase_if(pieces, [](const Piece& piece) { return piece.value.chunk != nullptr; });
  uint64_t byte_count = 0;
  for (const Piece& piece : pieces) byte_count += piece.end - piece.begin;
  if (byte_count < min_bytes) return nullptr;

  auto chunk = std::make_shared<DirtyChunk>();
  chunk->charge = memory.charge(byte_count);
  for (auto next = pieces.begin(); next != pieces.end();) {
    // Adjacent writes become one piece.
    const uint64_t begin = next->begin;
    const uint32_t chunk_offset = chunk->size;
    uint64_t end = begin;
    for (; next != pieces.end() && next->begin == end; ++next) {
      chunk->content.assign(chunk->size, std::move(next->value.data));
      chunk->size += static_cast<uint32_t>(next->end - next->begin);
      end = next->end;
    }
    pieces_.assign(begin, end, {.chunk = chunk, .chunk_offset = chunk_offset});
  }
  return chunk;
}

std::vector<DirtyData::Piece> DirtyData::find_segment_pieces(uint64_t segment_index) const {
  return pieces_.find(segment_index * kSegmentSize, (segment_index + 1) * kSegmentSize);
}

std::vector<uint64_t> DirtyData::list_segments() const {
  std::vector<uint64_t> segment_indices;
  const auto& intervals = pieces_.get_intervals();
  for (auto next = intervals.begin(); next != intervals.end();
       next = intervals.lower_bound((segment_indices.back() + 1) * kSegmentSize)) {
    segment_indices.push_back(next->first / kSegmentSize);
  }
  return segment_indices;
}

uint64_t DirtyData::get_end_offset() const {
  return empty() ? 0 : pieces_.get_intervals().rbegin()->second.end;
}

}  // namespace capfs
