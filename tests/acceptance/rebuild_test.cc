// A new version of a file whose old version is cached.

#include "acceptance/acceptance_fixture.h"

namespace capfs {
namespace {

class RebuildTest : public AcceptanceTest {
 public:
  std::vector<std::string> get_cluster_options() const override {
    return {"--compression=lz4", "--pieces-on-fast-links"};
  }

  double get_cache_bytes() const { return cluster.get_client_metric(1, "capfs_cache_disk_bytes"); }

  // Reads `name` on mount 1, and waits for its cache writes.
  void expect_content(const std::string& name, const std::string& content) const {
    EXPECT_TRUE(has_content(read_file(get_path(1, name)), content));
    EXPECT_TRUE(
        wait_until([&] { return cluster.get_client_metric(1, "capfs_cache_queued_bytes") == 0; }));
  }
};

TEST_F(RebuildTest, CacheStoresOnlyTheNewBytesAndServesThemWithoutDataServers) {
  std::string old_content;
  while (old_content.size() < 8 * kMiB) old_content += generate_content(64) + std::string(64, 'a');
  save_file("old", old_content);
  expect_content("old", old_content);
  const double old_bytes = get_cache_bytes();
  EXPECT_LT(old_bytes, 0.8 * old_content.size());

  const std::string new_content = generate_content(100'001) + old_content;
  save_file("new", new_content);
  expect_content("new", new_content);
  EXPECT_LT(get_cache_bytes() - old_bytes, 0.2 * old_bytes);

  ASSERT_OK(cluster.terminate_process("client-1"));
  ASSERT_OK(cluster.start_process("client-1"));
  control_data_servers(&DevCluster::kill_process);
  expect_content("new", new_content);
}

}  // namespace
}  // namespace capfs
