#include <spdlog/spdlog.h>

#include <cstdlib>

#include "data/data_cluster.h"

namespace capfs {
namespace {

// Writes, reads and deletes chunks while faults strike. Every kind of crash may hit any number of
// servers. Disk content is lost only within what the design tolerates: between two moments of full
// replication, on a minority of any copyset.
class RandomFaultRun {
 public:
  explicit RandomFaultRun(uint64_t seed)
      : options_{.seed = seed,
                 .data_server_count = 3 + (seed % 4),
                 .replica_count = seed % 8 == 7 ? 5U : 3U,
                 .metadata_server_count = seed % 3 == 0 ? 3U : 1U,
                 .shard_count = seed % 5 == 0 ? 2U : 1U,
                 .server_options = {.garbage_retention = seed % 2 * 3s, .scrub_interval = 5s},
                 .map_options = {.replacement_delay = 3s, .exclusion_duration = 3s}},
        cluster_(options_),
        random_(cluster_.get_world().get_random()) {}

  // Returns the trace hash.
  uint64_t run_rounds() {
    for (int index = 0; index < 4; ++index)
      cluster_.get_client_process().spawn_task(run_workload());
    for (int round = 0; round < 3 && !testing::Test::HasFailure(); ++round) {
      victim_indices_.clear();
      while (victim_indices_.size() < options_.replica_count / 2) {
        victim_indices_.push_back(select_server());
      }
      for (int step = 0; step < 12; ++step) {
        inject_fault();
        cluster_.get_world().advance_time(random_.generate_duration({0ms, 1500ms}));
      }
      end_faults();
      check_convergence();
    }
    EXPECT_GT(acknowledged_count_, 0);
    return cluster_.get_world().get_trace_hash();
  }

 private:
  size_t select_server() { return random_.generate_below(options_.data_server_count); }

  Task<> run_workload() {
    while (true) {
      co_await sleep_for(cluster_.get_client_process().get_loop(),
                         random_.generate_duration({0ms, 150ms}));
      if (is_workload_paused_) continue;
      ++running_operation_count_;
      co_await run_operation();
      --running_operation_count_;
    }
  }

  Task<> run_operation() {
    if (chunks_.size() < 10 || random_.generate_bool(0.45)) {
      const auto chunk = co_await cluster_.write_uncommitted(
          random_.generate_between(1, random_.generate_bool(0.05) ? 150 * kKiB : 3 * kKiB));
      if (!chunk) co_return;
      ++acknowledged_count_;
      chunks_.emplace(chunk->get_key(), *chunk);
      if (random_.generate_bool(0.7)) cluster_.commit_chunk(*chunk);
      co_return;
    }
    const WrittenChunk chunk =
        std::next(chunks_.begin(), random_.generate_below(chunks_.size()))->second;
    if (random_.generate_bool(0.6)) {
      chunks_.erase(chunk.get_key());
      cluster_.unreference_chunk(chunk);
    }
    // Errors are allowed during faults. Wrong bytes are not.
    std::ignore = co_await cluster_.read_and_compare(chunk);
  }

  void restart_server(size_t server_index) {
    // A start may fail while the disk injects errors.
    std::ignore = cluster_.restart_server(server_index);
  }

  void inject_fault() {
    const size_t index = select_server();
    sim::SimulatedHost& host = cluster_.get_host(index);
    sim::SimulatedNetwork& network = cluster_.get_network();
    const uint64_t fault_kind = random_.generate_below(16);
    spdlog::info("time_ms={} fault_kind={} server_index={}", cluster_.get_world().get_time() / 1ms,
                 fault_kind, index);
    switch (fault_kind) {
      case 0:
        return host.crash_processes();
      case 1:
        return host.cut_power_at_disk_operation(random_.generate_below(30));
      case 2:
        return host.crash_at_disk_operation(random_.generate_below(30));
      case 3:
        return host.pause_processes();
      case 4:
        return network.isolate_host(host.get_name());
      case 5:
        return network.block_link(host.get_name(), cluster_.get_host(select_server()).get_name());
      case 6:
        return network.set_default_conditions(
            {.loss_rate = 0.02, .duplication_rate = 0.05, .reordering_rate = 0.2});
      case 7:
        return host.get_disk().set_conditions(
            {.write_error_rate = 0.05, .sync_error_rate = 0.1, .operation_delay = {0ms, 20ms}});
      case 8:
        return host.get_disk().set_conditions({.capacity_bytes = host.get_disk().get_used_bytes()});
      case 9:
      case 10:
        return damage_disk(victim_indices_[random_.generate_below(victim_indices_.size())]);
      case 11:
        return cluster_.restart_metadata_server(
            random_.generate_below(options_.metadata_server_count));
      case 12:
        return cut_all_power();
      case 13:
        return restart_server(index);
      default:
        return end_faults();
    }
  }

