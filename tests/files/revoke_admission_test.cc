#include "files/simulated_shard.h"
#include "files/test_shard.h"
#include "metadata/files/state_machine/invariants.h"

namespace capfs::files {
namespace {

constexpr size_t kClientCount = 64;
constexpr size_t kFileCount = 128;
constexpr size_t kMaxOutstandingRevokes = 512;

// Each client caches each file, and acknowledges no revoke yet.
class RevokeAdmissionTest : public testing::Test {
 protected:
  explicit RevokeAdmissionTest(uint64_t max_outstanding_revokes = kMaxOutstandingRevokes,
                               size_t file_count = kFileCount)
      : limits{.max_outstanding_revokes = max_outstanding_revokes}, file_count_(file_count) {}

  void SetUp() override {
    leader->start_leading();
    for (size_t index = 0; index < kClientCount; ++index) {
      ASSERT_OK(clients.emplace_back(world, fmt::format("client-{}", index), leader->address)
                    .open_session());
    }
    ASSERT_OK(creator.open_session());
    creator.acknowledges_revokes = true;
    for (size_t index = 0; index < file_count_; ++index) {
      const InodeId inode_id =
          creator.execute(make_create(kRootInodeId, std::to_string(index))).inode_id();
      for (SimulatedClient& client : clients) client.submit(make_acquire(inode_id, kSharedBits));
    }
    world.advance_time(1s);
  }

  void TearDown() override {
    EXPECT_OK(check_invariants(leader->get_state()));
    world.crash_all_processes();
  }

  // The clients remove all files at once.
  void start_removals() {
    for (size_t index = 0; index < file_count_; ++index) {
      SimulatedClient& client = clients[index % kClientCount];
      removals_.emplace_back(&client,
                             client.submit(make_remove(kRootInodeId, std::to_string(index))));
    }
  }

  void start_acknowledgements() {
    for (SimulatedClient& client : clients) {
      client.acknowledges_revokes = true;
      for (const proto::SessionEvent& event : client.events) {
        if (event.has_revoke()) client.submit(make_acknowledgement(event));
      }
    }
  }

  // Returns the most revokes that were outstanding meanwhile.
  size_t wait_for_removals() {
    size_t max_revoke_count = 0;
    for (const auto& [client, sequence] : removals_) {
      EXPECT_TRUE(world.run_until([&] {
        max_revoke_count = std::max(max_revoke_count, count_outstanding_revokes());
        return client->find_reply(sequence) != nullptr;
      }));
      EXPECT_EQ(client->wait_for_reply(sequence).error_code(), 0);
    }
    return max_revoke_count;
  }

  size_t count_outstanding_revokes() const {
    return leader->get_state().get_tables().capabilities.get_outstanding_revoke_count();
  }
  size_t count_deferred_waiters() const {
    return leader->get_state().get_tables().waiters.get_deferred_tickets().size();
  }

  const FileLimits limits;
  sim::World world{1};
  std::unique_ptr<SimulatedReplica> leader =
      std::make_unique<SimulatedReplica>(world, "replica-0", limits);
  std::unique_ptr<SimulatedReplica> follower =
      std::make_unique<SimulatedReplica>(world, "replica-1", limits);
  SimulatedClient creator{world, "creator", leader->address};
  std::deque<SimulatedClient> clients;

 private:
  size_t file_count_;
  std::vector<std::pair<SimulatedClient*, uint64_t>> removals_;
};

TEST_F(RevokeAdmissionTest, MassRemovalStaysWithinTheLimit) {
  start_acknowledgements();
  start_removals();
  const size_t max_revoke_count = wait_for_removals();
  EXPECT_GE(max_revoke_count, kMaxOutstandingRevokes);
  EXPECT_LE(max_revoke_count, kMaxOutstandingRevokes + kClientCount);
  EXPECT_EQ(get_statistics(leader->get_state()).eviction_count(), 0);
}

TEST_F(RevokeAdmissionTest, NewLeaderInheritsFewRevokesAndContinuesTheRemovals) {
  start_removals();
  world.advance_time(500ms);
  leader->stop_leading();
  follower->copy_state(*leader);
  std::swap(leader, follower);
  leader->start_leading();
  EXPECT_LE(count_outstanding_revokes(), kMaxOutstandingRevokes + kClientCount);
  EXPECT_GT(count_deferred_waiters(), kFileCount / 2);
  creator.leader_address = leader->address;
  for (SimulatedClient& client : clients) client.leader_address = leader->address;
  start_acknowledgements();
  EXPECT_LE(wait_for_removals(), kMaxOutstandingRevokes + kClientCount);
}

TEST_F(RevokeAdmissionTest, EvictionsAdmitTheRemainingRemovals) {
  for (SimulatedClient& client : clients) client.process.crash();
  std::vector<uint64_t> sequences(kFileCount);
  for (size_t index = 0; index < kFileCount; ++index) {
    sequences[index] = creator.submit(make_remove(kRootInodeId, std::to_string(index)));
  }
  world.advance_time(500ms);
  EXPECT_GT(count_deferred_waiters(), kFileCount / 2);
  for (const uint64_t sequence : sequences) {
    EXPECT_EQ(creator.wait_for_reply(sequence).error_code(), 0);
  }
  EXPECT_EQ(count_outstanding_revokes(), 0);
}

TEST_F(RevokeAdmissionTest, LeaderAdmitsAboutOneWaiterPerSecondWithoutAcknowledgements) {
  start_removals();
  world.advance_time(500ms);
  const size_t initial_count = count_deferred_waiters();
  world.advance_time(5s);
  EXPECT_LE(count_deferred_waiters(), initial_count - 3);
  EXPECT_GE(count_deferred_waiters(), initial_count - 5);
}

class DefaultRevokeLimitTest : public RevokeAdmissionTest {
 protected:
  DefaultRevokeLimitTest() : RevokeAdmissionTest(FileLimits().max_outstanding_revokes, 320) {}
};

TEST_F(DefaultRevokeLimitTest, ChangeOfFileWithFewHoldersPassesDeferredRemovals) {
  const InodeId inode_id = creator.execute(make_create(kRootInodeId, "private")).inode_id();
  start_removals();
  world.advance_time(500ms);
  const size_t deferred_count = count_deferred_waiters();
  ASSERT_GT(deferred_count, 10);
  EXPECT_EQ(clients.front().execute(make_acquire(inode_id, kExclusiveBits)).error_code(), 0);
  EXPECT_EQ(count_deferred_waiters(), deferred_count);
}

// As in the log of an earlier release.
class UnlimitedRevokesTest : public RevokeAdmissionTest {
 protected:
  UnlimitedRevokesTest() : RevokeAdmissionTest(0) {}
};

TEST_F(UnlimitedRevokesTest, CommandWithoutLimitSendsAllRevokes) {
  start_removals();
  world.advance_time(500ms);
  EXPECT_GE(count_outstanding_revokes(), kFileCount * (kClientCount - 1));
  EXPECT_EQ(count_deferred_waiters(), 0);
}

}  // namespace
}  // namespace capfs::files
