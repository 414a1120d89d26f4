// Concurrent link() and unlink() of one file. See journal/hard-links.md.

#include "acceptance/acceptance_fixture.h"
#include "fuse/stress_threads.h"

namespace capfs {
namespace {

class HardLinkTest : public MountTest, public testing::WithParamInterface<int> {
 public:
  std::vector<std::string> get_cluster_options() const override {
    return {fmt::format("--shards={}", GetParam())};
  }

  int link_source(const std::string& name, size_t client_index = 0) const {
    return get_errno(link(get_path(client_index).c_str(), get_path(client_index, name).c_str()));
  }
};

TEST_P(HardLinkTest, LinkSucceedsWhileOtherLinksAreRemovedOrReplaced) {
  write_file(get_path(0), "content");
  for (const char* name : {"removed", "replaced"}) {
    std::filesystem::create_directory(get_path(0, name));
  }
  StressThreads threads;
  threads.add_thread([&] { ASSERT_GE(get_status(get_path(0)).st_nlink, 1); });
  threads.add_starved_thread([&] {
    ASSERT_EQ(link_source("removed/link"), 0);
    ASSERT_EQ(get_errno(unlink(get_path(0, "removed/link").c_str())), 0);
  });
  threads.run_steps([&] {
    ASSERT_EQ(link_source("replaced/link"), 0);
    std::filesystem::create_symlink("target", get_path(0, "replaced/other"));
    std::filesystem::rename(get_path(0, "replaced/other"), get_path(0, "replaced/link"));
    ASSERT_EQ(get_errno(unlink(get_path(0, "replaced/link").c_str())), 0);
  });
}

TEST_P(HardLinkTest, LinkSucceedsAfterRemovalOfAnotherMountsLink) {
  write_file(get_path(1), "content");
  for (int index = 0; index < 10; ++index) {
    ASSERT_EQ(link_source("remote", /*client_index=*/1), 0);
    write_at(open_file(get_path(1), O_WRONLY | O_APPEND), 0, "more");
    ASSERT_EQ(get_errno(unlink(get_path(0, "remote").c_str())), 0);
    ASSERT_EQ(link_source("local"), 0);
    ASSERT_EQ(get_errno(unlink(get_path(0, "local").c_str())), 0);
  }
  EXPECT_EQ(get_status(get_path(0)).st_nlink, 1);
}

INSTANTIATE_TEST_SUITE_P(ShardCounts, HardLinkTest, testing::Values(1, 4));

}  // namespace
}  // namespace capfs
