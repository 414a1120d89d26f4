#include "files/test_shard.h"
#include "protocol/entry_name.h"
#include "protocol/limits.h"

namespace capfs::files {
namespace {

class BatchedCreateTest : public FileStateTest {
 protected:
  proto::OperationReply start_batch(const std::string& name) {
    Request request = make_create(directory_id, name);
    request.mutable_create()->set_starts_batch(true);
    return first.execute(request);
  }
  Request make_batched_create(const std::string& name, InodeId inode_id,
                              uint32_t mode = kFileMode) const {
    Request request = make_create(directory_id, name, mode);
    request.mutable_create()->set_batched_inode_id(inode_id);
    return request;
  }

  InodeId directory_id = first.get_inode_id(make_create(kRoot, "directory", kDirectoryMode));
};

TEST_F(BatchedCreateTest, NeedsTheBitAndTheNextReservedId) {
  EXPECT_EQ(first.get_error(make_batched_create("a", 100)), ErrorCode::kCapabilityNotHeld);
  const proto::InodeIdRange ids = start_batch("start").reserved_inode_ids();
  EXPECT_EQ(ids.end() - ids.begin(), kReservedInodeIdCount);
  EXPECT_EQ(second.get_error(make_batched_create("a", ids.begin())), ErrorCode::kCapabilityNotHeld);
  for (const Request& request :
       {make_batched_create("a", directory_id), make_batched_create("a", ids.begin() + 1),
        make_batched_create("a", ids.begin(), kDirectoryMode)}) {
    EXPECT_EQ(first.get_error(request), ErrorCode::kInvalidArgument);
  }
  EXPECT_EQ(first.get_error(make_batched_create("start", ids.begin())), ErrorCode::kAlreadyExists);
  EXPECT_EQ(first.get_inode_id(make_batched_create("a", ids.begin())), ids.begin());
  EXPECT_EQ(first.get_error(make_batched_create("b", ids.begin())), ErrorCode::kInvalidArgument);
  EXPECT_GE(second.get_inode_id(make_create(kRoot, "other")), ids.end());
}

TEST_F(BatchedCreateTest, IsAcceptedAtThePinLimit) {
  TestShard limited_shard({.max_session_pin_count = 3});
  TestSession& session = limited_shard.open_session();
  directory_id = session.get_inode_id(make_create(kRoot, "directory", kDirectoryMode));
  Request start = make_create(directory_id, "start");
  start.mutable_create()->set_starts_batch(true);
  const InodeId inode_id = session.execute(start).reserved_inode_ids().begin();
  EXPECT_EQ(session.get_error(make_create(directory_id, "unbatched")), ErrorCode::kOverloaded);
  EXPECT_EQ(session.get_inode_id(make_batched_create("batched", inode_id)), inode_id);
}

TEST_F(BatchedCreateTest, PinOfAnotherSessionPreventsTheBatch) {
  second.execute(make_lookup(kRoot, "directory"));
  second.submit(make_downgrade(directory_id, 0));
  EXPECT_FALSE(start_batch("start").has_reserved_inode_ids());
}

TEST_F(BatchedCreateTest, EveryUseOfTheDirectoryWaitsForOneRevoke) {
  const InodeId inode_id = start_batch("start").reserved_inode_ids().begin();
  // The lookup of the directory itself holds a kernel lock, and does not wait.
  EXPECT_EQ(second.get_report(make_lookup(kRoot, "directory")).bits(), kName);
  const uint64_t lookup = second.submit(make_lookup(directory_id, "a"));
  const uint64_t stat = second.submit(make_get_attributes(directory_id));
  const uint64_t create = third.submit(make_create(directory_id, "a"));
  EXPECT_TRUE(second.is_waiting(lookup) && second.is_waiting(stat) && third.is_waiting(create));
  first.get_inode_id(make_batched_create("a", inode_id));
  EXPECT_EQ(first.acknowledge_revokes(), 1);
  EXPECT_EQ(second.find_reply(lookup).value().inode_id(), inode_id);
  EXPECT_EQ(second.get_status(stat), 0);
  EXPECT_EQ(third.get_status(create), static_cast<int>(ErrorCode::kAlreadyExists));
}

TEST_F(BatchedCreateTest, EvictionFailsWaitingLookupAndGrantsNoListing) {
  start_batch("start");
  const uint64_t lookup = second.submit(make_lookup(directory_id, "a"));
  shard.evict(first);
  EXPECT_EQ(second.get_status(lookup), static_cast<int>(ErrorCode::kLostWrite));
  shard.step_wall_clock(2 * kContendedDirectoryPeriod);
  EXPECT_EQ(second.get_report(make_get_attributes(directory_id)).bits(), kCache);
  second.execute(make_remove(directory_id, std::string(kLostCreatesName)));
  EXPECT_EQ(second.get_error(make_lookup(directory_id, "a")), ErrorCode::kNotFound);
}

}  // namespace
}  // namespace capfs::files
