#include "acceptance/acceptance_fixture.h"
#include "acceptance/holding_proxy.h"
#include "base/config_file.h"

namespace capfs {
namespace {

class LateFillTest : public AcceptanceTest {
 public:
  // Moves each data server to another port, behind a proxy on its configured address.
  void SetUp() override {
    AcceptanceTest::SetUp();
    control_data_servers(&DevCluster::kill_process);
    const Result<ClusterConfig> config = read_cluster_config(cluster.get_cluster_file());
    ASSERT_OK(config);
    ClusterConfig moved_config = *config;
    for (ServerConfig& server : moved_config.data_servers) {
      const Address public_address = server.address;
      server.address.port += moved_config.data_servers.size();
      proxies.emplace_back(public_address, server.address);
    }
    ASSERT_OK(write_cluster_config(cluster.get_cluster_file(), moved_config));
    control_data_servers(&DevCluster::start_process);
    ASSERT_OK(write_cluster_config(cluster.get_cluster_file(), *config));
    ASSERT_OK(cluster.wait_until_healthy());
  }

  // Holds the reply to a read on mount 1, runs `change_file`, which leaves `new_content` in the
  // file, and releases the reply.
  void expect_held_reply_discarded(const std::function<void(const FileDescriptor&)>& change_file,
                                   const std::string& new_content) {
    const std::string old_content = generate_content(200 * kKiB);
    save_file("file", old_content);
    // The same content has the same digest, so reading this file shows what the caches hold.
    save_file("probe", old_content);

    // The lookup of a small file already fetches it.
    for (HoldingProxy& proxy : proxies) proxy.set_holding(true);
    const FileDescriptor reader = open_file(get_path(1), O_RDWR);
    auto read = start_thread([&] { return read_at(reader, 0, old_content.size()); });
    EXPECT_TRUE(
        wait_until([&] { return std::ranges::any_of(proxies, &HoldingProxy::has_held_reply); }));
    EXPECT_EQ(read.wait_for(200ms), std::future_status::timeout);
    change_file(reader);
    for (HoldingProxy& proxy : proxies) proxy.set_holding(false);

    EXPECT_TRUE(has_content(read.get(), new_content));
    EXPECT_EQ(cluster.get_client_metric(1, "capfs_client_discarded_fills_total"), 1);
    const double server_bytes = get_fetched_bytes(1, "server");
    // The read may hit the cache after the lookup's fetch, so only the servers' bytes tell.
    const FileDescriptor probe = open_file(get_path(1, "probe"), O_RDONLY | O_DIRECT);
    EXPECT_TRUE(has_content(read_at(probe, 0, old_content.size()), old_content));
    EXPECT_EQ(get_fetched_bytes(1, "server"), server_bytes + old_content.size());
    // The probe can detect cached bytes: O_DIRECT does not bypass the client's cache.
    const double cache_bytes = get_fetched_bytes(1, "cache");
    EXPECT_TRUE(has_content(read_at(probe, 0, old_content.size()), old_content));
    EXPECT_EQ(get_fetched_bytes(1, "cache"), cache_bytes + old_content.size());
    EXPECT_EQ(get_fetched_bytes(1, "server"), server_bytes + old_content.size());
  }

  std::list<HoldingProxy> proxies;
};

TEST_F(LateFillTest, ReplyAfterRevokeIsDiscarded) {
  expect_held_reply_discarded([&](const FileDescriptor&) { save_file("file", "new"); }, "new");
}

TEST_F(LateFillTest, ReplyAfterLocalTruncationIsDiscarded) {
  expect_held_reply_discarded(
      [](const FileDescriptor& reader) {
        EXPECT_EQ(get_errno(ftruncate(reader.get(), 0)), 0);
        EXPECT_EQ(get_errno(ftruncate(reader.get(), 100)), 0);
      },
      std::string(100, '\0'));
}

}  // namespace
}  // namespace capfs
