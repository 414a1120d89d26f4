#include "files/test_shard.h"
#include "metadata/files/state_machine/invariants.h"
#include "protocol/limits.h"

namespace capfs::files {
namespace {

using StreamTest = FileStateTest;

TEST_F(StreamTest, RequestsAreExecutedOnceAndInOrder) {
  const Request create = first.number_request(make_create(kRoot, "file"));
  const Request remove = first.number_request(make_remove(kRoot, "file"));
  first.deliver(remove);
  EXPECT_TRUE(first.receive_events().empty());
  for (const Request* request : {&create, &create, &remove, &create, &remove}) {
    first.deliver(*request);
  }
  EXPECT_EQ(first.receive_events().size(), 2);
  EXPECT_EQ(first.get_status(remove.sequence()), 0);
  EXPECT_EQ(shard.get_inode(kRoot)->data_version(), 2);
}

TEST_F(StreamTest, EventsAreRetainedUntilAcknowledged) {
  const EventStream& events = shard.get_state().get_tables().sessions.find(first.get_id())->events;
  first.submit(make_get_attributes(kRoot));
  first.submit(make_get_attributes(kRoot));
  EXPECT_EQ(events.count_events(), 2);
  Request request = first.number_request({});
  request.set_acknowledged_event_sequence(UINT64_MAX);
  first.deliver(request);
  EXPECT_EQ(events.get_retained_bytes(), 0);
  EXPECT_EQ(events.get_last_sequence(), 2);
}

TEST_F(StreamTest, WaitingRequestsAreBounded) {
  shard.defer_checks();
  const InodeId busy_id = first.get_inode_id(make_create(kRoot, "busy"));
  const InodeId own_id = second.get_inode_id(make_create(kRoot, "own"));
  for (size_t index = 0; index < kMaxWaitingRequests; ++index) {
    second.submit(make_acquire(busy_id, kSharedBits));
  }
  EXPECT_EQ(second.get_error(make_lookup(kRoot, "own")), ErrorCode::kOverloaded);
  second.get_report(make_truncate(own_id, 1));
  first.acknowledge_revokes();
  second.get_report(make_lookup(kRoot, "own"));
}

TEST(StreamLimitTest, UnacknowledgedEventsBlockNeitherCommitsNorAcknowledgements) {
  TestShard shard({.max_retained_event_bytes = 4 * kKiB});
  TestSession& writer = shard.open_session();
  TestSession& reader = shard.open_session();
  const InodeId file_id = writer.get_inode_id(make_create(kRootInodeId, "file"));
  const uint64_t read = reader.submit(make_acquire(file_id, kSharedBits));
  const Request acknowledgement = make_acknowledgement(writer.take_revokes().at(0));
  uint64_t last_lookup = 0;
  for (int index = 0; index < 20; ++index)
    last_lookup = writer.submit(make_lookup(kRootInodeId, "file"));
  const uint64_t commit = writer.submit(make_truncate(file_id, 1));
  writer.submit(acknowledgement);
  EXPECT_EQ(reader.get_status(read), 0);
  EXPECT_EQ(writer.get_status(last_lookup), static_cast<int>(ErrorCode::kOverloaded));
  EXPECT_EQ(writer.get_status(commit), 0);
  writer.get_report(make_lookup(kRootInodeId, "file"));
}

TEST(StreamLimitTest, PinsAndSessionsAreBounded) {
  TestShard shard({.max_session_count = 1, .max_session_pin_count = 2});
  TestSession& session = shard.open_session();
  shard.open_session();
  EXPECT_EQ(shard.get_statistics().session_count(), 1);

  const InodeId file_id = session.get_inode_id(make_create(kRootInodeId, "pinned"));
  EXPECT_EQ(session.get_error(make_create(kRootInodeId, "extra")), ErrorCode::kOverloaded);
  session.get_report(make_remove(kRootInodeId, "pinned"));
  session.submit(make_unpin(file_id));
  session.get_report(make_create(kRootInodeId, "extra"));
}

TEST_F(StreamTest, MalformedCommandsAndStatesAreRefusedWithoutAnEffect) {
  const InodeId file_id = first.get_inode_id(make_create(kRoot, "file"));
  second.submit(make_acquire(file_id, kSharedBits));
  FileState& state = shard.get_state();
  const std::string original = state.save();
  proto::FileCommand newer_command;
  newer_command.set_format_version(kFormatVersion + 1);
  EXPECT_ERROR(state.apply(newer_command.SerializeAsString(), 0), ErrorCode::kNotSupported);
  EXPECT_ERROR(state.apply("\xff\xff", 0), ErrorCode::kCorrupt);
  EXPECT_ERROR(state.load(""), ErrorCode::kCorrupt);

  using Saved = proto::SavedFileState;
  const std::vector<std::function<void(Saved&)>> corruptions{
      [](Saved& saved) { saved.mutable_totals()->set_last_session_id(1); },
      [](Saved& saved) { saved.mutable_sessions()->DeleteSubrange(0, 1); },
      [](Saved& saved) { saved.mutable_sessions()->DeleteSubrange(1, 1); },
      [](Saved& saved) { saved.mutable_sessions(0)->mutable_events(0)->set_sequence(9); },
      [](Saved& saved) { saved.mutable_capabilities(0)->add_bits(0); },
      [](Saved& saved) { saved.mutable_capabilities(0)->set_bits(1, kSharedBits); },
      [](Saved& saved) { saved.mutable_capabilities(0)->clear_revokes(); },
      [](Saved& saved) { saved.clear_capabilities(); },
      [](Saved& saved) { saved.mutable_waiters(0)->mutable_claims(0)->set_access(9); },
      [&](Saved& saved) {
        proto::SavedCapabilities& conflicting = *saved.add_capabilities();
        conflicting = saved.capabilities(0);
        conflicting.set_session_id(third.get_id());
      },
  };
  for (const auto& corrupt : corruptions) {
    Saved saved;
    ASSERT_TRUE(saved.ParseFromString(original));
    corrupt(saved);
    EXPECT_ERROR(state.load(saved.SerializeAsString()), ErrorCode::kCorrupt);
  }
  EXPECT_TRUE(state.save() == original);
}

TEST_F(StreamTest, CapturedStateIgnoresLaterCommands) {
  const InodeId file_id = first.get_inode_id(make_create(kRoot, "file"));
  second.submit(make_acquire(file_id, kSharedBits));
  const std::string expected = shard.get_state().save();
  auto write_state = shard.get_state().capture();
  first.acknowledge_revokes();
  second.get_report(make_create(kRoot, "other"));
  shard.evict(first);
  EXPECT_TRUE(write_state() == expected);
  EXPECT_FALSE(shard.get_state().save() == expected);
}

TEST_F(StreamTest, InvariantCheckDetectsEachMissingRecord) {
  const InodeId file_id = first.get_inode_id(make_create(kRoot, "file"));
  first.get_report(
      make_commit(file_id, {make_chunk_extent(0, 9, make_chunk_id(first.get_id(), 1))}));
  first.get_report(make_create(kRoot, "orphan"));
  first.get_report(make_remove(kRoot, "orphan"));
  const auto records = shard.get_store().records;
  ASSERT_EQ(records.size(), 8);
  for (const auto& [key, value] : records) {
    shard.get_store().erase(key);
    EXPECT_ERROR(check_invariants(shard.get_state()), ErrorCode::kCorrupt);
    shard.get_store().put(key, value);
  }
}

}  // namespace
}  // namespace capfs::files
