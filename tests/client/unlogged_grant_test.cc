#include <sys/stat.h>

#include "client/client_fixture.h"
#include "metadata/files/state_machine/file_state.h"
#include "protocol/unlogged_grants.h"

namespace capfs::sim {
namespace {

constexpr int kFileCount = 2 * kMaxDeclaredGrantCount;

// The reader and the bystander have kList on "/directory", and have looked up only "other".
class UnloggedGrantTest : public ClientFixture {
 protected:
  void SetUp() override {
    start_cluster({.client_count = 3, .client_options = {.sibling_count = 0}});
    ASSERT_OK(get_writer().run(get_writer().create_path("/directory", S_IFDIR | 0755)));
    save_file(get_writer(), "/directory/file", "first");
    save_file(get_writer(), "/directory/other", "other");
    for (int index = 0; index < kFileCount; ++index) {
      save_file(get_writer(), get_numbered_path(index), "numbered");
    }
    get_world().advance_time(15s);
    EXPECT_TRUE(has_content(read_file(get_reader(), "/directory/other"), "other"));
    EXPECT_TRUE(has_content(read_file(get_bystander(), "/directory/other"), "other"));
  }

  static std::string get_numbered_path(int index) { return fmt::format("/directory/{}", index); }
  SimulatedClient& get_bystander() { return cluster->get_client(2); }
  void fail_over() { cluster->find_leader_host()->crash_processes(); }
  double count_unlogged_lookups() {
    return cluster->sum_metadata_metric("capfs_shard_unlogged_lookups_total");
  }
  const files::FileState& get_leader_state() {
    return *cluster->find_file_state(
        cluster->get_metadata_host_index(cluster->find_leader_host()->get_name()));
  }

  void read_unlogged(SimulatedClient& client, const std::string& path,
                     const std::string& expected) {
    const double unlogged_count = count_unlogged_lookups();
    EXPECT_TRUE(has_content(read_file(client, path), expected));
    EXPECT_EQ(count_unlogged_lookups(), unlogged_count + 1);
  }
  // Returns the simulated time that the write took.
  Duration overwrite_file() {
    const Duration start_time = get_world().get_time();
    save_file(get_writer(), "/directory/file", "fresh");
    const Duration duration = get_world().get_time() - start_time;
    EXPECT_TRUE(has_content(read_file(get_reader(), "/directory/file"), "fresh"));
    return duration;
  }
};

TEST_F(UnloggedGrantTest, ColdReadNeedsNoCommit) {
  for (const std::string& host_name : cluster->list_metadata_hosts()) {
    SimulatedHost& host = get_world().get_host(host_name);
    if (&host != cluster->find_leader_host()) cluster->get_network().isolate_host(host_name);
  }
  read_unlogged(get_reader(), "/directory/file", "first");
}

TEST_F(UnloggedGrantTest, WriteRevokesTheGrantAndNoOtherSession) {
  read_unlogged(get_reader(), "/directory/file", "first");
  get_bystander().get_process().crash();
  EXPECT_LT(overwrite_file(), 1s);
}

TEST_F(UnloggedGrantTest, GrantOutlivesItsScope) {
  read_unlogged(get_reader(), "/directory/file", "first");
  // This revokes kList.
  save_file(get_writer(), "/directory/new", "new");
  overwrite_file();
}

TEST_F(UnloggedGrantTest, NewLeaderRevokesTheGrantOfItsPredecessor) {
  read_unlogged(get_reader(), "/directory/file", "first");
  // The reader cannot declare the grant before the write arrives.
  get_reader().get_process().pause();
  fail_over();
  auto write = get_writer().start(get_writer().save_file("/directory/file", "fresh"));
  get_world().advance_time(3s);
  get_reader().get_process().resume();
  get_world().advance_time(3s);
  EXPECT_TRUE(has_content(read_file(get_reader(), "/directory/file"), "fresh"));
}

TEST_F(UnloggedGrantTest, GrantsAreLoggedInBatches) {
  // The acknowledgements of events declare the earlier grants.
  get_world().advance_time(15s);
  const size_t holder_count = get_leader_state().get_tables().capabilities.get_holder_count();
  const double request_count = cluster->sum_metadata_metric("capfs_shard_requests_total");
  for (int index = 0; index < kFileCount; ++index) {
    read_unlogged(get_reader(), get_numbered_path(index), "numbered");
  }
  get_world().advance_time(3s);
  EXPECT_EQ(get_leader_state().get_tables().capabilities.get_holder_count(),
            holder_count + kFileCount);
  EXPECT_EQ(cluster->sum_metadata_metric("capfs_shard_requests_total"), request_count + 2);
}

TEST_F(UnloggedGrantTest, PinSurvivesAFailoverAndEveryPinIsReleased) {
  const uint64_t initial_count = get_leader_state().get_namespace().get_totals().inode_count();
  const FileHandle handle = open_file(get_reader(), "/directory/file", false);
  fail_over();
  ASSERT_OK(get_writer().run(get_writer().remove_path("/directory/file")));
  get_world().advance_time(15s);
  EXPECT_TRUE(has_content(get_reader().run(get_reader().read_range(handle, 0, 9)), "first"));
  const auto count_inodes = [&] {
    return get_leader_state().get_namespace().get_totals().inode_count();
  };
  EXPECT_EQ(count_inodes(), initial_count);
  get_reader().get_client().close(handle);
  EXPECT_TRUE(get_world().run_until([&] { return count_inodes() == initial_count - 1; }));
}

TEST_F(UnloggedGrantTest, DeadSessionWithoutTheListingDoesNotDelayARemovalAfterAFailover) {
  // This revokes kList.
  save_file(get_writer(), "/directory/new", "new");
  get_bystander().get_process().crash();
  fail_over();
  const Duration start_time = get_world().get_time();
  ASSERT_OK(get_writer().run(get_writer().remove_path("/directory/file")));
  EXPECT_LT(get_world().get_time() - start_time, 2s);
}

TEST_F(UnloggedGrantTest, SessionThatHasReachedTheNewLeaderIsNotRevokedNeedlessly) {
  read_unlogged(get_reader(), "/directory/file", "first");
  fail_over();
  get_world().advance_time(4s);
  get_bystander().get_process().crash();
  EXPECT_LT(overwrite_file(), 1s);
}

TEST_F(UnloggedGrantTest, SessionThatDiesWithTheLeaderIsTreatedAsAHolder) {
  get_bystander().get_process().crash();
  fail_over();
  const Duration duration = overwrite_file();
  EXPECT_GT(duration, 5s);
  EXPECT_LT(duration, 12s);
}

TEST_F(UnloggedGrantTest, ChangedFileHasUnloggedGrantsAgainAfterAMinute) {
  ASSERT_OK(get_writer().run(get_writer().truncate_path(get_numbered_path(0), 3)));
  get_world().advance_time(61s);
  const double unlogged_count = count_unlogged_lookups();
  EXPECT_TRUE(has_content(read_file(get_bystander(), get_numbered_path(0)), "num"));
  EXPECT_EQ(count_unlogged_lookups(), unlogged_count);
  read_unlogged(get_reader(), get_numbered_path(0), "num");
  save_file(get_writer(), get_numbered_path(0), "fresh");
  EXPECT_TRUE(has_content(read_file(get_reader(), get_numbered_path(0)), "fresh"));
}

}  // namespace
}  // namespace capfs::sim
