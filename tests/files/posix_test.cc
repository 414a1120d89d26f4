// Hole punching and extended attributes.

#include "files/test_shard.h"
#include "protocol/limits.h"

namespace capfs::files {
namespace {

class PosixStateTest : public FileStateTest {
 protected:
  Request make_punch(uint64_t begin, uint64_t end, uint64_t minimum_size = 0) const {
    Request request = make_commit(file_id, {});
    request.mutable_commit()->set_minimum_size(minimum_size);
    request.mutable_commit()->mutable_punched_range()->set_begin(begin);
    request.mutable_commit()->mutable_punched_range()->set_end(end);
    return request;
  }
  Request make_set_attribute(const std::string& name, size_t value_size) const {
    Request request;
    request.mutable_set_attributes()->set_inode_id(file_id);
    auto& change = *request.mutable_set_attributes()->mutable_extended_attribute();
    change.set_name(name);
    change.set_value(std::string(value_size, 'v'));
    return request;
  }

  const InodeId file_id = first.get_inode_id(make_create(kRoot, "file"));
};

TEST_F(PosixStateTest, PunchedRangeFreesChunksAndKeepsTheSize) {
  for (uint64_t index = 0; index < 3; ++index) {
    first.get_report(
        make_commit(file_id, {make_chunk_extent(index * kSegmentSize, kSegmentSize,
                                                make_chunk_id(first.get_id(), index))}));
  }
  const proto::Attributes inode =
      first.get_report(make_punch(10, (3 * kSegmentSize) - 10)).attributes();
  EXPECT_EQ(inode.allocated_bytes(), 20);
  EXPECT_EQ(inode.size(), 3 * kSegmentSize);
  EXPECT_FALSE(shard.get_state().get_namespace().is_chunk_live(make_chunk_id(first.get_id(), 1)));

  EXPECT_EQ(first.get_report(make_punch(0, kMaxFileSize, 1)).attributes().size(), inode.size());
  EXPECT_EQ(shard.get_inode(file_id)->allocated_bytes(), 0);
  EXPECT_EQ(first.get_report(make_punch(0, 0, kGiB)).attributes().size(), kGiB);
  EXPECT_EQ(first.get_error(make_punch(0, 0, kMaxFileSize + 1)), ErrorCode::kFileTooLarge);
}

TEST_F(PosixStateTest, ExtendedAttributeChangeRevokesCachesAndIsBounded) {
  const uint64_t request = second.submit(make_set_attribute("user.a", 4000));
  EXPECT_TRUE(second.is_waiting(request));
  EXPECT_EQ(first.acknowledge_revokes(), 1);
  EXPECT_EQ(second.get_status(request), 0);
  EXPECT_EQ(second.get_error(make_set_attribute("user.b", 85)), ErrorCode::kNoSpace);
  EXPECT_EQ(second.get_error(make_set_attribute("other.b", 1)), ErrorCode::kNotSupported);
  EXPECT_EQ(second.get_error(make_set_attribute("user.", 1)), ErrorCode::kInvalidArgument);
  EXPECT_EQ(
      second.get_report(make_set_attribute("user.b", 84)).attributes().extended_attributes_size(),
      2);
}

}  // namespace
}  // namespace capfs::files
