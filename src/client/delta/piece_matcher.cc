#include "client/delta/piece_matcher.h"

#include <algorithm>
#include <boost/unordered/unordered_flat_map.hpp>

#include "protocol/chunk_part.h"

namespace capfs {
namespace {

// Bounds the blocks that are read in vain next to new data.
constexpr uint32_t kMaxExtensionDistance = 128 * kKiB;

// A source is superseded unless this fraction of its matches is in no earlier source.
constexpr size_t kMinContributionDivisor = 4;

// Returns the location of each of `pieces` that the list of a source contains.
//
// An older version of the file also lists the pieces that a chunk boundary cuts in a newer one. It
// is skipped, because it may have been collected, and extension finds them without another read.
std::vector<std::optional<PieceCopy>> find_listed_pieces(
    const std::vector<Piece>& pieces, const std::vector<proto::PieceSource>& sources,
    const SourceFilter& is_usable) {
  std::vector<std::optional<PieceCopy>> matches(pieces.size());
  boost::unordered_flat_map<PieceHash, Piece> listed_pieces;
  for (uint32_t source_index = 0; source_index < sources.size(); ++source_index) {
    const proto::PieceSource& source = sources[source_index];
    listed_pieces.clear();
    for (const Piece& piece : parse_piece_list(source.piece_list(), source.chunk().size())) {
      if (piece.hash != kZeroPieceHash) listed_pieces.try_emplace(piece.hash, piece);
    }
    const bool is_whole_source_usable =
        !is_usable || is_usable(source.chunk(), {0, get_block_count(source.chunk().size())});
    size_t match_count = 0;
    std::vector<std::pair<size_t, PieceCopy>> new_matches;
    for (size_t index = 0; index < pieces.size(); ++index) {
      const auto entry = listed_pieces.find(pieces[index].hash);
      if (entry == listed_pieces.end()) continue;
      const auto [offset, size, hash] = entry->second;
      if (size != pieces[index].size ||
          (!is_whole_source_usable &&
           !is_usable(source.chunk(), get_covering_blocks(offset, offset + size)))) {
        continue;
      }
      ++match_count;
      if (!matches[index])
        new_matches.emplace_back(index,
                                 PieceCopy{pieces[index].offset, size, source_index, offset});
    }
    if (new_matches.size() * kMinContributionDivisor < match_count) continue;
    for (const auto& [index, copy] : new_matches) matches[index] = copy;
  }
  return matches;
}

void append_copy(std::vector<PieceCopy>& copies, const PieceCopy& copy) {
  if (!copies.empty()) {
    PieceCopy& last = copies.back();
    if (last.source_index == copy.source_index && last.offset + last.size == copy.offset &&
        last.source_offset + last.size == copy.source_offset) {
      last.size += copy.size;
      return;
    }
  }
  copies.push_back(copy);
}

void append_range(proto::ChunkPart& part, const Piece& piece) {
  if (part.ranges().empty() || part.ranges().rbegin()->end() != piece.offset) {
    part.add_ranges()->set_begin(piece.offset);
  }
  part.mutable_ranges()->rbegin()->set_end(piece.offset + piece.size);
}

}  // namespace

void PieceMatcher::visit_blocks(size_t piece_index, const auto& visit) {
  for (const Candidate& candidate : candidates_[piece_index]) {
    for (const PieceCopy& copy : candidate) {
      const BlockRange blocks =
          get_covering_blocks(copy.source_offset, copy.source_offset + copy.size);
      for (uint32_t index = blocks.begin; index < blocks.end; ++index) {
        visit(sources_[copy.source_index].blocks.at(index));
      }
    }
  }
}

PieceMatcher::PieceMatcher(std::vector<Piece> pieces,
                           const std::vector<proto::PieceSource>& sources, MatchMode mode,
                           const SourceFilter& is_usable)
    : pieces_(std::move(pieces)),
      mode_(mode),
      listed_matches_(find_listed_pieces(pieces_, sources, is_usable)) {
  for (const proto::PieceSource& source : sources) sources_.push_back({source.chunk()});
  std::vector<std::optional<PieceCopy>> next_matches = listed_matches_;
  for (size_t index = pieces_.size() - 1; index > 0; --index) {
    if (!next_matches[index - 1]) next_matches[index - 1] = next_matches[index];
  }
  std::optional<PieceCopy> previous_match;
  for (size_t index = 0; index < pieces_.size(); ++index) {
    if (const std::optional<PieceCopy>& match = listed_matches_[index]) {
      previous_match = match;
      candidates_.push_back({Candidate{*match}});
      if (mode == MatchMode::kLocate) continue;
    } else {
      candidates_.push_back(extend_matches(pieces_[index], previous_match, next_matches[index]));
    }
    visit_blocks(index, [&](SourceBlock& block) { block.last_piece_index = index; });
  }
}

std::vector<PieceMatcher::Candidate> PieceMatcher::extend_matches(
    const Piece& piece, std::optional<PieceCopy> previous, std::optional<PieceCopy> next) const {
  if (piece.hash == kZeroPieceHash) return {};
  // The parts of the piece that lie within the sources of `previous` and of `next`.
  PieceCopy prefix;
  PieceCopy suffix;
  if (previous && piece.offset - previous->offset <= kMaxExtensionDistance) {
    const uint32_t source_size = get_source(previous->source_index).size();
    const uint32_t begin =
        std::min(source_size, previous->source_offset + (piece.offset - previous->offset));
    prefix = {piece.offset, std::min(piece.size, source_size - begin), previous->source_index,
              begin};
  }
  const uint32_t piece_end = piece.offset + piece.size;
  if (next && next->offset - piece_end <= std::min(kMaxExtensionDistance, next->source_offset)) {
    const uint32_t end = next->source_offset - (next->offset - piece_end);
    const uint32_t size = std::min(piece.size, end);
    suffix = {piece_end - size, size, next->source_index, end - size};
  }
  std::vector<Candidate> candidates;
  if (prefix.size == piece.size) candidates.push_back({prefix});
  if (suffix.size == piece.size) candidates.push_back({suffix});
  if (candidates.empty() && prefix.size + suffix.size == piece.size) {
    candidates.push_back({prefix, suffix});
  }
  return candidates;
}

std::vector<PieceMatcher::SourceRead> PieceMatcher::list_source_reads() const {
  std::vector<SourceRead> reads;
  for (uint32_t source_index = 0; source_index < sources_.size(); ++source_index) {
    const auto is_needed = [&](uint32_t index) {
      return sources_[source_index].blocks.at(index).last_piece_index.has_value();
    };
    for (uint32_t index = 0; index < kBlocksPerChunk; ++index) {
      if (!is_needed(index)) continue;
      if (index == 0 || !is_needed(index - 1)) reads.push_back({source_index, {index, index}});
      ++reads.back().blocks.end;
    }
  }
  return reads;
}

void PieceMatcher::add_source_blocks(uint32_t source_index, const ChunkSlice& slice) {
  const EncodedBlocks payload = slice.data.empty() ? slice.encoded : EncodedBlocks{{}, slice.data};
  for (uint32_t index = slice.blocks.begin; index < slice.blocks.end; ++index) {
    const BlockRange range{index, index + 1};
    SourceBlock& block = sources_[source_index].blocks.at(index);
    block.plain_size = range.get_byte_count(slice.chunk_size);
    block.bytes = payload.slice_blocks(range.make_relative(slice.blocks.begin)).bytes;
  }
}

std::string_view PieceMatcher::SourceBlock::decode_bytes() {
  if (bytes.size() != plain_size) {
    bytes = decode_blocks({{static_cast<uint32_t>(bytes.size())}, bytes}, plain_size)
                .value_or(Buffer());
    plain_size = bytes.size();
  }
  return bytes.get_view();
}

bool PieceMatcher::copy_bytes(PieceCopy copy, char* chunk_data) {
  while (copy.size > 0) {
    const std::string_view block =
        sources_[copy.source_index].blocks.at(copy.source_offset / kBlockSize).decode_bytes();
    const uint32_t block_offset = copy.source_offset % kBlockSize;
    if (block.size() <= block_offset) return false;
    const size_t size = block.copy(chunk_data + copy.offset, copy.size, block_offset);
    copy.offset += size;
    copy.source_offset += size;
    copy.size -= size;
  }
  return true;
}

PieceMatch PieceMatcher::copy_pieces() {
  PieceMatch match;
  for (const Source& source : sources_) match.sources.push_back(source.chunk);
  match.data = Buffer::allocate(pieces_.back().offset + pieces_.back().size);
  char* const data = match.data.get_mutable_data();
  for (size_t index = 0; index < pieces_.size(); ++index) {
    const Piece& piece = pieces_[index];
    if (piece.hash == kZeroPieceHash) {
      std::fill_n(data + piece.offset, piece.size, '\0');
      continue;
    }
    if (mode_ == MatchMode::kLocate && listed_matches_[index]) {
      append_copy(match.copies, *listed_matches_[index]);
      continue;
    }
    const auto location = std::ranges::find_if(candidates_[index], [&](const Candidate& candidate) {
      return std::ranges::all_of(candidate,
                                 [&](const PieceCopy& copy) { return copy_bytes(copy, data); }) &&
             compute_piece_hash({data + piece.offset, piece.size}) == piece.hash;
    });
    visit_blocks(index, [&](SourceBlock& block) {
      if (block.last_piece_index == index) block = {};
    });
    if (location == candidates_[index].end()) {
      append_range(match.missing_part, piece);
    } else {
      for (const PieceCopy& copy : *location) append_copy(match.copies, copy);
    }
  }
  if (mode_ == MatchMode::kLocate) match.data = {};
  return match;
}

}  // namespace capfs
