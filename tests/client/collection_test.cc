#include "client/client_fixture.h"

namespace capfs::sim {
namespace {

using CollectionTest = ClientFixture;

TEST_F(CollectionTest, RemovalExaminesOnlyTheChunksOfThatFile) {
  start_cluster({.data_server_options = {.garbage_retention = 0s}});
  constexpr int kFileCount = 100;
  for (int index = 0; index < kFileCount; ++index) {
    save_file(get_writer(), fmt::format("/file-{}", index), generate_bytes(64 * kKiB));
  }
  get_world().advance_time(60s);
  const auto get_count = [&](std::string_view name) {
    return cluster->sum_data_metric(fmt::format("capfs_data_{}_chunks_total", name));
  };
  const double examined_count = get_count("collection_examined");
  ASSERT_GE(examined_count, 3 * kFileCount);

  for (const int index : {7, 50}) {
    ASSERT_OK(get_writer().run(get_writer().remove_path(fmt::format("/file-{}", index))));
  }
  EXPECT_TRUE(get_world().run_until([&] { return get_count("collected") == 6; }));
  get_world().advance_time(60s);
  EXPECT_EQ(get_count("collection_examined"), examined_count + 6);
}

}  // namespace
}  // namespace capfs::sim
