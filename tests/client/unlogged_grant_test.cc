#include <sys/stat.h>

#include "client/client_fixture.h"
#include "metadata/files/state_machine/file_state.h"

namespace capfs::sim {
namespace {

// The reader and the bystander have a scope on "/directory", and have not looked up
// "/directory/file".
class UnloggedGrantTest : public ClientFixture, public testing::WithParamInterface<bool> {
 protected:
  void SetUp() override {
    start_cluster({.client_count = 3,
                   .has_unlogged_grants = GetParam(),
                   .client_options = {.sibling_count = 0}});
    ASSERT_OK(get_writer().run(get_writer().create_path("/directory", S_IFDIR | 0755)));
    save_file(get_writer(), "/directory/file", "first");
    save_file(get_writer(), "/directory/other", "other");
    get_world().advance_time(15s);
    EXPECT_TRUE(has_content(read_file(get_reader(), "/directory/other"), "other"));
    EXPECT_TRUE(has_content(read_file(get_bystander(), "/directory/other"), "other"));
  }

  SimulatedClient& get_bystander() { return cluster->get_client(2); }
  void fail_over() { cluster->find_leader_host()->crash_processes(); }
  double count_unlogged_lookups() {
    return cluster->sum_metadata_metric("capfs_shard_unlogged_lookups_total");
  }
};
INSTANTIATE_TEST_SUITE_P(Modes, UnloggedGrantTest, testing::Bool(), [](const auto& instance) {
  return instance.param ? "Superset" : "Logged";
});

TEST_P(UnloggedGrantTest, WriteRevokesTheGrantAndNoOtherSession) {
  const double unlogged_count = count_unlogged_lookups();
  EXPECT_TRUE(has_content(read_file(get_reader(), "/directory/file"), "first"));
  EXPECT_EQ(count_unlogged_lookups(), unlogged_count + (GetParam() ? 1 : 0));
  get_bystander().get_process().crash();
  const Duration start_time = get_world().get_time();
  save_file(get_writer(), "/directory/file", "fresh");
  EXPECT_LT(get_world().get_time() - start_time, 1s);
  EXPECT_TRUE(has_content(read_file(get_reader(), "/directory/file"), "fresh"));
}

TEST_P(UnloggedGrantTest, NewLeaderRevokesTheGrantOfItsPredecessor) {
  EXPECT_TRUE(has_content(read_file(get_reader(), "/directory/file"), "first"));
  fail_over();
  save_file(get_writer(), "/directory/file", "fresh");
  EXPECT_TRUE(has_content(read_file(get_reader(), "/directory/file"), "fresh"));
}

TEST_P(UnloggedGrantTest, PinSurvivesAFailoverAndEveryPinIsReleased) {
  const FileHandle handle = open_file(get_reader(), "/directory/file", false);
  fail_over();
  ASSERT_OK(get_writer().run(get_writer().remove_path("/directory/file")));
  get_world().advance_time(15s);
  EXPECT_TRUE(has_content(get_reader().run(get_reader().read_range(handle, 0, 9)), "first"));
  const auto count_inodes = [&] {
    uint64_t inode_count = 0;
    for (size_t index = 0; index < 3; ++index) {
      const files::FileState* state = cluster->find_file_state(index);
      if (state != nullptr) inode_count = state->get_namespace().get_totals().inode_count();
    }
    return inode_count;
  };
  EXPECT_EQ(count_inodes(), 4);
  get_reader().get_client().close(handle);
  EXPECT_TRUE(get_world().run_until([&] { return count_inodes() == 3; }));
}

// The reason why the superset is off by default.
TEST_P(UnloggedGrantTest, DeadBystanderDelaysARemovalAfterAFailoverOnlyInTheSuperset) {
  // This revokes the listing, so the bystander holds nothing that the removal conflicts with.
  save_file(get_writer(), "/directory/new", "new");
  get_bystander().get_process().crash();
  fail_over();
  const Duration start_time = get_world().get_time();
  ASSERT_OK(get_writer().run(get_writer().remove_path("/directory/file")));
  const Duration delay = get_world().get_time() - start_time;
  RecordProperty("delay_ms", static_cast<int>(delay / 1ms));
  EXPECT_EQ(delay > 2s, GetParam());
}

}  // namespace
}  // namespace capfs::sim
