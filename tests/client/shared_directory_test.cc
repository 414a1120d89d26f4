// Many clients create files in one directory while some of them die. `capfs bench publish` is the
// same scenario on real mounts.

#include <sys/stat.h>

#include <list>

#include "client/client_fixture.h"

namespace capfs::sim {
namespace {

constexpr size_t kVictimCount = 3;
constexpr Duration kKillInterval = 10s;

class SharedDirectoryTest : public ClientFixture {
 protected:
  void SetUp() override {}

  void start_clients(size_t client_count) {
    start_cluster({.client_count = client_count});
    ASSERT_OK(get_writer().run(get_writer().create_path("/shared", S_IFDIR | 0755)));
    for (size_t index = 0; index < client_count; ++index) probe_directory(index);
  }

  // Makes the client cache the listing and an absent name, if the shard permits that.
  void probe_directory(size_t client_index) {
    SimulatedClient& client = cluster->get_client(client_index);
    EXPECT_OK(client.run(client.list_directory("/shared")));
    EXPECT_FALSE(client.run(client.stat_path("/shared/absent")));
  }

  void kill_client(size_t client_index) {
    probe_directory(client_index);
    SimulatedClient& client = cluster->get_client(client_index);
    write_range(client, open_file(client, make_path(), true), 0, "never committed");
    client.get_host().crash_processes();
  }

  std::string make_path() { return fmt::format("/shared/{}", ++file_count); }

  Task<> create_file(SimulatedClient* client) {
    const Duration start_time = get_world().get_time();
    ++running_count;
    EXPECT_OK(co_await client->save_file(make_path(), "content"));
    --running_count;
    longest_time = std::max(longest_time, get_world().get_time() - start_time);
  }

  // The survivors take turns, and one of the first clients dies after each kKillInterval.
  void run_creates(Duration create_interval) {
    const size_t survivor_count = cluster->get_client_count() - kVictimCount;
    for (size_t round = 0; round <= kVictimCount + 1; ++round) {
      for (Duration time = 0s; time < kKillInterval; time += create_interval) {
        SimulatedClient& client = cluster->get_client(kVictimCount + (file_count % survivor_count));
        client.get_process().spawn_task(create_file(&client));
        get_world().advance_time(create_interval);
      }
      if (round >= kVictimCount) continue;
      if (should_victims_create) {
        kill_client(round);
      } else {
        probe_directory(round);
        cluster->get_client(round).get_host().crash_processes();
      }
    }
    EXPECT_EQ(running_count, 0);
    EXPECT_EQ(cluster->find_file_state(0)->get_tables().totals.eviction_count(), kVictimCount);
  }

  bool should_victims_create = true;
  size_t file_count = 0;
  size_t running_count = 0;
  Duration longest_time = 0s;
};

TEST_F(SharedDirectoryTest, DeadClientsDelayNoCreateOf200Clients) {
  start_clients(200);
  run_creates(50ms);
  EXPECT_LT(longest_time, 1s);
}

TEST_F(SharedDirectoryTest, TimesFollowEachCreateWithoutRevokesOrLogEntries) {
  start_clients(2);
  SimulatedClient& reader = get_reader();
  const auto count_costs = [&] {
    return std::pair(reader.get_metric("capfs_client_revokes_total"),
                     reader.get_metric("capfs_client_metadata_requests_total"));
  };
  std::optional<std::pair<double, double>> first_costs;
  for (int index = 0; index < 10; ++index) {
    const std::string path = make_path();
    ASSERT_OK(get_writer().run(get_writer().create_path(path, S_IFDIR | 0755)));
    EXPECT_EQ(
        reader.run(reader.stat_path("/shared"))->modification_time().SerializeAsString(),
        get_writer().run(get_writer().stat_path(path))->modification_time().SerializeAsString());
    if (!first_costs) first_costs = count_costs();
  }
  EXPECT_EQ(count_costs(), first_costs);
}

TEST_F(SharedDirectoryTest, ConcurrentStatsShareQueriesUntilTheContentionEnds) {
  start_clients(2);
  SimulatedClient& reader = get_reader();
  const auto count_queries_of_stats = [&] {
    EXPECT_OK(reader.run(reader.stat_path("/shared")));
    const double earlier_count = reader.get_metric("capfs_client_metadata_queries_total");
    std::list<PendingTask<Result<proto::Attributes>>> stats;
    while (stats.size() < 20) stats.push_back(reader.start(reader.stat_path("/shared")));
    get_world().advance_time(2s);
    return reader.get_metric("capfs_client_metadata_queries_total") - earlier_count;
  };
  ASSERT_OK(get_writer().run(get_writer().create_path(make_path(), S_IFDIR | 0755)));
  EXPECT_EQ(count_queries_of_stats(), 2);
  EXPECT_EQ(count_queries_of_stats(), 0);
}

// Between two creates, a contended period of fixed length would end.
TEST_F(SharedDirectoryTest, DeadClientThatListedDuringAPauseDelaysNoCreate) {
  start_clients(8);
  should_victims_create = false;
  run_creates(2500ms);
  EXPECT_LT(longest_time, 1s);
}

}  // namespace
}  // namespace capfs::sim
