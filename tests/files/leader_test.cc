#include "files/simulated_shard.h"
#include "files/test_shard.h"
#include "metadata/files/state_machine/invariants.h"
#include "protocol/limits.h"

namespace capfs::files {
namespace {

constexpr Duration kLease = 10s;

// `writer` holds the exclusive bits on `file_id`.
class LeaderTest : public testing::Test {
 protected:
  explicit LeaderTest(uint64_t seed = 1, const FileLimits& limits = {})
      : world(seed),
        leader(std::make_unique<SimulatedReplica>(world, "replica-0", limits)),
        follower(std::make_unique<SimulatedReplica>(world, "replica-1", limits)) {}

  void SetUp() override {
    leader->start_leading();
    ASSERT_OK(writer.open_session());
    ASSERT_OK(reader.open_session());
    file_id = writer.execute(make_create(kRootInodeId, "file")).inode_id();
  }

  void TearDown() override {
    EXPECT_OK(check_invariants(leader->get_state()));
    world.crash_all_processes();
  }

  void fail_over() {
    leader->stop_leading();
    follower->copy_state(*leader);
    std::swap(leader, follower);
    leader->start_leading();
    writer.leader_address = reader.leader_address = leader->address;
  }

  SimulatedClient& add_client(const std::string& host_name, Role role = Role::kWorker) {
    return other_clients.emplace_back(world, host_name, leader->address, role);
  }

  proto::GetShardStatisticsResponse get_statistics() const {
    return files::get_statistics(leader->get_state());
  }

  void expect_eviction_after(Duration delay, uint64_t blocked_reader_sequence) {
    world.advance_time(delay - 10ms);
    EXPECT_EQ(reader.find_reply(blocked_reader_sequence), nullptr);
    world.advance_time(300ms);
    EXPECT_NE(reader.find_reply(blocked_reader_sequence), nullptr);
    EXPECT_EQ(get_statistics().eviction_count(), 1);
  }

  size_t count_logged_requests() const {
    size_t request_count = 0;
    for (const proto::FileCommand& command : leader->committed_commands) {
      request_count +=
          std::ranges::count_if(command.steps(), &proto::FileCommand::Step::has_request);
    }
    return request_count;
  }

  static Result<proto::CloseSessionResponse> close_session(SimulatedClient& client) {
    proto::CloseSessionRequest request;
    *request.mutable_session() = client.handle;
    return client.call<proto::CloseSessionResponse>(request);
  }

