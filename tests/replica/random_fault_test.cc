#include <cstdlib>

#include "replica/test_group.h"

namespace capfs {
namespace {

constexpr int kPhaseCount = 4;
constexpr int kFaultsPerPhase = 8;

// Runs commands and reads on every replica that believes it leads, under faults that the seed
// selects. Each phase ends with a check that the group heals and has lost nothing.
class FaultRun {
 public:
  explicit FaultRun(uint64_t seed)
      : group_({.seed = seed, .server_count = seed % 2 == 0 ? 3U : 5U}),
        world_(group_.get_world()),
        random_(world_.get_random()) {}

  void run() {
    group_.start_and_wait_for_leader();
    for (int phase = 0; phase < kPhaseCount && !testing::Test::HasFailure(); ++phase) {
      const bool has_disk_fault = random_.generate_bool(0.5);
      if (has_disk_fault) replace_disk_content(pick_server());
      // With three servers, a restart while one disk is lost waits for an administrator.
      const bool may_restart = !has_disk_fault || group_.get_server_count() > 3;
      for (int count = 0; count < kFaultsPerPhase; ++count) {
        if (may_restart && random_.generate_bool(0.5)) {
          inject_server_fault(pick_server());
        } else {
          inject_network_fault(pick_server());
        }
        run_workload(random_.generate_duration({1ms, 1500ms}));
        if (random_.generate_bool(0.3)) end_faults();
      }
      end_faults();
      group_.expect_full_recovery();
    }
  }

  const History& get_history() const { return group_.get_history(); }
  uint64_t get_trace_hash() const { return world_.get_trace_hash(); }

 private:
  static Task<> read_and_ignore_error(RecordingService* service) {
    std::ignore = co_await service->read_linearizably();
  }

  uint32_t pick_server() {
    const std::optional<uint32_t> leader = group_.find_leader();
    if (leader && random_.generate_bool(0.4)) return *leader;
    return static_cast<uint32_t>(random_.generate_below(group_.get_server_count()));
  }

  void run_workload(Duration duration) {
    const Duration deadline = world_.get_time() + duration;
    while (world_.get_time() < deadline) {
      for (uint32_t index = 0; index < group_.get_server_count(); ++index) {
        if (!group_.is_running(index) || group_.get_process(index).get_loop().is_paused()) continue;
        RecordingService& service = group_.get_service(index);
        if (!service.propose(group_.generate_command())) continue;
        group_.get_process(index).spawn_task(read_and_ignore_error(&service));
      }
      world_.advance_time(random_.generate_duration({0ms, 30ms}));
    }
  }

  void replace_disk_content(uint32_t index) {
    group_.kill_server(index);
    sim::SimulatedDisk& disk = group_.get_disk(index);
    const uint64_t kind = random_.generate_below(3);
    if (kind == 0) {
      disk.erase_all();
    } else if (kind == 1 && old_images_.contains(index)) {
      disk.restore_image(old_images_[index]);
    } else {
      EXPECT_TRUE(disk.flip_random_bit());
    }
    EXPECT_OK(group_.start_server(index));
  }

  void inject_server_fault(uint32_t index) {
    sim::SimulatedHost& host = group_.get_host(index);
    switch (random_.generate_below(7)) {
      case 0:
        return host.cut_power();
      case 1:
        return host.cut_power_at_disk_operation(random_.generate_below(60));
      case 2:
        return host.crash_at_disk_operation(random_.generate_below(60));
      case 3:
        return host.get_disk().set_conditions({.read_error_rate = 0.02,
                                               .write_error_rate = 0.02,
                                               .sync_error_rate = 0.02,
                                               .store_miss_rate = 0.3});
      case 4:
        return host.get_disk().set_conditions(
            {.capacity_bytes = host.get_disk().get_used_bytes() + random_.generate_below(8192),
             .store_miss_rate = 0.3});
      case 5:
        for (uint32_t other = 0; other < group_.get_server_count(); ++other) {
          group_.get_host(other).cut_power();
        }
        return end_faults();
      default:
        std::ignore = group_.start_server(index);
    }
  }

  void inject_network_fault(uint32_t index) {
    sim::SimulatedHost& host = group_.get_host(index);
    sim::SimulatedNetwork& network = world_.get_network();
    const std::string& peer = group_.get_host((index + 1) % group_.get_server_count()).get_name();
    switch (random_.generate_below(7)) {
      case 0:
        return network.isolate_host(host.get_name());
      case 1:
        return network.block_link(host.get_name(), peer);
      case 2:
        return network.reset_connections(host.get_name(), peer);
      case 3:
        return network.set_default_conditions(
            {.loss_rate = 0.1, .duplication_rate = 0.1, .reordering_rate = 0.1});
      case 4:
        return host.pause_processes();
      case 5:
        return host.get_disk().set_conditions(
            {.operation_delay = {1ms, 20ms}, .store_miss_rate = 0.3});
      default:
        old_images_[index] = host.get_disk().copy_image();
    }
  }

  void end_faults() {
    world_.get_network().heal_partitions();
    world_.get_network().set_default_conditions({});
    for (uint32_t index = 0; index < group_.get_server_count(); ++index) {
      group_.get_host(index).resume_processes();
      group_.get_disk(index).set_conditions({});
      group_.get_disk(index).set_operation_trigger(0, nullptr);
    }
    group_.start_stopped_servers();
  }

  TestGroup group_;
  sim::World& world_;
  sim::Random& random_;
  std::map<uint32_t, sim::DiskImage> old_images_;
};

uint64_t read_environment_number(const char* name, uint64_t default_value) {
  const char* text = std::getenv(name);
  return text == nullptr ? default_value : std::stoull(text);
}

TEST(RandomFaultTest, ReplicasAgreeAndLoseNothing) {
  const uint64_t first_seed = read_environment_number("CAPFS_FIRST_SEED", 0);
  const uint64_t seed_count = read_environment_number("CAPFS_SEED_COUNT", 100);
  uint64_t command_count = 0;
  uint64_t read_count = 0;
  for (uint64_t seed = first_seed; seed < first_seed + seed_count; ++seed) {
    SCOPED_TRACE(fmt::format("CAPFS_FIRST_SEED={}", seed));
    FaultRun run(seed);
    run.run();
    ASSERT_FALSE(HasFailure());
    command_count += run.get_history().acknowledged_commands.size();
    read_count += run.get_history().confirmed_read_count;
  }
  EXPECT_GT(command_count, 50 * seed_count);
  EXPECT_GT(read_count, 50 * seed_count);
}

TEST(RandomFaultTest, SeedDeterminesEveryEvent) {
  FaultRun first(/*seed=*/7);
  FaultRun second(/*seed=*/7);
  first.run();
  second.run();
  EXPECT_EQ(first.get_trace_hash(), second.get_trace_hash());
}

}  // namespace
}  // namespace capfs
