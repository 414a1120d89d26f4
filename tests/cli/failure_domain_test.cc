#include <algorithm>
#include <fstream>
#include <random>
#include <thread>

#include "base/whole_file.h"
#include "support/dev_cluster.h"

namespace capfs {
namespace {

using FailureDomainTest = DevClusterTest;

TEST_F(FailureDomainTest, SecondReaderOfARackFetchesFromTheFirst) {
  ASSERT_OK(cluster.start({"--mounts=3", "--peers=on", "--failure-domain=east/rack1"}));
  const auto get_crossing_bytes = [&](size_t client_index) {
    return cluster.get_client_metric(client_index, "capfs_client_cross_domain_bytes_total",
                                     {{"boundary", "zone"}});
  };
  std::mt19937_64 generator(std::random_device{}());
  int file_count = 0;
  // A reader whose peer answers too late uses the data servers.
  EXPECT_TRUE(wait_until([&] {
    std::string content(24 * kMiB, '\0');
    std::ranges::generate(content, [&] { return static_cast<char>(generator()); });
    const std::string name = fmt::format("file-{}", file_count++);
    std::ofstream(cluster.get_mount_path(0) / name) << content;
    const double first_start_bytes = get_crossing_bytes(1);
    const double second_start_bytes = get_crossing_bytes(2);
    EXPECT_TRUE(read_whole_file(cluster.get_mount_path(1) / name, content.size()).value() ==
                content);
    EXPECT_GE(get_crossing_bytes(1) - first_start_bytes, content.size());
    // The tracker learns a member's progress at its next renewal.
    std::this_thread::sleep_for(1s);
    EXPECT_TRUE(read_whole_file(cluster.get_mount_path(2) / name, content.size()).value() ==
                content);
    return HasFailure() || get_crossing_bytes(2) - second_start_bytes < 6 * kMiB;
  }));
}

}  // namespace
}  // namespace capfs
