#pragma once

#include <array>
#include <functional>
#include <optional>

#include "protocol/piece.pb.h"
#include "protocol/piece_list.h"

namespace capfs {

// `size` bytes at `offset` of a chunk, which equal those at `source_offset` of another chunk.
struct PieceCopy {
  uint32_t offset = 0;
  uint32_t size = 0;
  uint32_t source_index = 0;
  uint32_t source_offset = 0;
};

enum class MatchMode : uint8_t {
  kCopy,
  // For a writer, which has the bytes: listed pieces are not read, and PieceMatch::data is empty.
  kLocate,
};

// Returns false if those blocks of a chunk cannot supply pieces.
using SourceFilter = std::function<bool(const proto::ChunkReference&, BlockRange)>;

// What other chunks supply of one chunk. It rests on piece hashes, so it may be wrong: only the
// digest of the completed chunk confirms it.
struct PieceMatch {
  // A source may have no copy.
  std::vector<proto::ChunkReference> sources;
  // Both ascend, and adjacent elements are merged. The remaining bytes are zero pieces.
  std::vector<PieceCopy> copies;
  proto::ChunkPart missing_part;
  // The chunk, with undefined bytes in `missing_part`.
  Buffer data;
};

// Locates the pieces of one chunk in source chunks. It does no I/O: the caller supplies the blocks.
//
// A piece that no source lists is looked for next to the matches of its neighbors. This
// *extension* finds the pieces that a chunk boundary has cut, in either version.
class PieceMatcher {
 public:
  struct SourceRead {
    uint32_t source_index = 0;
    BlockRange blocks;
  };

  // `pieces` is a nonempty result of parse_piece_list(). Earlier `sources` are preferred.
  PieceMatcher(std::vector<Piece> pieces, const std::vector<proto::PieceSource>& sources,
               MatchMode mode, const SourceFilter& is_usable = nullptr);

  const proto::ChunkReference& get_source(uint32_t index) const { return sources_[index].chunk; }
  // The blocks that may contain pieces.
  std::vector<SourceRead> list_source_reads() const;
  // `slice` may lack its plain bytes. The pieces of blocks that are not supplied are missing.
  void add_source_blocks(uint32_t source_index, const ChunkSlice& slice);

  // Decodes, copies and hashes up to the whole chunk, so call it off the event loop.
  PieceMatch copy_pieces();

 private:
  static constexpr uint32_t kBlocksPerChunk = get_block_count(kMaxChunkSize);

  // It is decoded at its first use and released after its last, so that a few buffers are reused.
  struct SourceBlock {
    // Returns no bytes if the block is absent or malformed.
    std::string_view decode_bytes();

    std::optional<size_t> last_piece_index;  // Unset if the block is not needed.
    uint32_t plain_size = 0;                 // 0 unless the block was supplied.
    Buffer bytes;                            // Encoded, unless it has the plain size.
  };
  struct Source {
    proto::ChunkReference chunk;
    std::array<SourceBlock, kBlocksPerChunk> blocks{};
  };
  // A possible location of a piece: one copy, or two if it spans the boundary between two sources.
  using Candidate = std::vector<PieceCopy>;

  // `previous` and `next` are the nearest listed matches.
  std::vector<Candidate> extend_matches(const Piece& piece, std::optional<PieceCopy> previous,
                                        std::optional<PieceCopy> next) const;
  // Calls `visit` for each SourceBlock of the candidates of a piece.
  void visit_blocks(size_t piece_index, const auto& visit);
  // Returns false if a block was not supplied.
  bool copy_bytes(PieceCopy copy, char* chunk_data);

  std::vector<Piece> pieces_;
  MatchMode mode_;
  std::vector<Source> sources_;
  std::vector<std::optional<PieceCopy>> listed_matches_;  // By piece.
  std::vector<std::vector<Candidate>> candidates_;        // By piece.
};

}  // namespace capfs
