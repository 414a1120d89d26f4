// No command does work in proportion to the size of a file or the holders of a session.

#include <random>

#include "files/test_shard.h"
#include "metadata/files/namespace/file_content.h"
#include "protocol/limits.h"

namespace capfs::files {
namespace {

class PacedWorkTest : public testing::Test {
 protected:
  static constexpr uint64_t kWorkLimit = 24 * kRecordWork;  // 8 segments of one chunk.
  static constexpr uint64_t kSegmentCount = 200;
  using Indices = std::set<uint64_t>;

  void TearDown() override { EXPECT_LT(shard.get_max_access_count(), kSegmentCount); }

  void write_segment(InodeId inode_id, uint64_t index, uint32_t length = kSegmentSize) {
    const proto::ChunkId chunk_id = make_chunk_id(writer.get_id(), ++chunk_count);
    writer.get_report(
        make_commit(inode_id, {make_chunk_extent(index * kSegmentSize, length, chunk_id)}));
  }

  InodeId create_large_file(const std::string& name, uint32_t extent_length = kSegmentSize) {
    const InodeId inode_id = writer.get_inode_id(make_create(kRootInodeId, name));
    for (uint64_t index = 0; index < kSegmentCount; ++index) {
      write_segment(inode_id, index, extent_length);
    }
    return inode_id;
  }

  void punch_segments(InodeId inode_id, uint64_t begin_index, uint64_t end_index) {
    Request request = make_commit(inode_id, {});
    request.mutable_commit()->mutable_punched_range()->set_begin(begin_index * kSegmentSize);
    request.mutable_commit()->mutable_punched_range()->set_end(end_index * kSegmentSize);
    writer.get_report(request);
  }

  // Returns the segments that a reader sees.
  Indices list_segments(InodeId inode_id) {
    Indices indices;
    for (uint64_t index = 0; index * kExtentPageSpan < kSegmentCount * kSegmentSize; ++index) {
      const auto page = read_extent_page(store, *shard.get_inode(inode_id), index, SIZE_MAX);
      for (const auto& extent : page.value().extents())
        indices.insert(extent.offset() / kSegmentSize);
    }
    for (uint64_t index = 0; index < kSegmentCount; ++index) {
      EXPECT_EQ(store.get_segment(inode_id, index).extents().empty(), !indices.contains(index));
    }
    return indices;
  }

  void apply_erasure_step() {
    proto::FileCommand::Step step;
    step.mutable_erase_segments()->set_work_limit(kWorkLimit);
    shard.apply_step(step);
  }

  // Returns the number of chunks that remain live.
  uint64_t finish_erasure() {
    while (store.get_totals().detached_range_count() > 0) apply_erasure_step();
    return store.count_live_chunks(writer.get_id(), 0, UINT64_MAX);
  }

  bool has_ended(const TestSession& session) {
    return shard.get_state().get_tables().sessions.find(session.get_id()) == nullptr;
  }

