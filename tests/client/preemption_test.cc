#include "client/client_fixture.h"

namespace capfs::sim {
namespace {

using PreemptionTest = ClientFixture;

TEST_F(PreemptionTest, LeaseThatExpiresAtAnyReadingOfTheClockFailsNoOperation) {
  SimulatedClock& clock = get_reader().get_host().get_clock();
  uint64_t reading_count = 0;
  while (!clock.has_pending_jump()) {
    const std::string path = fmt::format("/{}", ++reading_count);
    SCOPED_TRACE(path);
    ASSERT_OK(get_writer().run(get_writer().create_path(path, S_IFDIR | 0755)));
    save_file(get_writer(), path + "/file", "content");
    get_world().advance_time(5s);

    clock.schedule_jump(reading_count, cluster->get_config().lease_duration * 7 / 10);
    ASSERT_TRUE(has_error(read_file(get_reader(), path + "/absent"), ErrorCode::kNotFound));
    ASSERT_TRUE(has_content(read_file(get_reader(), path + "/file"), "content"));
  }
  EXPECT_GE(get_reader().get_metric("capfs_client_lease_lapses_total"), reading_count - 1);
  EXPECT_GT(reading_count, 20);
}

}  // namespace
}  // namespace capfs::sim
