#include "files/test_shard.h"
#include "protocol/limits.h"

namespace capfs::files {
namespace {

class CopyTest : public testing::Test {
 protected:
  static constexpr uint64_t kWorkLimit = 24 * kRecordWork;
  static constexpr uint64_t kSegmentCount = 100;
  static constexpr uint64_t kFileSize = kSegmentCount * kSegmentSize;

  InodeId create_file(const std::string& name, uint64_t segment_count = 0) {
    const InodeId inode_id = session.get_inode_id(make_create(kRootInodeId, name));
    for (uint64_t index = 0; index < segment_count; ++index) {
      const proto::ChunkId chunk_id = make_chunk_id(session.get_id(), ++chunk_count);
      session.get_report(
          make_commit(inode_id, {make_chunk_extent(index * kSegmentSize, kSegmentSize, chunk_id)}));
    }
    return inode_id;
  }

  Request make_copy(InodeId source_id, InodeId inode_id, uint64_t begin, uint64_t end) {
    Request request;
    proto::CopyOperation& copy = *request.mutable_copy();
    copy.set_inode_id(inode_id);
    copy.mutable_range()->set_begin(begin);
    copy.mutable_range()->set_end(end);
    copy.mutable_source()->set_inode_id(source_id);
    copy.mutable_source()->set_data_version(shard.get_inode(source_id)->data_version());
    copy.mutable_source()->set_offset(begin);
    return request;
  }

  void copy_file(InodeId source_id, InodeId inode_id) {
    for (uint64_t size = 0; size < kFileSize && !HasFailure();) {
      size =
          session.get_report(make_copy(source_id, inode_id, size, kFileSize)).attributes().size();
    }
  }

  uint64_t count_live_chunks() {
    proto::FileCommand::Step step;
    step.mutable_erase_segments()->set_work_limit(kWorkLimit);
    while (store.get_totals().detached_range_count() > 0) shard.apply_step(step);
    return store.count_live_chunks(session.get_id(), 0, UINT64_MAX);
  }

  TestShard shard{{.max_command_work = kWorkLimit}};
  const NamespaceStore& store = shard.get_state().get_namespace();
  TestSession& session = shard.open_session();
  uint64_t chunk_count = 0;
};

TEST_F(CopyTest, ChunksLiveUntilTheirLastReferenceEnds) {
  const InodeId source_id = create_file("source", kSegmentCount);
  const InodeId first_id = create_file("first");
  const InodeId second_id = create_file("second");
  copy_file(source_id, first_id);
  copy_file(first_id, second_id);
  EXPECT_EQ(store.get_reference_count(make_chunk_id(session.get_id(), kSegmentCount)), 3);
  EXPECT_EQ(shard.get_inode(second_id)->allocated_bytes(), kFileSize);

  const uint64_t generation = shard.get_state().get_tables().totals.garbage_generation();
  session.get_report(make_truncate(source_id, 0));
  session.get_report(make_truncate(first_id, 7 * kSegmentSize));
  EXPECT_EQ(count_live_chunks(), kSegmentCount);
  EXPECT_EQ(shard.get_state().get_tables().totals.garbage_generation(), generation);
  session.get_report(make_truncate(second_id, 0));
  EXPECT_EQ(count_live_chunks(), 7);
}

TEST_F(CopyTest, EachStepIsBoundedAlsoOverDetachedSegments) {
  const InodeId source_id = create_file("source", kSegmentCount);
  const InodeId inode_id = create_file("destination", kSegmentCount);
  session.get_report(make_truncate(inode_id, 0));
  copy_file(source_id, inode_id);
  EXPECT_LT(shard.get_max_access_count(), 3 * kSegmentCount);
  EXPECT_EQ(count_live_chunks(), kSegmentCount);
  EXPECT_EQ(shard.get_inode(inode_id)->allocated_bytes(), kFileSize);
}

TEST_F(CopyTest, DetachedSegmentsOfTheSourceAreHoles) {
  const InodeId source_id = create_file("source", kSegmentCount);
  session.get_report(make_truncate(source_id, 0));
  session.get_report(make_truncate(source_id, kFileSize));
  const InodeId inode_id = create_file("destination");
  copy_file(source_id, inode_id);
  EXPECT_EQ(shard.get_inode(inode_id)->allocated_bytes(), 0);
  EXPECT_EQ(count_live_chunks(), 0);
}

TEST_F(CopyTest, RefusedCopyChangesNothing) {
  const InodeId source_id = create_file("source", 2);
  const InodeId inode_id = create_file("destination", 1);
  const Request valid = make_copy(source_id, inode_id, kSegmentSize, 2 * kSegmentSize);
  const auto get_error = [&](const std::function<void(proto::CopyOperation&)>& change) {
    Request request = valid;
    change(*request.mutable_copy());
    return session.get_error(request);
  };
  constexpr ErrorCode kInvalid = ErrorCode::kInvalidArgument;
  EXPECT_EQ(shard.open_session().get_error(valid), ErrorCode::kCapabilityNotHeld);
  EXPECT_EQ(get_error([](auto& copy) { copy.mutable_source()->set_data_version(1); }),
            ErrorCode::kBusy);
  EXPECT_EQ(get_error([](auto& copy) { copy.mutable_source()->set_inode_id(kRootInodeId); }),
            ErrorCode::kIsDirectory);
  EXPECT_EQ(get_error([](auto& copy) { copy.mutable_source()->set_offset(1); }), kInvalid);
  EXPECT_EQ(get_error([](auto& copy) { copy.mutable_source()->set_offset(-kSegmentSize); }),
            kInvalid);
  EXPECT_EQ(get_error([](auto& copy) { copy.mutable_range()->set_begin(0); }), kInvalid);
  EXPECT_EQ(get_error([](auto& copy) { copy.mutable_range()->set_end(kFileSize); }), kInvalid);
  EXPECT_EQ(get_error([](auto& copy) { copy.mutable_range()->set_end(0); }), kInvalid);
  // A client cannot name a live chunk itself.
  EXPECT_EQ(get_error([&](auto& copy) {
              copy.clear_source();
              *copy.add_extents() =
                  make_chunk_extent(kSegmentSize, kSegmentSize, make_chunk_id(session.get_id(), 1));
            }),
            kInvalid);

  Request loss = make_commit(source_id, {});
  *loss.mutable_commit()->mutable_lost_ranges() = make_ranges({{0, 1}});
  session.get_report(loss);
  EXPECT_EQ(session.get_error(valid), ErrorCode::kBusy);
  EXPECT_EQ(shard.get_inode(inode_id)->size(), kSegmentSize);
}

TEST_F(CopyTest, OnlyTheCreatorCopiesAnUnsealedFile) {
  Request policy;
  policy.mutable_set_attributes()->set_inode_id(kRootInodeId);
  policy.mutable_set_attributes()->set_is_write_once(true);
  session.get_report(policy);
  const InodeId source_id = create_file("source", 1);
  session.get_report(make_copy(source_id, create_file("own"), 0, kSegmentSize));

  TestSession& other = shard.open_session();
  const uint64_t sequence = other.submit(make_create(kRootInodeId, "other"));
  session.acknowledge_revokes();
  const InodeId inode_id = other.find_reply(sequence).value().inode_id();
  EXPECT_EQ(other.get_error(make_copy(source_id, inode_id, 0, kSegmentSize)),
            ErrorCode::kNotPermitted);
}

}  // namespace
}  // namespace capfs::files