  TestShard shard{{.max_command_work = kWorkLimit}};
  const NamespaceStore& store = shard.get_state().get_namespace();
  TestSession& writer = shard.open_session();
  uint64_t chunk_count = 0;
};

TEST_F(PacedWorkTest, RemovalAndReplacingRenameFreeAllChunksInSteps) {
  const InodeId replaced_id = create_large_file("replaced");
  const InodeId removed_id = create_large_file("removed");
  writer.execute(make_rename(kRootInodeId, "removed", kRootInodeId, "replaced"));
  writer.execute(make_remove(kRootInodeId, "replaced"));
  for (const InodeId inode_id : {removed_id, replaced_id}) {
    writer.submit(make_unpin(inode_id));
    EXPECT_FALSE(shard.get_inode(inode_id));
    apply_erasure_step();
  }
  EXPECT_EQ(shard.get_statistics().allocated_bytes(), 0);
  EXPECT_EQ(finish_erasure(), 0);
}

TEST_F(PacedWorkTest, ExtensionAfterTruncationShowsNoOldExtent) {
  const InodeId inode_id = create_large_file("file");
  writer.get_report(make_truncate(inode_id, kSegmentSize + 1));
  EXPECT_EQ(shard.get_inode(inode_id)->allocated_bytes(), kSegmentSize + 1);
  writer.get_report(make_truncate(inode_id, kSegmentCount * kSegmentSize));
  write_segment(inode_id, 100, /*length=*/10);
  EXPECT_EQ(store.get_segment(inode_id, 100).extents_size(), 1);
  EXPECT_EQ(list_segments(inode_id), (Indices{0, 1, 100}));

  EXPECT_EQ(finish_erasure(), 3);
  EXPECT_EQ(list_segments(inode_id), (Indices{0, 1, 100}));
  EXPECT_EQ(shard.get_inode(inode_id)->allocated_bytes(), kSegmentSize + 11);
}

TEST_F(PacedWorkTest, HoleInSparseFileEndsWithExactAllocation) {
  const InodeId inode_id = create_large_file("file", /*extent_length=*/10);
  punch_segments(inode_id, 1, kSegmentCount - 1);
  EXPECT_EQ(list_segments(inode_id), (Indices{0, kSegmentCount - 1}));
  EXPECT_EQ(finish_erasure(), 2);
  EXPECT_EQ(shard.get_inode(inode_id)->allocated_bytes(), 20);
}

TEST_F(PacedWorkTest, RandomChangesBetweenStepsMatchModel) {
  const InodeId inode_id = create_large_file("file");
  Indices expected = list_segments(inode_id);
  std::mt19937_64 random(inode_id);
  for (int round = 0; round < 40; ++round) {
    const uint64_t begin = random() % kSegmentCount;
    const uint64_t end = round % 4 == 3 ? kSegmentCount : begin + (random() % 80);
    if (end == kSegmentCount) {
      writer.get_report(make_truncate(inode_id, begin * kSegmentSize));
    } else {
      punch_segments(inode_id, begin, end);
    }
    expected.erase(expected.lower_bound(begin), expected.lower_bound(end));
    for (int count = 0; count < 10; ++count) {
      write_segment(inode_id, *expected.insert(random() % kSegmentCount).first);
    }
    if (round % 2 == 0) apply_erasure_step();
    ASSERT_EQ(list_segments(inode_id), expected);
  }
  EXPECT_EQ(finish_erasure(), expected.size());
  EXPECT_EQ(list_segments(inode_id), expected);
}

TEST_F(PacedWorkTest, SessionEndsInStepsAndAcceptsNoRequestMeanwhile) {
  create_large_file("orphan");
  writer.execute(make_remove(kRootInodeId, "orphan"));
  constexpr int kFileCount = 100;
  InodeId last_id = 0;
  for (int index = 0; index < kFileCount; ++index) {
    last_id = writer.get_inode_id(make_create(kRootInodeId, std::to_string(index)));
  }
  shard.evict(writer);
  ASSERT_FALSE(has_ended(writer));
  writer.submit(make_commit(last_id, {make_inline_extent(0, "late")}));
  TestSession& reader = shard.open_session();
  const uint64_t sequence = reader.submit(make_acquire(last_id, kSharedBits));
  EXPECT_TRUE(reader.is_waiting(sequence));

  while (!has_ended(writer)) shard.evict(writer);
  EXPECT_FALSE(reader.is_waiting(sequence));
  EXPECT_EQ(shard.get_inode(last_id)->size(), 0);
  EXPECT_EQ(shard.get_statistics().incomplete_file_count(), kFileCount);
  EXPECT_EQ(shard.get_statistics().eviction_count(), 1);
  EXPECT_EQ(finish_erasure(), 0);
}

TEST(OldCommandTest, EndsSessionInOneStep) {
  TestShard shard({.max_command_work = 1});
  TestSession& session = shard.open_session();
  for (const char* name : {"a", "b"}) session.execute(make_create(kRootInodeId, name));
  proto::FileCommand::Step step;
  step.mutable_end_session()->set_session_id(session.get_id());
  shard.apply_step(step, /*format_version=*/5);
  EXPECT_EQ(shard.get_statistics().session_count(), 0);
}

}  // namespace
}  // namespace capfs::files