  sim::World world;
  std::unique_ptr<SimulatedReplica> leader;
  std::unique_ptr<SimulatedReplica> follower;
  SimulatedClient writer{world, "writer", leader->address};
  SimulatedClient reader{world, "reader", leader->address};
  std::deque<SimulatedClient> other_clients;
  InodeId file_id = 0;
};

TEST_F(LeaderTest, RepeatedOpenReturnsTheSameSession) {
  proto::OpenSessionRequest request;
  request.set_key(writer.handle.key());
  const auto response = writer.call<proto::OpenSessionResponse>(request);
  ASSERT_OK(response);
  EXPECT_EQ(response->session_id(), writer.handle.session_id());
  EXPECT_EQ(response->incarnation(), leader->get_incarnation());
  EXPECT_NE(reader.call<proto::OpenSessionResponse>(request)->session_id(), response->session_id());
  request.set_client_name(std::string(256, 'n'));
  EXPECT_ERROR(writer.call<proto::OpenSessionResponse>(request), ErrorCode::kInvalidArgument);
}

TEST_F(LeaderTest, OneConnectionOpensAndRenewsAtMostTwoSessions) {
  proto::OpenSessionRequest request;
  request.set_client_name("reader");
  std::vector<sim::PendingTask<Result<Reply<proto::OpenSessionResponse>>>> calls;
  for (uint64_t key = 1; key <= 100; ++key) {
    request.set_key(key);
    calls.push_back(reader.start_call<proto::OpenSessionResponse>(request));
  }
  world.advance_time(1s);
  EXPECT_ERROR(calls.back().get_result(), ErrorCode::kOverloaded);
  EXPECT_EQ(get_statistics().session_count(), 3);

  // The same certificate, on another connection.
  SimulatedClient& other_client = add_client("reader");
  ASSERT_OK(other_client.open_session());
  const proto::RenewSessionRequest renewal = other_client.make_renewal();
  EXPECT_ERROR(reader.call<proto::RenewSessionResponse>(renewal), ErrorCode::kOverloaded);
  ASSERT_OK(close_session(reader));
  EXPECT_OK(reader.call<proto::RenewSessionResponse>(renewal));
}

TEST_F(LeaderTest, SessionNeedsItsKeyAndItsCertificateName) {
  SimulatedClient& other_name = add_client("other");
  other_name.handle = writer.handle;
  SimulatedClient& other_key = add_client("writer");
  other_key.handle.set_session_id(writer.handle.session_id());
  for (SimulatedClient* client : {&other_name, &other_key}) {
    client->submit({});
    client->submit(make_truncate(file_id, 1));
    EXPECT_ERROR(client->renew(), ErrorCode::kSessionFenced);
    EXPECT_ERROR(close_session(*client), ErrorCode::kSessionFenced);
    proto::ReadExtentsRequest query;
    *query.mutable_session() = client->handle;
    query.set_inode_id(file_id);
    EXPECT_ERROR(client->call<proto::ReadExtentsResponse>(query), ErrorCode::kSessionFenced);
    EXPECT_TRUE(client->events.empty());
  }
  EXPECT_EQ(count_logged_requests(), 1);
}

TEST_F(LeaderTest, CallsRequireTheirRoles) {
  SimulatedClient& server = add_client("data-0", Role::kServer);
  EXPECT_ERROR(server.open_session(), ErrorCode::kPermissionDenied);
  const proto::FindGarbageChunksRequest garbage;
  const proto::ListLiveChunksRequest live;
  EXPECT_EQ(server.call<proto::FindGarbageChunksResponse>(garbage).value().incarnation(), 0xcafe);
  EXPECT_TRUE(server.call<proto::ListLiveChunksResponse>(live).value().is_last_page());
  EXPECT_ERROR(writer.call<proto::FindGarbageChunksResponse>(garbage),
               ErrorCode::kPermissionDenied);
  EXPECT_ERROR(writer.call<proto::ListLiveChunksResponse>(live), ErrorCode::kPermissionDenied);
  const proto::GetShardStatisticsRequest statistics;
  EXPECT_EQ(writer.call<proto::GetShardStatisticsResponse>(statistics).value().inode_count(), 2);
  EXPECT_EQ(leader->get_metrics().get_value("capfs_shard_sessions"), 2);
}

TEST_F(LeaderTest, FollowerRedirectsItsCallers) {
  writer.leader_address = follower->address;
  EXPECT_ERROR(writer.renew(), ErrorCode::kNotLeader);
  EXPECT_ERROR(writer.open_session(), ErrorCode::kNotLeader);
  EXPECT_ERROR(close_session(writer), ErrorCode::kNotLeader);
  writer.submit(make_truncate(file_id, 1));
  EXPECT_TRUE(world.run_until([&] { return writer.hint_count == 1; }));
}

TEST_F(LeaderTest, UnconfirmedLeaderNeitherRenewsNorFencesNorLists) {
  SimulatedClient& unknown = add_client("unknown");
  unknown.handle.set_session_id(99);
  proto::ReadDirectoryRequest listing;
  *listing.mutable_session() = writer.handle;
  listing.set_inode_id(kRootInodeId);
  EXPECT_EQ(writer.call<proto::ReadDirectoryResponse>(listing).value().entries_size(), 1);

  leader->holds_confirmations = true;
  const auto renewal = writer.start_call<proto::RenewSessionResponse>(writer.make_renewal());
  const auto fencing = unknown.start_call<proto::RenewSessionResponse>(unknown.make_renewal());
  const auto page = writer.start_call<proto::ReadDirectoryResponse>(listing);
  world.advance_time(1s);
  leader->stop_leading();
  world.advance_time(1s);
  EXPECT_ERROR(renewal.get_result(), ErrorCode::kNotLeader);
  EXPECT_ERROR(fencing.get_result(), ErrorCode::kNotLeader);
  EXPECT_ERROR(page.get_result(), ErrorCode::kNotLeader);
}

TEST_F(LeaderTest, EarlierConfirmationServesOnlyBrieflyAndShortensTheLease) {
  writer.is_renewing = reader.is_renewing = false;
  ASSERT_OK(writer.renew());
  leader->holds_confirmations = true;
  world.advance_time(100ms);
  proto::RenewSessionRequest request = writer.make_renewal();
  request.set_accepts_earlier_confirmation(true);
  const auto response = writer.call<proto::RenewSessionResponse>(request);
  ASSERT_OK(response);
  EXPECT_GE(Duration(response->confirmation_age_ns()), 100ms);
  world.advance_time(150ms);
  EXPECT_ERROR(writer.call<proto::RenewSessionResponse>(request), ErrorCode::kTimeout);
}

TEST_F(LeaderTest, OpenFailsWhenTheTermEnds) {
  leader->holds_commits = true;
  const auto open = reader.start_call<proto::OpenSessionResponse>(proto::OpenSessionRequest());
  world.advance_time(1s);
  leader->stop_leading();
  leader->start_leading();
  ASSERT_TRUE(world.run_until_complete(open));
  EXPECT_ERROR(open.get_result(), ErrorCode::kNotLeader);
}

TEST_F(LeaderTest, DuplicatesAndGapsNeverReachTheLog) {
  writer.is_renewing = false;
  world.get_network().block_link("writer", "replica-0");
  for (uint64_t size = 2; size <= 4; ++size) writer.submit(make_truncate(file_id, size));
  world.advance_time(10ms);
  world.get_network().heal_partitions();
  const size_t command_count = leader->committed_commands.size();
  writer.send_requests({1, 3, 2, 2, 4, 3, 2});
  writer.wait_for_reply(3);
  EXPECT_EQ(writer.hint_count, 1);
  EXPECT_EQ(writer.accepted_sequence, 3);
  EXPECT_EQ(writer.renew().value().received_request_sequence(), 3);
  EXPECT_EQ(count_logged_requests(), 3);
  EXPECT_EQ(leader->committed_commands.size(), command_count + 1);
}

TEST_F(LeaderTest, OversizedRequestFailsAndKeepsTheStreamInSequence) {
  const Request request = make_create(kRootInodeId, std::string(4 * kMaxRequestBytes, 'n'));
  EXPECT_EQ(writer.execute(request).error_code(), static_cast<int>(ErrorCode::kInvalidArgument));
  EXPECT_EQ(writer.execute(make_truncate(file_id, 1)).error_code(), 0);
}

TEST_F(LeaderTest, FullLogDelaysRequestsAndSplitsThemIntoCommands) {
  leader->is_log_full = true;
  const auto extent = make_inline_extent(0, std::string(kMaxSegmentInlineBytes, 'x'));
  uint64_t last_sequence = 0;
  // More than the leader queues for one session.
  for (int index = 0; index < 20; ++index) {
    last_sequence = writer.submit(make_commit(file_id, std::vector(31, extent)));
  }
  world.advance_time(100ms);
  EXPECT_LT(writer.renew().value().received_request_sequence(), last_sequence);
  leader->is_log_full = false;
  EXPECT_EQ(find_subject(writer.wait_for_reply(last_sequence)).attributes().data_version(), 20);
}

TEST_F(LeaderTest, DeadWriterIsEvictedOneLeaseAfterItsLastRenewal) {
  writer.is_renewing = false;
  const Duration renewal_time = world.get_time();
  ASSERT_OK(writer.renew());
  const proto::InodeReport report =
      find_subject(reader.execute(make_acquire(file_id, kSharedBits)));
  EXPECT_GE(world.get_time() - renewal_time, kLease);
  EXPECT_LE(world.get_time() - renewal_time, kLease + 500ms);
  EXPECT_EQ(report.attributes().incomplete_ranges_size(), 1);
  EXPECT_ERROR(writer.renew(), ErrorCode::kSessionFenced);
  EXPECT_EQ(writer.hint_count, 1);
  EXPECT_EQ(leader->get_metrics().get_value("capfs_shard_evictions_total"), 1);
}

TEST_F(LeaderTest, ExpiredLeaseIsNotRenewedAndOnlyTheLogEvicts) {
  writer.is_renewing = false;
  leader->holds_commits = true;
  world.advance_time(kLease + 1s);
  EXPECT_ERROR(writer.renew(), ErrorCode::kBusy);
  const uint64_t commit = writer.submit(make_truncate(file_id, 7));
  world.advance_time(1s);
  EXPECT_EQ(leader->uncommitted_commands.size(), 1);

  // The eviction was never committed, so the session survives.
  fail_over();
  writer.is_renewing = true;
  EXPECT_EQ(writer.wait_for_reply(commit).error_code(), 0);
  EXPECT_EQ(get_statistics().eviction_count(), 0);
}

TEST_F(LeaderTest, LeaseIsCheckedWhenAQueuedRequestIsProposed) {
  writer.is_renewing = false;
  leader->is_log_full = true;
  writer.submit(make_truncate(file_id, 7));
  world.advance_time(kLease + 1s);
  leader->is_log_full = false;
  ASSERT_TRUE(world.run_until([&] { return get_statistics().eviction_count() == 1; }));
  EXPECT_EQ(leader->get_state().get_namespace().get_inode(file_id)->size(), 0);
}

TEST_F(LeaderTest, WriterThatReportsProgressIsNeverEvicted) {
  writer.progressing_inode_ids = {file_id};
  const uint64_t acquire = reader.submit(make_acquire(file_id, kSharedBits));
  world.advance_time(5 * kLease);
  EXPECT_EQ(reader.find_reply(acquire), nullptr);
  writer.submit(make_acknowledgement(writer.events.back()));
  EXPECT_EQ(find_subject(reader.wait_for_reply(acquire)).bits(), kSharedBits);
  EXPECT_EQ(get_statistics().eviction_count(), 0);
}

class StuckHolderTest : public LeaderTest, public testing::WithParamInterface<bool> {};

TEST_P(StuckHolderTest, GetsNoRenewalAndIsEvictedAtTheEndOfItsLease) {
  world.advance_time(2 * kLease);
  const uint64_t sequence =
      reader.submit(GetParam() ? make_acquire(file_id, kSharedBits) : make_get_attributes(file_id));
  world.advance_time(kLease - 100ms);
  ASSERT_OK(writer.renew());
  world.advance_time(200ms);
  EXPECT_ERROR(writer.renew(), ErrorCode::kBusy);
  world.advance_time(kLease - 300ms);
  EXPECT_EQ(get_statistics().eviction_count(), 0);
  world.advance_time(1s);
  EXPECT_NE(reader.find_reply(sequence), nullptr);
}

INSTANTIATE_TEST_SUITE_P(RevokeOrAttributeQuery, StuckHolderTest, testing::Bool());

TEST_F(LeaderTest, StuckHolderRecoversByAcknowledging) {
  reader.submit(make_acquire(file_id, kSharedBits));
  world.advance_time(kLease + 1s);
  EXPECT_ERROR(writer.renew(), ErrorCode::kBusy);
  writer.submit(make_acknowledgement(writer.events.back()));
  world.advance_time(3 * kLease);
  EXPECT_OK(writer.renew());
}

TEST_F(LeaderTest, PausedLeaderEvictsOnlyDeadClients) {
  SimulatedClient& dead_client = add_client("dead");
  ASSERT_OK(dead_client.open_session());
  dead_client.process.crash();
  // No renewal is waiting when the leader resumes.
  world.get_network().isolate_host("replica-0");
  leader->process.pause();
  world.advance_time(3 * kLease);
  leader->process.resume();
  world.advance_time(1s);
  world.get_network().heal_partitions();
  world.advance_time(2 * kLease);
  EXPECT_OK(writer.renew());
  EXPECT_OK(reader.renew());
  EXPECT_EQ(get_statistics().eviction_count(), 1);
}

// The renewals of four further clients are late, and the writer has just renewed for the last time.
class LateRenewalTest : public LeaderTest {
 protected:
  void SetUp() override {
    LeaderTest::SetUp();
    for (int index = 0; index < 4; ++index) {
      SimulatedClient& client = add_client(fmt::format("late-{}", index));
      ASSERT_OK(client.open_session());
      client.renewal_delay = 4s;
    }
    world.advance_time(kLease);
    writer.is_renewing = false;
    ASSERT_OK(writer.renew());
  }
};

TEST_F(LateRenewalTest, SessionSurvivesAndItsRequestsWaitForItsRenewal) {
  world.advance_time(kLease);
  writer.submit(make_truncate(file_id, 6));
  const uint64_t commit = writer.submit(make_truncate(file_id, 7));
  world.advance_time(kLease);
  EXPECT_EQ(count_logged_requests(), 1);
  EXPECT_EQ(leader->get_metrics().get_value("capfs_shard_overloaded"), 1);
  ASSERT_OK(writer.renew());
  EXPECT_EQ(find_subject(writer.wait_for_reply(commit)).attributes().size(), 7);
  EXPECT_EQ(get_statistics().eviction_count(), 0);
}

TEST_F(LateRenewalTest, SilentSessionCommitsNothingAndIsEvictedAfterThreeLeases) {
  world.advance_time(kLease);
  writer.submit(make_truncate(file_id, 7));
  // A renewal from before the pause does not admit the commit.
  writer.renewal_delay = kLease;
  ASSERT_OK(writer.renew());
  world.advance_time((3 * kLease) - 1s);
  EXPECT_EQ(get_statistics().eviction_count(), 0);
  world.advance_time(2s);
  EXPECT_EQ(get_statistics().eviction_count(), 1);
  EXPECT_EQ(count_logged_requests(), 1);
}

TEST_F(LateRenewalTest, SilentHolderThatBlocksARequestIsEvictedAfterOneLease) {
  reader.renewal_delay = 4s;
  expect_eviction_after(kLease, reader.submit(make_acquire(file_id, kSharedBits)));
}

TEST_F(LateRenewalTest, SilentLockOwnerThatBlocksARequestIsEvictedAfterOneLease) {
  Request request;
  request.mutable_lock()->set_inode_id(file_id);
  request.mutable_lock()->set_wait_id(1);
  request.mutable_lock()->mutable_lock()->set_type(proto::FileLock::EXCLUSIVE);
  request.mutable_lock()->mutable_lock()->set_end(kUnboundedEnd);
  ASSERT_EQ(writer.execute(request).error_code(), 0);
  expect_eviction_after(kLease, reader.submit(request));
}

TEST_F(LateRenewalTest, BlockingHolderSurvivesWhileItsRenewalMayBeInTheLeadersQueues) {
  reader.submit(make_acquire(file_id, kSharedBits));
  // The leader receives only what was sent within a second of the writer's last renewal.
  for (Duration delay = 0s; delay < 2 * kLease; delay += 1s) {
    reader.renewal_delay = delay;
    for (SimulatedClient& client : other_clients) client.renewal_delay = 4s + delay;
    world.advance_time(1s);
  }
  EXPECT_OK(writer.renew());
  EXPECT_EQ(get_statistics().eviction_count(), 0);
}

TEST_F(LateRenewalTest, LeasesRunAgainOnceRenewalsArePrompt) {
  for (SimulatedClient& client : other_clients) client.renewal_delay = 0s;
  world.advance_time(kLease + 2s);
  EXPECT_EQ(get_statistics().eviction_count(), 1);
}

TEST_F(LeaderTest, LeaderThatHearsNoneOfManyClientsEvictsNone) {
  for (int index = 0; index < 16; ++index) {
    ASSERT_OK(add_client(fmt::format("client-{}", index)).open_session());
  }
  world.get_network().isolate_host("replica-0");
  world.advance_time(2 * kLease);
  world.get_network().heal_partitions();
  world.advance_time(2 * kLease);
  EXPECT_EQ(get_statistics().eviction_count(), 0);
}

TEST_F(LeaderTest, NewLeaderRestartsLeasesAndResendsRevokes) {
  writer.is_renewing = false;
  world.get_network().block_link("replica-0", "writer");
  const uint64_t acquire = reader.submit(make_acquire(file_id, kSharedBits));
  world.advance_time(kLease - 1s);
  fail_over();
  world.advance_time(kLease - 1s);
  EXPECT_EQ(reader.find_reply(acquire), nullptr);
  writer.is_renewing = writer.acknowledges_revokes = true;
  EXPECT_EQ(find_subject(reader.wait_for_reply(acquire)).attributes().incomplete_ranges_size(), 0);
  EXPECT_EQ(get_statistics().revoke_count(), 1);
}

class ChangedLeaseTest : public LeaderTest {
 protected:
  void fail_over_to_lease(Duration lease_duration) {
    follower->process.crash();
    follower = std::make_unique<SimulatedReplica>(world, "replica-2", FileLimits(),
                                                  ClusterConfig{.lease_duration = lease_duration});
    fail_over();
  }
};

TEST_F(ChangedLeaseTest, LeaderWithShorterLeaseWaitsForTheEarlierOne) {
  writer.process.crash();
  fail_over_to_lease(kLease / 5);
  EXPECT_EQ(Duration(reader.renew().value().lease_duration_ns()), kLease / 5);
  expect_eviction_after(kLease, reader.submit(make_acquire(file_id, kSharedBits)));
}

TEST_F(ChangedLeaseTest, OnlyNewSessionsGetLongerLease) {
  fail_over_to_lease(2 * kLease);
  EXPECT_EQ(Duration(reader.renew().value().lease_duration_ns()), kLease);
  SimulatedClient& client = add_client("new");
  ASSERT_OK(client.open_session());
  EXPECT_EQ(Duration(client.renew().value().lease_duration_ns()), 2 * kLease);
}

// The parameter is the time without a leader, in seconds.
class InheritedLeaseTest : public LeaderTest, public testing::WithParamInterface<int> {};
INSTANTIATE_TEST_SUITE_P(Outages, InheritedLeaseTest, testing::Values(1, 60));

TEST_P(InheritedLeaseTest, IncludesUpToTwoSecondsOfTheOutageOnlyForABlockingSession) {
  SimulatedClient& idle_client = add_client("idle");
  ASSERT_OK(idle_client.open_session());
  writer.process.crash();
  follower->time_since_previous_leader = GetParam() * 1s;
  fail_over();
  expect_eviction_after(kLease - (std::min(GetParam(), 2) * 1s),
                        reader.submit(make_acquire(file_id, kSharedBits)));
  idle_client.leader_address = leader->address;
  EXPECT_OK(idle_client.renew());
}

TEST_F(LeaderTest, CloseFollowsEarlierRequestsAndIsIdempotent) {
  writer.submit(make_commit(file_id, {make_inline_extent(0, "data")}));
  EXPECT_OK(close_session(writer));
  EXPECT_OK(close_session(writer));
  EXPECT_ERROR(writer.renew(), ErrorCode::kSessionFenced);
  EXPECT_EQ(get_statistics().allocated_bytes(), 4);
  EXPECT_EQ(get_statistics().incomplete_file_count(), 0);
  EXPECT_EQ(get_statistics().eviction_count(), 0);
}

TEST_F(LeaderTest, EventsRefusedByAFullConnectionAreSentWithoutARenewal) {
  reader.is_renewing = false;
  leader->holds_commits = true;
  uint64_t last_sequence = 0;
  for (InodeId index = 1; index <= 200; ++index) {
    writer.submit(make_create(kRootInodeId, std::to_string(index)));
    writer.submit(make_commit(file_id + index, {make_inline_extent(0, std::string(30'000, 'x'))}));
    world.advance_time(1ms);
    last_sequence = reader.submit(make_acquire(file_id + index, kSharedBits));
  }
  world.advance_time(10ms);
  leader->holds_commits = false;
  ASSERT_TRUE(world.run_until([&] { return writer.events.size() == 601; }));

  leader->holds_commits = true;
  for (const proto::SessionEvent& event : writer.events) {
    if (event.has_revoke()) writer.submit(make_acknowledgement(event));
  }
  world.advance_time(10ms);
  world.get_network().set_queue_capacity(kMiB);
  leader->holds_commits = false;
  world.advance_time(20ms);
  EXPECT_EQ(reader.find_reply(last_sequence), nullptr);
  EXPECT_TRUE(find_subject(reader.wait_for_reply(last_sequence)).has_first_page());
}

class EventLimitTest : public LeaderTest {
 protected:
  EventLimitTest() : LeaderTest(1, {.max_retained_event_bytes = 4 * kKiB}) {}
};

TEST_F(EventLimitTest, ClientThatAcknowledgesNoEventsLosesItsSessionAfterItsLease) {
  writer.acknowledges_events = false;
  for (int index = 0; index < 200; ++index) {
    writer.submit(make_commit(file_id, {}));
    world.advance_time(1ms);
  }
  EXPECT_LT(writer.accepted_sequence, 100);
  EXPECT_ERROR(writer.renew(), ErrorCode::kBusy);
  EXPECT_TRUE(world.run_until([&] { return get_statistics().eviction_count() == 1; }));
  EXPECT_GE(world.get_time(), kLease);
}

class MassEvictionTest : public LeaderTest {
 protected:
  MassEvictionTest() : LeaderTest(1, {.max_ended_holders_per_command = 1}) {}
};

TEST_F(MassEvictionTest, IsSpreadOverCommandsAndStartsWithBlockingSessions) {
  for (int index = 0; index < 10; ++index) {
    SimulatedClient& client = add_client(fmt::format("dead-{}", index));
    ASSERT_OK(client.open_session());
    file_id = client.execute(make_create(kRootInodeId, std::to_string(index))).inode_id();
    client.process.crash();
  }
  const uint64_t acquire = reader.submit(make_acquire(file_id, kSharedBits));
  world.advance_time(1s);
  leader->holds_commits = true;
  world.advance_time(kLease);
  EXPECT_EQ(leader->uncommitted_commands.size(), 1);
  leader->committed_commands.clear();
  leader->holds_commits = false;
  EXPECT_EQ(reader.wait_for_reply(acquire).error_code(), 0);
  EXPECT_TRUE(world.run_until([&] { return get_statistics().eviction_count() == 10; }));
  ASSERT_EQ(leader->committed_commands.size(), 10);
  EXPECT_EQ(leader->committed_commands.front().steps(0).end_session().session_id(),
            other_clients.back().handle.session_id());
}

TEST_F(LeaderTest, BacklogWaitsInTheQueueAndEvictsNoClient) {
  writer.acknowledges_revokes = true;
  const uint64_t acquire = reader.submit(make_acquire(file_id, kSharedBits));
  ASSERT_TRUE(world.run_until([&] { return get_statistics().revoke_count() == 1; }));
  leader->holds_commits = true;
  constexpr size_t kRequestCount = 5000;
  for (size_t count = 0; count < kRequestCount; ++count) reader.submit(make_watermark(0));
  world.advance_time(3 * kLease);
  EXPECT_OK(writer.renew());
  size_t step_count = 0;
  for (const std::string& bytes : leader->uncommitted_commands) {
    proto::FileCommand command;
    ASSERT_TRUE(command.ParseFromString(bytes));
    step_count += command.steps_size();
  }
  EXPECT_LT(step_count, kRequestCount * 2 / 3);
  leader->holds_commits = false;
  EXPECT_EQ(reader.wait_for_reply(acquire).error_code(), 0);
  EXPECT_EQ(reader.execute(make_get_attributes(file_id)).error_code(), 0);
  EXPECT_EQ(get_statistics().eviction_count(), 0);
}

constexpr auto kNotFound = static_cast<uint32_t>(ErrorCode::kNotFound);

Request make_lookup_under_list_bit(const std::string& name) {
  Request request = make_lookup(kRootInodeId, name);
  request.mutable_lookup()->set_has_list_bit(true);
  return request;
}

TEST_F(LeaderTest, UnsequencedLookupIsLoggedOnlyIfItGrants) {
  world.advance_time(2 * kContendedDirectoryPeriod);
  const auto first = reader.wait_for_reply(reader.send_unsequenced(make_lookup(kRootInodeId, "a")));
  EXPECT_EQ(first.error_code(), kNotFound);
  ASSERT_EQ(first.inodes_size(), 1);
  EXPECT_TRUE(has_bits(first.inodes(0).bits(), kList));
  const size_t logged_count = count_logged_requests();

  leader->holds_confirmations = true;
  const uint64_t second = reader.send_unsequenced(make_lookup_under_list_bit("b"));
  EXPECT_EQ(reader.wait_for_reply(second).error_code(), kNotFound);
  EXPECT_EQ(count_logged_requests(), logged_count);
  const uint64_t third = reader.send_unsequenced(make_lookup_under_list_bit("file"));
  EXPECT_EQ(reader.wait_for_reply(third).inode_id(), file_id);
  EXPECT_EQ(count_logged_requests(), logged_count + 1);
}

TEST_F(LeaderTest, FailedLookupWithoutTheListBitWaitsForAConfirmation) {
  EXPECT_FALSE(has_bits(reader.execute(make_lookup(kRootInodeId, "a")).inodes(0).bits(), kList));
  const size_t logged_count = count_logged_requests();
  leader->holds_confirmations = true;
  const uint64_t lookup = reader.send_unsequenced(make_lookup(kRootInodeId, "b"));
  // The client has seen an event of a newer leader, whose state this one lacks.
  Request newer = make_lookup_under_list_bit("c");
  newer.set_acknowledged_event_sequence(reader.events.size() + 1);
  const uint64_t newer_lookup = reader.send_unsequenced(newer);
  world.advance_time(1s);
  EXPECT_EQ(reader.find_reply(lookup), nullptr);
  EXPECT_EQ(reader.find_reply(newer_lookup), nullptr);
  leader->holds_confirmations = false;
  EXPECT_EQ(reader.wait_for_reply(lookup).error_code(), kNotFound);
  EXPECT_EQ(count_logged_requests(), logged_count);
}

TEST_F(LeaderTest, FloodOfLookupsIsDroppedAndLeasesContinue) {
  leader->holds_commits = true;
  constexpr size_t kLookupCount = 15000;
  for (size_t count = 0; count < kLookupCount; ++count) {
    reader.send_unsequenced(make_lookup(kRootInodeId, "file"));
  }
  world.advance_time(2 * kLease);
  EXPECT_OK(reader.renew());
  const uint64_t other_lookup = writer.send_unsequenced(make_lookup(kRootInodeId, "file"));
  world.advance_time(1s);
  leader->holds_commits = false;
  EXPECT_EQ(writer.wait_for_reply(other_lookup).inode_id(), file_id);
  EXPECT_LT(count_logged_requests(), kLookupCount * 3 / 4);
}

class LossyNetworkTest : public testing::WithParamInterface<uint64_t>, public LeaderTest {
 protected:
  LossyNetworkTest() : LeaderTest(GetParam()) {}
};

TEST_P(LossyNetworkTest, EachOperationRunsOnceAcrossFailovers) {
  world.get_network().set_default_conditions(
      {.loss_rate = 0.1, .duplication_rate = 0.2, .reordering_rate = 0.2});
  writer.acknowledges_revokes = reader.acknowledges_revokes = true;
  std::vector<std::pair<SimulatedClient*, uint64_t>> links;
  for (int index = 0; index < 200; ++index) {
    SimulatedClient& client = world.get_random().generate_bool(0.5) ? writer : reader;
    links.emplace_back(&client,
                       client.submit(make_link(kRootInodeId, std::to_string(index), file_id)));
    if (index % 8 == 0) client.submit(make_acquire(file_id, kExclusiveBits));
    world.advance_time(world.get_random().generate_duration({0ms, 100ms}));
    if (world.get_random().generate_bool(0.05)) fail_over();
  }
  for (const auto& [client, sequence] : links) {
    ASSERT_EQ(client->wait_for_reply(sequence).error_code(), 0);
  }
  EXPECT_EQ(leader->get_state().get_namespace().get_inode(file_id)->link_count(), 201);
  EXPECT_EQ(get_statistics().eviction_count(), 0);
}

INSTANTIATE_TEST_SUITE_P(Seeds, LossyNetworkTest, testing::Range<uint64_t>(0, 10));

}  // namespace
}  // namespace capfs::files
