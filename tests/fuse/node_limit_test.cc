#include "support/mount_fixture.h"

namespace capfs {
namespace {

class NodeLimitTest : public MountTest {
 public:
  std::vector<std::string> get_cluster_options() const override {
    return {"--max-kernel-inodes=40"};
  }
};

TEST_F(NodeLimitTest, EvictsUnusedNodesAndKeepsOpenFiles) {
  const FileDescriptor file = open_file(get_path(0), O_RDWR | O_CREAT);
  for (int index = 0; index < 300; ++index) write_file(get_path(0, std::to_string(index)), "data");
  EXPECT_TRUE(wait_until([&] { return cluster.get_client_metric(0, "capfs_fuse_nodes") <= 60; }));
  EXPECT_EQ(read_file(get_path(0, "0")), "data");
  write_file(get_path(1), "new");
  EXPECT_EQ(send_file_at(file, 0, 100), "new");
}

}  // namespace
}  // namespace capfs
