#include "files/test_shard.h"
#include "metadata/files/leader/collection_queries.h"
#include "protocol/limits.h"
#include "sim/world/random.h"

namespace capfs::files {
namespace {

class ContentTest : public FileStateTest {
 protected:
  proto::Extent make_extent(uint64_t offset, uint32_t length, uint64_t chunk_sequence) {
    return make_chunk_extent(offset, length, make_chunk_id(first.get_id(), chunk_sequence));
  }

  Result<proto::ReadExtentsResponse> read_page(uint64_t page_index) {
    proto::ReadExtentsRequest request;
    *request.mutable_session() = first.get_handle();
    request.set_inode_id(file_id);
    request.set_page_index(page_index);
    PageGroupCache groups;
    return read_extents(shard.get_state(), request, groups);
  }

  bool is_garbage(const proto::ChunkId& chunk_id) {
    proto::FindGarbageChunksRequest request;
    *request.add_chunk_ids() = chunk_id;
    const auto candidates = find_garbage_candidates(shard.get_state(), request).value();
    return !exclude_live_chunks(shard.get_state().get_namespace(), request, candidates)
                .garbage_indices()
                .empty();
  }

  // Tests whether `request` advances the garbage generation.
  bool is_garbage_announced(Request request) {
    const proto::FileServiceTotals& totals = shard.get_state().get_tables().totals;
    const uint64_t generation = totals.garbage_generation();
    first.receive_events();
    first.submit(std::move(request));
    return totals.garbage_generation() > generation;
  }

  Ranges get_incomplete_ranges() {
    return list_ranges(shard.get_inode(file_id)->incomplete_ranges());
  }

