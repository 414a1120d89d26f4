#include "files/test_shard.h"
#include "protocol/limits.h"

namespace capfs::files {
namespace {

// `first` holds the exclusive bits and kName on `file_id`.
class CapabilityTest : public FileStateTest {
 protected:
  std::vector<TestSession*> open_sessions(size_t session_count) {
    shard.defer_checks();
    std::vector<TestSession*> sessions;
    while (sessions.size() < session_count) sessions.push_back(&shard.open_session());
    return sessions;
  }

  bool can_list_root(TestSession& session) {
    const proto::OperationReply reply = session.execute(make_lookup(kRoot, "absent"));
    EXPECT_EQ(reply.error_code(), static_cast<uint32_t>(ErrorCode::kNotFound));
    return has_bits(reply.inodes(0).bits(), kList);
  }

  const InodeId file_id = first.get_inode_id(make_create(kRoot, "file"));
};

TEST_F(CapabilityTest, StormOfReadersCostsOneRevokeAndLinearWork) {
  const std::vector<TestSession*> readers = open_sessions(500);
  for (TestSession* reader : readers) reader->submit(make_acquire(file_id, kSharedBits));
  const Events revokes = first.take_revokes();
  ASSERT_EQ(revokes.size(), 1);
  EXPECT_EQ(revokes[0].revoke().retained_bits(), kSharedBits | kName);
  for (uint64_t offset = 0; offset < 50; ++offset) {
    EXPECT_EQ(first.get_report(make_commit(file_id, {make_inline_extent(offset, "x")})).bits(),
              kSharedBits | kName);
  }
  for (TestSession* reader : readers) ASSERT_TRUE(reader->is_waiting(1));

  first.submit(make_acknowledgement(revokes[0]));
  for (TestSession* reader : readers) {
    const proto::InodeReport report = find_subject(reader->find_reply(1).value());
    ASSERT_EQ(report.bits(), kSharedBits);
    ASSERT_EQ(report.attributes().size(), 50);
  }
  EXPECT_EQ(shard.get_statistics().revoke_count(), 1);
  EXPECT_EQ(shard.get_statistics().write_revoke_count(), 1);
  EXPECT_EQ(shard.get_waiter_check_count(), 500);
  EXPECT_EQ(first.get_error(make_truncate(file_id, 0)), ErrorCode::kCapabilityNotHeld);
}

Request make_releasing_commit(InodeId inode_id) {
  Request request = make_commit(inode_id, {make_inline_extent(0, "x")});
  request.mutable_commit()->set_releases_write_bits(true);
  return request;
}

TEST_F(CapabilityTest, ReleasingCommitAcknowledgesTheReceivedRevokeOfAReader) {
  const uint64_t read = second.submit(make_acquire(file_id, kSharedBits));
  ASSERT_EQ(first.take_revokes().size(), 1);
  EXPECT_EQ(first.get_report(make_releasing_commit(file_id)).bits(), kSharedBits | kName);
  ASSERT_FALSE(second.is_waiting(read));
  EXPECT_EQ(find_subject(second.find_reply(read).value()).attributes().size(), 1);
}

TEST_F(CapabilityTest, ReleasingCommitDoesNotAcknowledgeARevokeThatItCrosses) {
  const uint64_t read = second.submit(make_acquire(file_id, kSharedBits));
  first.submit(make_releasing_commit(file_id));
  EXPECT_TRUE(second.is_waiting(read));
  EXPECT_EQ(first.acknowledge_revokes(), 1);
  EXPECT_FALSE(second.is_waiting(read));
}

TEST_F(CapabilityTest, ReleasingCommitDoesNotAcknowledgeARevokeOfTheSharedBits) {
  const uint64_t write = second.submit(make_acquire(file_id, kExclusiveBits));
  const Events revokes = first.take_revokes();
  first.submit(make_releasing_commit(file_id));
  EXPECT_TRUE(second.is_waiting(write));
  first.submit(make_acknowledgement(revokes.at(0)));
  EXPECT_FALSE(second.is_waiting(write));
}

TEST_F(CapabilityTest, RenameBehindARefusedCommitFails) {
  Request rename = make_rename(kRoot, "file", kRoot, "published");
  rename.mutable_rename()->set_committed_inode_id(file_id);
  Request invalid_commit = make_releasing_commit(file_id);
  invalid_commit.mutable_commit()->mutable_extents(0)->set_length(2);
  EXPECT_EQ(first.get_error(invalid_commit), ErrorCode::kInvalidArgument);
  EXPECT_EQ(first.get_error(rename), ErrorCode::kLostWrite);
  first.submit(make_releasing_commit(file_id));
  EXPECT_EQ(first.get_inode_id(rename), file_id);
}

TEST_F(CapabilityTest, WriterWaitsForEveryReaderWithLinearWork) {
  first.submit(make_unpin(file_id));
  const std::vector<TestSession*> holders = open_sessions(500);
  const std::vector<TestSession*> late_readers = open_sessions(500);
  for (TestSession* holder : holders) holder->get_report(make_acquire(file_id, kSharedBits));
  const uint64_t write = first.submit(make_acquire(file_id, kExclusiveBits));
  for (TestSession* reader : late_readers) reader->submit(make_acquire(file_id, kSharedBits));
  for (TestSession* holder : holders) {
    ASSERT_TRUE(first.is_waiting(write));
    ASSERT_EQ(holder->acknowledge_revokes(), 1);
  }
  const Events events = first.take_revokes();
  EXPECT_EQ(find_subject(first.find_reply(write).value()).bits(), kExclusiveBits);
  EXPECT_EQ(events.size(), 1);
  EXPECT_TRUE(late_readers.back()->is_waiting(1));
  EXPECT_EQ(shard.get_waiter_check_count(), 1000);
}

TEST_F(CapabilityTest, CreatesWaitForEveryListingWithLinearWork) {
  shard.step_wall_clock(2s);
  const std::vector<TestSession*> holders = open_sessions(300);
  for (TestSession* holder : holders) ASSERT_TRUE(can_list_root(*holder));
  for (int index = 0; index < 300; ++index)
    second.submit(make_create(kRoot, std::to_string(index)));
  EXPECT_FALSE(can_list_root(third));
  for (TestSession* holder : holders) {
    ASSERT_TRUE(second.is_waiting(1));
    ASSERT_EQ(holder->acknowledge_revokes(), 1);
  }
  EXPECT_EQ(second.get_status(300), 0);
  EXPECT_EQ(shard.get_bits(*holders[0], kRoot), kCache);
  EXPECT_LE(shard.get_waiter_check_count(), 600);
}

TEST_F(CapabilityTest, WaitersAreServedInArrivalOrder) {
  const uint64_t read = second.submit(make_acquire(file_id, kSharedBits));
  const uint64_t write = third.submit(make_acquire(file_id, kExclusiveBits));
  TestSession& late_reader = shard.open_session();
  const uint64_t late_read = late_reader.submit(make_acquire(file_id, kSharedBits));
  first.acknowledge_revokes();

  const Events events = second.receive_events();
  ASSERT_EQ(events.size(), 2);
  EXPECT_EQ(events[0].reply().request_sequence(), read);
  EXPECT_TRUE(events[1].has_revoke());
  // Only shared bits are outstanding, but they would pass the writer.
  EXPECT_EQ(late_reader.get_report(make_lookup(kRoot, "file")).bits(), kName);
  EXPECT_EQ(late_reader.get_report(make_get_attributes(file_id)).bits(), kName);

  first.acknowledge_revokes();
  second.acknowledge_revokes();
  EXPECT_EQ(third.get_status(write), 0);
  EXPECT_TRUE(late_reader.is_waiting(late_read));
  third.acknowledge_revokes();
  EXPECT_EQ(late_reader.get_status(late_read), 0);
}

TEST_F(CapabilityTest, SimultaneousUpgradesDoNotDeadlock) {
  first.submit(make_downgrade(file_id, kSharedBits));
  second.get_report(make_acquire(file_id, kSharedBits));
  const uint64_t first_write = first.submit(make_acquire(file_id, kExclusiveBits));
  const uint64_t second_write = second.submit(make_acquire(file_id, kExclusiveBits));
  second.acknowledge_revokes();
  EXPECT_EQ(first.get_status(first_write), 0);
  first.acknowledge_revokes();
  EXPECT_EQ(second.get_status(second_write), 0);
}

TEST_F(CapabilityTest, OppositeRenamesDoNotDeadlock) {
  const InodeId other_id = second.get_inode_id(make_create(kRoot, "other"));
  const uint64_t forward = first.submit(make_rename(kRoot, "file", kRoot, "other"));
  const uint64_t backward = second.submit(make_rename(kRoot, "other", kRoot, "file"));
  EXPECT_TRUE(first.take_revokes().empty());
  second.acknowledge_revokes();
  EXPECT_EQ(first.find_reply(forward)->replaced_inode_id(), other_id);
  first.acknowledge_revokes();
  EXPECT_EQ(find_subject(second.find_reply(backward).value()).attributes().inode_id(), file_id);
}

TEST_F(CapabilityTest, SlowRevokeDelaysNoOtherOperationInTheDirectory) {
  const uint64_t remove = second.submit(make_remove(kRoot, "file"));
  EXPECT_EQ(third.get_report(make_lookup(kRoot, "file")).bits(), 0);
  third.get_report(make_chmod(kRoot, 0755));
  third.get_report(make_create(kRoot, "new"));
  third.get_report(make_rename(kRoot, "new", kRoot, "newer"));
  third.get_report(make_remove(kRoot, "newer"));
  EXPECT_TRUE(second.is_waiting(remove));
  EXPECT_EQ(first.take_revokes().at(0).revoke().retained_bits(), 0);
}

TEST_F(CapabilityTest, WaitingRequestIsValidatedAgain) {
  const uint64_t remove = second.submit(make_remove(kRoot, "file"));
  const uint64_t rename = third.submit(make_rename(kRoot, "file", kRoot, "renamed"));
  first.acknowledge_revokes();
  EXPECT_EQ(second.get_status(remove), 0);
  EXPECT_EQ(third.get_status(rename), static_cast<int>(ErrorCode::kNotFound));

  const InodeId directory_id = first.get_inode_id(make_create(kRoot, "directory", kDirectoryMode));
  const uint64_t rmdir = second.submit(make_remove(kRoot, "directory", true));
  first.get_report(make_create(directory_id, "child"));
  first.acknowledge_revokes();
  EXPECT_EQ(second.get_status(rmdir), static_cast<int>(ErrorCode::kDirectoryNotEmpty));
}

TEST_F(CapabilityTest, RenameWaitsForADestinationThatAppearedMeanwhile) {
  const uint64_t rename = second.submit(make_rename(kRoot, "file", kRoot, "target"));
  const InodeId target_id = third.get_inode_id(make_create(kRoot, "target"));
  first.acknowledge_revokes();
  EXPECT_TRUE(second.is_waiting(rename));
  const uint64_t write = first.submit(make_acquire(file_id, kExclusiveBits));
  EXPECT_TRUE(first.is_waiting(write));
  third.acknowledge_revokes();
  EXPECT_EQ(second.find_reply(rename)->replaced_inode_id(), target_id);
  EXPECT_EQ(first.get_status(write), 0);
}

TEST_F(CapabilityTest, NameBitSurvivesWritesButNotLinkChanges) {
  EXPECT_EQ(second.get_report(make_lookup(kRoot, "file")).bits(), kName);
  first.get_report(make_chmod(file_id, 0600));
  first.get_report(make_create(kRoot, "sibling"));
  EXPECT_TRUE(second.take_revokes().empty());
  const uint64_t link = first.submit(make_link(kRoot, "link", file_id));
  EXPECT_TRUE(first.is_waiting(link));
  second.acknowledge_revokes();
  EXPECT_EQ(find_subject(first.find_reply(link).value()).bits(), kExclusiveBits | kName);
  EXPECT_EQ(shard.get_bits(second, file_id), 0);
}

TEST_F(CapabilityTest, ReleaseThatCrossesAGrantIsIgnored) {
  first.submit(make_downgrade(file_id, 0));
  first.submit(make_acquire(file_id, kExclusiveBits));
  first.submit(make_unpin(file_id));
  EXPECT_EQ(shard.get_bits(first, file_id), kExclusiveBits);
  first.receive_events();
  first.submit(make_unpin(file_id));
  EXPECT_EQ(shard.get_bits(first, file_id), std::nullopt);
}

TEST_F(CapabilityTest, ReleaseThatCrossesARevokeDoesNotCompleteIt) {
  const uint64_t write = second.submit(make_acquire(file_id, kExclusiveBits));
  first.submit(make_unpin(file_id));
  EXPECT_TRUE(second.is_waiting(write));
  EXPECT_EQ(first.get_error(make_truncate(file_id, 1)), ErrorCode::kCapabilityNotHeld);
  EXPECT_EQ(first.acknowledge_revokes(), 1);
  EXPECT_EQ(second.get_status(write), 0);
  EXPECT_EQ(shard.get_bits(first, file_id), std::nullopt);
}

TEST_F(CapabilityTest, ReportDuringARevokeRestoresAReleasedPin) {
  second.submit(make_acquire(file_id, kSharedBits));
  first.submit(make_unpin(file_id));
  EXPECT_EQ(first.get_report(make_lookup(kRoot, "file")).bits(), 0);
  first.acknowledge_revokes();
  EXPECT_EQ(shard.get_bits(first, file_id), 0);
}

TEST_F(CapabilityTest, OldAcknowledgementDoesNotCompleteANewRevoke) {
  second.submit(make_chmod(file_id, 0600));
  const Request old_acknowledgement = make_acknowledgement(first.take_revokes().at(0));
  first.submit(old_acknowledgement);
  first.get_report(make_acquire(file_id, kExclusiveBits));
  const uint64_t read = second.submit(make_acquire(file_id, kSharedBits));
  first.submit(old_acknowledgement);
  third.submit(make_acknowledgement(first.take_revokes().at(0)));
  EXPECT_TRUE(second.is_waiting(read));
}

TEST_F(CapabilityTest, HolderGainsNoBitDuringItsRevoke) {
  second.submit(make_acquire(file_id, kSharedBits));
  shard.evict(second);
  EXPECT_EQ(first.get_report(make_acquire(file_id, kSharedBits)).bits(), kSharedBits | kName);
  const uint64_t write = first.submit(make_acquire(file_id, kExclusiveBits));
  EXPECT_TRUE(first.is_waiting(write));
  first.acknowledge_revokes();
  EXPECT_EQ(find_subject(first.find_reply(write).value()).bits(), kExclusiveBits | kName);
}

TEST_F(CapabilityTest, EvictedWaiterUnblocksThoseBehindIt) {
  first.submit(make_downgrade(file_id, kSharedBits));
  second.submit(make_acquire(file_id, kExclusiveBits));
  const uint64_t read = third.submit(make_acquire(file_id, kSharedBits));
  EXPECT_TRUE(third.is_waiting(read));
  shard.evict(second);
  EXPECT_EQ(third.get_status(read), 0);
}

TEST_F(CapabilityTest, AttributeQueryServesOnlyRequestsThatPrecededIt) {
  const uint64_t early = second.submit(make_get_attributes(file_id));
  const uint64_t late = third.submit(make_get_attributes(file_id));
  const Events attribute_queries = first.take_attribute_queries();
  ASSERT_EQ(attribute_queries.size(), 1);
  first.submit(make_attribute_query_answer(attribute_queries[0], 100));
  first.submit(make_attribute_query_answer(attribute_queries[0], 100));
  const proto::InodeReport report = find_subject(second.find_reply(early).value());
  EXPECT_EQ(report.attributes().size(), 100);
  EXPECT_EQ(report.attributes().allocated_bytes(), 100);
  EXPECT_EQ(report.bits(), 0);
  EXPECT_TRUE(third.is_waiting(late));

  first.submit(make_attribute_query_answer(first.take_attribute_queries().at(0), 200));
  EXPECT_EQ(find_subject(third.find_reply(late).value()).attributes().size(), 200);
  EXPECT_EQ(shard.get_inode(file_id)->size(), 0);
  EXPECT_EQ(shard.get_statistics().revoke_count(), 0);
}

TEST_F(CapabilityTest, AttributeQueryWaiterDoesNotWaitForTheNextWriter) {
  const uint64_t write = second.submit(make_acquire(file_id, kExclusiveBits));
  const uint64_t stat = third.submit(make_get_attributes(file_id));
  first.get_report(make_truncate(file_id, 42));
  first.acknowledge_revokes();
  EXPECT_EQ(second.get_status(write), 0);
  EXPECT_EQ(find_subject(third.find_reply(stat).value()).attributes().size(), 42);
  EXPECT_TRUE(second.take_attribute_queries().empty());
}

TEST_F(CapabilityTest, ContendedDirectoryIsListedOnlyByItsSoleChanger) {
  EXPECT_FALSE(can_list_root(second));
  EXPECT_TRUE(can_list_root(first));
  second.submit(make_create(kRoot, "from second"));
  first.acknowledge_revokes();
  EXPECT_FALSE(can_list_root(second));
  shard.step_wall_clock(600ms);
  second.get_report(make_create(kRoot, "from second again"));
  shard.step_wall_clock(600ms);
  EXPECT_TRUE(can_list_root(second));
  EXPECT_FALSE(can_list_root(first));
  shard.step_wall_clock(400ms);
  EXPECT_TRUE(can_list_root(first));
}

TEST_F(CapabilityTest, WallClockStepDoesNotProlongContention) {
  shard.step_wall_clock(-1000h);
  EXPECT_FALSE(can_list_root(second));
  shard.step_wall_clock(kContendedDirectoryPeriod);
  EXPECT_TRUE(can_list_root(second));
}

}  // namespace
}  // namespace capfs::files