  void damage_disk(size_t server_index) {
    sim::SimulatedDisk& disk = cluster_.get_disk(server_index);
    const uint64_t kind = random_.generate_below(3);
    if (kind == 0) {
      for (int count = 0; count < 20; ++count) disk.flip_random_bit("segments");
    }
    // Also after bit rot, because only a restart rereads the slot tables.
    cluster_.get_host(server_index).cut_power();
    if (kind == 1) disk.erase_all();
    if (kind == 2 && old_images_.contains(server_index)) {
      disk.restore_image(old_images_[server_index]);
    }
    restart_server(server_index);
  }

  void cut_all_power() {
    for (size_t index = 0; index < options_.data_server_count; ++index) {
      cluster_.get_host(index).cut_power();
      if (random_.generate_bool(0.7)) restart_server(index);
    }
    for (size_t index = 0; index < options_.metadata_server_count; ++index) {
      cluster_.get_metadata_host(index).cut_power();
      cluster_.restart_metadata_server(index);
    }
  }

  void end_faults() {
    cluster_.get_network().heal_partitions();
    cluster_.get_network().set_default_conditions({});
    for (size_t index = 0; index < options_.data_server_count; ++index) {
      sim::SimulatedDisk& disk = cluster_.get_disk(index);
      disk.set_conditions({});
      disk.set_operation_trigger(0, nullptr);
      cluster_.get_host(index).resume_processes();
      if (!cluster_.is_server_running(index)) EXPECT_OK(cluster_.restart_server(index));
      if (random_.generate_bool(0.3)) old_images_[index] = disk.copy_image();
    }
  }

  void check_convergence() {
    is_workload_paused_ = true;
    ASSERT_TRUE(cluster_.wait_until([&] { return running_operation_count_ == 0; }, 120s));
    // A whole scrub, so that the status knows of all bit rot.
    cluster_.get_world().advance_time(2 * options_.server_options.scrub_interval);
    ASSERT_TRUE(cluster_.wait_until_replicated(120s))
        << "lost_chunk_count=" << cluster_.get_status().lost_chunk_count();
    for (const auto& [key, chunk] : chunks_) {
      EXPECT_GE(cluster_.count_replicas(chunk), options_.replica_count) << key.format();
      EXPECT_OK(cluster_.read_chunk(chunk));
    }
    EXPECT_TRUE(cluster_.wait_until([&] {
      double stored_count = 0;
      for (size_t index = 0; index < options_.data_server_count; ++index) {
        stored_count += cluster_.get_metrics(index).get_value("capfs_data_chunks");
      }
      return stored_count == static_cast<double>(chunks_.size() * options_.replica_count);
    })) << "garbage or stray chunks remain";
    const auto chunk = cluster_.write_chunk(1000);
    ASSERT_OK(chunk);
    chunks_.emplace(chunk->get_key(), *chunk);
    is_workload_paused_ = false;
  }

  DataClusterOptions options_;
  DataCluster cluster_;
  sim::Random& random_;
  std::map<ChunkKey, WrittenChunk> chunks_;
  std::vector<size_t> victim_indices_;
  std::map<size_t, sim::DiskImage> old_images_;
  bool is_workload_paused_ = false;
  int running_operation_count_ = 0;
  uint64_t acknowledged_count_ = 0;
};

uint64_t get_setting(const char* variable_name, uint64_t default_value) {
  const char* value = std::getenv(variable_name);
  return value == nullptr ? default_value : std::stoull(value);
}

TEST(RandomFaultTest, AcknowledgedChunksSurviveAndTheClusterHeals) {
  const uint64_t first_seed = get_setting("CAPFS_FIRST_SEED", 0);
  const uint64_t end_seed = first_seed + get_setting("CAPFS_SEED_COUNT", 24);
  for (uint64_t seed = first_seed; seed < end_seed && !HasFailure(); ++seed) {
    SCOPED_TRACE(fmt::format("CAPFS_FIRST_SEED={}", seed));
    RandomFaultRun(seed).run_rounds();
  }
}

TEST(RandomFaultTest, SeedDeterminesTheRun) {
  EXPECT_EQ(RandomFaultRun(3).run_rounds(), RandomFaultRun(3).run_rounds());
}

}  // namespace
}  // namespace capfs