  const InodeId file_id = first.get_inode_id(make_create(kRoot, "file"));
};

TEST_F(ContentTest, RandomCommitsMatchAModelOfTheContent) {
  constexpr uint64_t kUnit = kSegmentSize / 8;
  using Source = std::pair<uint64_t, uint64_t>;  // Chunk sequence, or 0 in a hole; chunk offset.
  std::vector<Source> expected_units;
  sim::Random random(1);
  uint64_t chunk_sequence = 0;
  uint64_t version = 0;
  for (int index = 0; index < 500; ++index) {
    const size_t old_unit_count = expected_units.size();
    Request request = make_commit(file_id, {});
    if (random.generate_bool(0.3)) {
      expected_units.resize(random.generate_below(40));
      request = make_truncate(file_id, expected_units.size() * kUnit);
    }
    while (random.generate_bool(0.6) ||
           (!request.commit().has_truncate_size() && request.commit().extents().empty())) {
      const uint64_t begin = random.generate_below(40);
      const uint64_t count = random.generate_between(1, 8 - (begin % 8));
      const bool is_hole = random.generate_bool(0.2);
      *request.mutable_commit()->add_extents() =
          is_hole ? make_hole(begin * kUnit, count * kUnit)
                  : make_extent(begin * kUnit, count * kUnit, ++chunk_sequence);
      expected_units.resize(std::max<size_t>(expected_units.size(), begin + count));
      for (uint64_t index = 0; index < count; ++index) {
        expected_units[begin + index] = is_hole ? Source() : Source(chunk_sequence, index * kUnit);
      }
    }
    if (expected_units.size() != old_unit_count || !request.commit().extents().empty()) ++version;
    const proto::Attributes file = first.get_report(request).attributes();
    ASSERT_EQ(file.data_version(), version);
    std::vector<Source> units(file.size() / kUnit);
    const auto response = read_page(0);
    for (const proto::Extent& extent : response.value().page().extents()) {
      for (uint64_t offset = 0; offset < extent.length(); offset += kUnit) {
        units.at((extent.offset() + offset) / kUnit) = {extent.chunk().id().sequence(),
                                                        extent.chunk_offset() + offset};
      }
    }
    ASSERT_EQ(units, expected_units);
  }
}

TEST_F(ContentTest, CommitRaisesButNeverLowersTheChangeTime) {
  for (const auto& [write_seconds, expected_seconds] :
       {std::pair(1'700'000'050, 1'700'000'050), std::pair(7, 1'700'000'050)}) {
    Request request = make_commit(file_id, {});
    request.mutable_commit()->mutable_modification_time()->set_seconds(write_seconds);
    const proto::Attributes file = first.get_report(request).attributes();
    EXPECT_EQ(file.modification_time().seconds(), write_seconds);
    EXPECT_EQ(file.change_time().seconds(), expected_seconds);
    EXPECT_EQ(file.data_version(), 0);
  }
}

TEST_F(ContentTest, InvalidCommitChangesNothing) {
  first.get_report(make_commit(file_id, {make_extent(0, 100, 7)}, {{0, 50}}));
  first.submit(make_watermark(5));
  proto::Extent other_shard = make_extent(0, 1, 8);
  other_shard.mutable_chunk()->mutable_id()->set_shard_id(1);
  proto::Extent short_digest = make_extent(0, 1, 8);
  short_digest.mutable_chunk()->set_digest("short");
  std::vector<proto::Extent> fragments;
  for (uint64_t index = 0; index <= kMaxSegmentExtents; ++index) {
    fragments.push_back(make_inline_extent(kSegmentSize + (2 * index), "x"));
  }
  const std::vector<std::vector<proto::Extent>> invalid_extents{
      {make_extent(0, 1, 4)},
      {make_extent(200, 100, 7)},
      {make_chunk_extent(0, 1, make_chunk_id(second.get_id(), 8))},
      {other_shard},
      {short_digest},
      {make_extent(0, 1, 8), make_extent(kSegmentSize, 1, 8)},
      {make_extent(0, 1, 8), make_chunk_extent(5, 1, make_chunk_id(first.get_id(), 8), 2)},
      {make_extent(kSegmentSize - 1, 2, 8)},
      {make_hole(0, 0)},
      {make_inline_extent(0, std::string(kMaxSegmentInlineBytes + 1, 'x'))},
      fragments,
  };
  const auto records = shard.get_store().records;
  for (const auto& extents : invalid_extents) {
    Request request = make_commit(file_id, extents);
    request.mutable_commit()->set_truncate_size(0);
    EXPECT_EQ(first.get_error(request), ErrorCode::kInvalidArgument);
  }
  EXPECT_EQ(first.get_error(make_commit(file_id, {}, {{9, 3}})), ErrorCode::kInvalidArgument);
  EXPECT_EQ(first.get_error(make_commit(file_id, {}, Ranges(kMaxIntentRanges + 1, {0, 1}))),
            ErrorCode::kInvalidArgument);
  EXPECT_EQ(first.get_error(make_truncate(file_id, kMaxFileSize + 1)), ErrorCode::kFileTooLarge);
  EXPECT_EQ(first.get_error(make_commit(file_id, {make_hole(kMaxFileSize, 1)})),
            ErrorCode::kFileTooLarge);
  EXPECT_EQ(second.get_error(make_truncate(file_id, 0)), ErrorCode::kCapabilityNotHeld);
  EXPECT_TRUE(records == shard.get_store().records);
  shard.evict(first);
  EXPECT_EQ(get_incomplete_ranges(), (Ranges{{0, 50}}));
}

TEST_F(ContentTest, SparseFileCostsOnlyItsExtents) {
  shard.defer_checks();
  const Request commit =
      make_commit(file_id, {make_inline_extent(0, "a"), make_inline_extent(kMaxFileSize - 1, "z")});
  shard.get_store().access_count = 0;
  EXPECT_EQ(first.get_report(commit).attributes().size(), kMaxFileSize);
  EXPECT_EQ(read_page((kMaxFileSize / kExtentPageSpan) - 1).value().page().extents_size(), 1);
  EXPECT_ERROR(read_page(kMaxFileSize / kExtentPageSpan), ErrorCode::kInvalidArgument);
  EXPECT_EQ(first.get_report(make_truncate(file_id, 1)).attributes().allocated_bytes(), 1);
  first.get_report(commit);
  first.get_report(make_remove(kRoot, "file"));
  first.submit(make_unpin(file_id));
  EXPECT_LT(shard.get_store().access_count, 100);
  EXPECT_EQ(shard.get_statistics().allocated_bytes(), 0);
}

TEST_F(ContentTest, FirstPageComesOnlyWithANewGrantAndWithinItsLimit) {
  const std::string data(kMaxSegmentInlineBytes, 'x');
  EXPECT_FALSE(
      first.get_report(make_commit(file_id, {make_inline_extent(0, data)})).has_first_page());
  first.submit(make_downgrade(file_id, 0));
  EXPECT_EQ(first.get_report(make_lookup(kRoot, "file")).first_page().extents_size(), 1);
  EXPECT_FALSE(first.get_report(make_acquire(file_id, kExclusiveBits)).has_first_page());
  first.get_report(make_commit(file_id, {make_inline_extent(kSegmentSize, data)}));
  first.submit(make_downgrade(file_id, 0));
  EXPECT_FALSE(first.get_report(make_lookup(kRoot, "file")).has_first_page());
  EXPECT_EQ(read_page(0).value().page().extents_size(), 2);
}

TEST_F(ContentTest, EvictionAfterCreateMakesTheWholeFileIncomplete) {
  const uint64_t acquire = second.submit(make_acquire(file_id, kSharedBits));
  shard.evict(first);
  const proto::InodeReport report = find_subject(second.find_reply(acquire).value());
  EXPECT_EQ(list_ranges(report.attributes().incomplete_ranges()), (Ranges{{0, kUnboundedEnd}}));
  EXPECT_EQ(shard.get_statistics().incomplete_file_count(), 1);
  EXPECT_EQ(shard.get_statistics().eviction_count(), 1);

  first.submit(make_commit(file_id, {make_inline_extent(0, "late flush")}));
  EXPECT_EQ(shard.get_inode(file_id)->size(), 0);
}

TEST_F(ContentTest, LosingTheWriteBitClearsTheIntent) {
  const InodeId released_id = first.get_inode_id(make_create(kRoot, "released"));
  first.submit(make_downgrade(released_id, kSharedBits));
  second.submit(make_acquire(file_id, kSharedBits));
  first.acknowledge_revokes();
  shard.evict(first);
  EXPECT_EQ(shard.get_statistics().incomplete_file_count(), 0);
}

TEST_F(ContentTest, OnlyTruncationAndRecoveryClearIncompleteRanges) {
  Request lossy_commit = make_commit(file_id, {make_extent(0, 1000, 1)}, {{900, kUnboundedEnd}});
  *lossy_commit.mutable_commit()->mutable_lost_ranges() = make_ranges({{10, 20}});
  first.get_report(lossy_commit);
  shard.evict(first);
  second.get_report(make_acquire(file_id, kExclusiveBits));
  second.get_report(make_commit(file_id, {make_inline_extent(0, std::string(30, 'x'))}));
  EXPECT_EQ(get_incomplete_ranges(), (Ranges{{10, 20}, {900, kUnboundedEnd}}));
  second.get_report(make_truncate(file_id, 950));
  EXPECT_EQ(get_incomplete_ranges(), (Ranges{{10, 20}, {900, 950}}));

  const uint64_t recover = third.submit(make_recover(file_id));
  EXPECT_TRUE(third.is_waiting(recover));
  second.acknowledge_revokes();
  EXPECT_EQ(third.get_status(recover), 0);
  EXPECT_EQ(get_incomplete_ranges(), Ranges());

  second.get_report(make_acquire(file_id, kExclusiveBits));
  third.get_report(make_recover(file_id));
  EXPECT_TRUE(second.take_revokes().empty());
}

// A replica that replays the log of an earlier release must reach the state that the others have.
TEST_F(ContentTest, EvictionInOldestFormatKeepsTheTimes) {
  const proto::Attributes before = shard.get_inode(file_id).value();
  proto::FileCommand::Step step;
  step.mutable_end_session()->set_session_id(first.get_id());
  shard.step_wall_clock(1h);
  shard.apply_step(step, kOldestFormatVersion);
  EXPECT_EQ(get_incomplete_ranges(), (Ranges{{0, kUnboundedEnd}}));
  EXPECT_EQ(shard.get_inode(file_id)->modification_time().seconds(),
            before.modification_time().seconds());
}

TEST_F(ContentTest, MergedIncompleteRangesStillCoverEveryLostByte) {
  constexpr uint64_t kLostRangeCount = 2 * kMaxIncompleteRanges;
  for (uint64_t index = 0; index < kLostRangeCount; ++index) {
    Request request = make_commit(file_id, {});
    *request.mutable_commit()->mutable_lost_ranges() = make_ranges({{index * 9, (index * 9) + 1}});
    first.get_report(request);
  }
  const RangeSet ranges(shard.get_inode(file_id)->incomplete_ranges());
  EXPECT_EQ(ranges.get_range_count(), kMaxIncompleteRanges);
  for (uint64_t index = 0; index < kLostRangeCount; ++index) {
    EXPECT_TRUE(ranges.contains(index * 9, (index * 9) + 1));
  }
}

TEST_F(ContentTest, ReleasedChunkAboveTheWatermarkIsGarbageAndUncommittable) {
  const auto get_id = [&](uint64_t sequence) { return make_chunk_id(first.get_id(), sequence); };
  first.get_report(make_commit(file_id, {make_extent(0, 10, 2)}));
  Request release = make_watermark(1);
  proto::ByteRange& range = *release.add_released_chunk_ranges();
  range.set_begin(2);
  range.set_end(4);
  EXPECT_TRUE(is_garbage_announced(release));
  for (uint64_t sequence = 1; sequence <= 4; ++sequence) {
    EXPECT_EQ(is_garbage(get_id(sequence)), sequence == 3) << sequence;
  }
  first.submit(make_commit(file_id, {make_extent(10, 10, 3)}));
  EXPECT_EQ(shard.get_inode(file_id)->size(), 10);
  EXPECT_TRUE(is_garbage_announced(make_truncate(file_id, 0)));
  EXPECT_TRUE(is_garbage(get_id(2)));
  first.get_report(make_commit(file_id, {make_extent(0, 10, 1), make_extent(10, 10, 4)}));
  EXPECT_EQ(shard.get_inode(file_id)->size(), 20);
}

TEST_F(ContentTest, ChunkIsGarbageOnlyWhenUnreferencedAndUncommittable) {
  const auto get_id = [&](uint64_t sequence) { return make_chunk_id(first.get_id(), sequence); };
  Request commit = make_commit(file_id, {make_extent(0, 10, 0), make_extent(10, 10, 1)});
  commit.set_chunk_watermark(2);
  EXPECT_FALSE(is_garbage_announced(commit));
  EXPECT_FALSE(is_garbage_announced(make_truncate(file_id, 15)));
  EXPECT_FALSE(is_garbage(get_id(1)));
  EXPECT_TRUE(is_garbage_announced(make_truncate(file_id, 10)));
  EXPECT_TRUE(is_garbage(get_id(1)));

  // Chunk 2 is committed and dropped above the watermark.
  first.get_report(make_commit(file_id, {make_extent(10, 10, 2)}));
  first.get_report(make_truncate(file_id, 10));
  EXPECT_FALSE(is_garbage(get_id(2)));
  EXPECT_TRUE(is_garbage_announced(make_watermark(3)));
  EXPECT_TRUE(is_garbage(get_id(2)));
  EXPECT_FALSE(is_garbage_announced(make_watermark(1)));
  EXPECT_TRUE(is_garbage(get_id(2)));

  second.get_report(make_lookup(kRoot, "file"));
  second.submit(make_downgrade(file_id, 0));
  second.submit(make_unpin(kRoot));
  first.get_report(make_remove(kRoot, "file"));
  EXPECT_FALSE(is_garbage(get_id(3)));
  shard.evict(first);
  EXPECT_TRUE(is_garbage(get_id(3)));
  EXPECT_FALSE(is_garbage(get_id(0)));
  second.submit(make_unpin(file_id));
  EXPECT_TRUE(is_garbage(get_id(0)));
  EXPECT_FALSE(is_garbage(make_chunk_id(third.get_id() + 1, 0)));
}

TEST_F(ContentTest, GarbageQueryRefusesForeignAndExcessChunks) {
  proto::FindGarbageChunksRequest request;
  request.add_chunk_ids()->set_shard_id(1);
  EXPECT_ERROR(find_garbage_candidates(shard.get_state(), request), ErrorCode::kInvalidArgument);
  request.Clear();
  while (request.chunk_ids_size() <= 4096) request.add_chunk_ids();
  EXPECT_ERROR(find_garbage_candidates(shard.get_state(), request), ErrorCode::kInvalidArgument);
}

TEST_F(ContentTest, LiveChunksOfACopysetArePaged) {
  std::vector<proto::Extent> extents(4100);
  for (uint64_t index = 0; index < extents.size(); ++index) {
    extents[index] = make_extent(index * kSegmentSize, 1, index);
  }
  extents[0].mutable_chunk()->set_copyset_id(2);
  first.get_report(make_commit(file_id, extents));

  proto::ListLiveChunksRequest request;
  request.set_copyset_id(1);
  const auto first_page = list_live_chunks(shard.get_state().get_namespace(), request);
  ASSERT_EQ(first_page.chunk_ids_size(), 4096);
  EXPECT_FALSE(first_page.is_last_page());
  EXPECT_EQ(first_page.chunk_ids(0).sequence(), 1);
  *request.mutable_after_id() = first_page.chunk_ids(4095);
  const auto last_page = list_live_chunks(shard.get_state().get_namespace(), request);
  ASSERT_EQ(last_page.chunk_ids_size(), 3);
  EXPECT_TRUE(last_page.is_last_page());
  EXPECT_EQ(last_page.chunk_ids(0).sequence(), 4097);
}

}  // namespace
}  // namespace capfs::files
