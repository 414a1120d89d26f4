#include <gtest/gtest.h>

#include "client/delta/piece_cache.h"
#include "protocol/chunk_part.h"
#include "sim/world/disk.h"
#include "support/content_assertions.h"
#include "support/result_assertions.h"

namespace capfs::sim {
namespace {

std::vector<Piece> list_pieces(std::string_view data) {
  return parse_piece_list(compute_piece_list(data), data.size());
}

class PieceTest : public testing::Test {
 protected:
  // The sequence of a chunk's ID is its index in `chunks`.
  std::string make_record(std::string_view data) {
    proto::PieceSource source;
    source.mutable_chunk()->mutable_id()->set_sequence(chunks.size());
    source.mutable_chunk()->set_digest(std::string(sizeof(Digest), 'd'));
    source.mutable_chunk()->set_size(data.size());
    source.set_piece_list(compute_piece_list(data));
    chunks.push_back(Buffer::copy_from(data));
    return source.SerializeAsString();
  }

  void add_file(std::string_view content) {
    for (size_t offset = 0; offset < content.size(); offset += kMaxChunkSize) {
      EXPECT_TRUE(index.add_source(make_record(content.substr(offset, kMaxChunkSize))));
    }
  }

  // Assembles `data`, and returns the number of bytes that the indexed chunks lack.
  uint32_t count_missing_bytes(const std::string& data) {
    const std::vector<Piece> pieces = list_pieces(data);
    PieceMatcher matcher(pieces, index.find_sources(pieces), MatchMode::kCopy);
    for (const PieceMatcher::SourceRead& read : matcher.list_source_reads()) {
      const Buffer& chunk = chunks.at(matcher.get_source(read.source_index).id().sequence());
      matcher.add_source_blocks(read.source_index, hash_chunk(chunk).slice_blocks(read.blocks));
    }
    PieceMatch match = matcher.copy_pieces();
    if (!match.missing_part.ranges().empty()) {
      const auto bytes =
          extract_chunk_part(hash_chunk(Buffer::copy_from(data)), match.missing_part);
      EXPECT_OK(insert_chunk_part(bytes.value(), match.missing_part, match.data));
    }
    EXPECT_TRUE(has_same_bytes(match.data.get_view(), data));
    return count_part_bytes(match.missing_part);
  }

  std::vector<std::string> read_log() {
    log.emplace(disk, kLogCapacity);
    std::vector<std::string> records;
    for (const uint64_t file_id : log->list_files().value_or(std::vector<uint64_t>())) {
      const std::vector<Buffer> file_records = log->read_records(file_id).value();
      for (const Buffer& record : file_records) records.emplace_back(record.get_view());
    }
    return records;
  }

  static constexpr uint64_t kIndexCapacity = 8 * kKiB;
  static constexpr uint64_t kLogCapacity = 64 * kKiB;
  Random random{1};
  PieceIndex index{kIndexCapacity};
  std::vector<Buffer> chunks;
  SimulatedDisk disk{random};
  std::optional<PieceLog> log;
};

TEST_F(PieceTest, MalformedListHasNoPieces) {
  const std::string piece_list = compute_piece_list(random.generate_bytes(kMiB));
  EXPECT_NEAR(parse_piece_list(piece_list, kMiB).size(), 64, 8);
  EXPECT_TRUE(parse_piece_list(piece_list, kMiB - 1).empty());
  EXPECT_TRUE(parse_piece_list(piece_list + "x", kMiB).empty());
  EXPECT_TRUE(parse_piece_list(piece_list.substr(kEncodedPieceSize), kMiB).empty());
  const std::string one_byte_pieces(size_t{kMaxPieceCount + 1} * kEncodedPieceSize, '\0');
  EXPECT_TRUE(parse_piece_list(one_byte_pieces, kMaxPieceCount + 1).empty());
}

TEST_F(PieceTest, ExtensionFindsThePiecesAtChunkBoundaries) {
  const std::string content = random.generate_bytes(2 * kMiB);
  add_file(content);
  EXPECT_EQ(count_missing_bytes(content.substr(500'001, kMiB)), 0);
}

TEST_F(PieceTest, ChangedByteCostsOnePiece) {
  std::string content = random.generate_bytes(kMiB);
  add_file(content);
  const Piece piece = list_pieces(content).at(20);
  content[piece.offset + 100] ^= 1;
  EXPECT_EQ(count_missing_bytes(content), piece.size);
  EXPECT_EQ(count_missing_bytes(random.generate_bytes(kMiB)), kMiB);
}

TEST_F(PieceTest, ZeroPiecesNeedNoSource) {
  const std::string zeros(kMiB, '\0');
  EXPECT_FALSE(index.add_source(make_record(zeros)));
  EXPECT_EQ(count_missing_bytes(zeros), 0);
}

TEST_F(PieceTest, IndexEvictsTheOldestChunks) {
  const std::string content = random.generate_bytes(12 * kMiB);
  add_file(content);
  EXPECT_LE(index.get_used_bytes(), kIndexCapacity);
  EXPECT_EQ(count_missing_bytes(content.substr(0, kMiB)), kMiB);
  EXPECT_EQ(count_missing_bytes(content.substr(11 * kMiB)), 0);
}

TEST_F(PieceTest, IndexIgnoresRepeatedAndMalformedRecords) {
  const std::string record = make_record(random.generate_bytes(kMiB));
  EXPECT_TRUE(index.add_source(record));
  EXPECT_FALSE(index.add_source(record));
  EXPECT_FALSE(index.add_source(record.substr(0, record.size() - 1)));
}

TEST_F(PieceTest, LogKeepsTheNewestRecordsWithinItsCapacity) {
  std::vector<std::string> expected_records;
  for (int record_index = 0; record_index < 2000; ++record_index) {
    if (record_index % 300 == 0) read_log();
    expected_records.push_back(random.generate_bytes(120));
    ASSERT_OK(log->append_records({expected_records.back()}));
  }
  const std::vector<std::string> records = read_log();
  ASSERT_NEAR(records.size(), kLogCapacity / 128.0, 8);
  EXPECT_TRUE(std::equal(records.rbegin(), records.rend(), expected_records.rbegin()));
}

TEST_F(PieceTest, DamagedLogRecordEndsOnlyItsFile) {
  read_log();
  ASSERT_OK(log->append_records({"first", "second", "third"}));
  disk.flip_bit("pieces/0", /*offset=*/22);
  read_log();
  ASSERT_OK(log->append_records({"fourth"}));
  EXPECT_EQ(read_log(), (std::vector<std::string>{"first", "fourth"}));
}

}  // namespace
}  // namespace capfs::sim
