// Runs the open load of a farm in virtual time. It shows what grows with the client count:
// messages, waits for round trips, the stall after a failure and, with --cost-factor, overload.

#include <spdlog/spdlog.h>

#include "bench/load/load_report.h"
#include "bench/load/load_result.h"
#include "cli/command_line.h"
#include "load/simulated_farm.h"

namespace capfs::sim {
namespace {

struct SimulationOptions {
  uint32_t client_count = 10'000;
  uint32_t shard_count = 8;
  uint32_t open_rate = 20'000;
  uint32_t create_rate = 0;
  uint32_t server_count = 5;
  uint32_t cost_factor = 0;
  uint32_t max_concurrency = 0;
  uint32_t burst_rate = 0;
  Duration burst_duration = 60s;
  Duration duration = 10s;
  uint32_t filter_bytes_per_miss = ClientOptions().name_filter_bytes_per_miss;
  bool has_power_loss = false;
};

void print_server_totals(SimulatedFarm& farm) {
  uint64_t packet_count = 0;
  uint64_t handshake_count = 0;
  uint64_t deferred_count = 0;
  for (const HostProcessor* processor : farm.get_processors()) {
    packet_count += processor->get_packet_count();
    handshake_count += processor->get_handshake_count();
    deferred_count += processor->get_deferred_handshake_count();
  }
  fmt::print("  Metadata servers so far: {} packets, {} handshakes and {} deferred, {} evictions\n",
             packet_count, handshake_count, deferred_count,
             farm.get_cluster().sum_metadata_metric("capfs_shard_evictions_total"));
  std::fflush(stdout);
}

Result<void> run_simulation(const SimulationOptions& options) {
  proto::LoadStep step;
  step.mutable_data_set()->set_directory_count(32);
  step.mutable_data_set()->set_file_count(4096);
  step.mutable_data_set()->set_max_file_bytes(4 * kKiB);
  step.mutable_rates()->set_open_count(options.open_rate);
  step.mutable_rates()->set_create_count(options.create_rate);
  step.set_duration_ns(options.duration.count());
  step.set_is_cold(true);
  step.set_max_concurrency(options.max_concurrency);
  if (options.burst_rate > 0) add_burst(step, options.burst_rate, options.burst_duration);
  SimulatedFarm farm(
      {.metadata_server_count = options.server_count,
       .data_server_count = 6,
       .client_count = options.client_count,
       .shard_count = options.shard_count,
       .client_options = {.sibling_count = 0,
                          .name_filter_bytes_per_miss = options.filter_bytes_per_miss}},
      step);
  farm.get_cluster().get_network().set_default_conditions({.latency = {900us, 1100us}});
  if (options.cost_factor > 0) farm.set_server_costs(HostCosts().scale_by(options.cost_factor));
  CAPFS_ASSIGN_OR_RETURN(const proto::LoadResult preparation, farm.prepare_files());
  fmt::print("All clients were ready after {:.1f} s\n",
             Duration(preparation.max_uptime_ns()) / 1.0s);
  const proto::LoadResult filter_step = farm.run_step(proto::LoadStep::KIND_CACHE_NAME_FILTERS);
  CAPFS_RETURN_IF_ERROR(check_load_result(filter_step));
  print_server_totals(farm);

  if (options.has_power_loss) farm.schedule_power_loss(options.duration / 4);
  const uint64_t initial_frame_count = farm.count_metadata_frames();
  proto::LoadResult result = farm.run_step(proto::LoadStep::KIND_RUN);
  add_session_failures(result, preparation);
  add_session_failures(result, filter_step);
  fmt::print(
      "{}  Frames per second to the metadata servers: {}\n",
      format_load_text(describe_load(farm.get_step(), options.client_count, result)),
      (farm.count_metadata_frames() - initial_frame_count) * 1s / Duration(step.duration_ns()));
  print_server_totals(farm);
  return check_load_result(result);
}

void add_options(Command command) {
  SimulationOptions& options = command.set_action(run_simulation);
  command.add_count({"--clients", "Clients"}, options.client_count, 1, 60'000);
  command.add_count({"--shards", "Shards"}, options.shard_count, 1, 64);
  command.add_count({"--rate", "Cold opens per second"}, options.open_rate, 0, 1'000'000);
  command.add_count({"--create-rate", "Creates per second"}, options.create_rate, 0, 1'000'000);
  command.add_count({"--servers", "Metadata servers"}, options.server_count, 3, 64);
  command.add_count({"--cost-factor", "Multiplies the metadata servers' default HostCosts"},
                    options.cost_factor, 0, 1000);
  command.add_count({"--concurrency", "Running operations per client"}, options.max_concurrency, 0,
                    65536);
  command.add_count({"--burst-rate", "Cold opens per second"}, options.burst_rate, 0, 1'000'000);
  command.add_duration({"--burst-duration", "With --burst-rate"}, options.burst_duration);
  command.add_count({"--filter-bytes", "As ClientOptions::name_filter_bytes_per_miss"},
                    options.filter_bytes_per_miss, 0, kMiB);
  command.add_duration({"--duration", "Of the load"}, options.duration);
  command.add_flag({"--power-loss", "Of a leader, a data server and 5% of the clients"},
                   options.has_power_loss);
}

}  // namespace
}  // namespace capfs::sim

int main(int argument_count, char** arguments) {
  spdlog::set_level(spdlog::level::err);
  return capfs::run_command_line(argument_count, arguments, capfs::sim::add_options);
}
