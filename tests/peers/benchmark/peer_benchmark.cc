// Runs one simulated handoff and prints its times in units of the link's time for the file.

#include <spdlog/spdlog.h>

#include <CLI/CLI.hpp>

#include "peers/peer_scenario.h"

int main(int argument_count, char** arguments) {
  using capfs::PeerMode;
  capfs::sim::PeerScenario scenario;
  CLI::App application("Simulates a handoff with peer transfer");
  const std::map<std::string, PeerMode> modes{
      {"off", PeerMode::kOff}, {"on", PeerMode::kTrees}, {"referrals", PeerMode::kReferrals}};
  application.add_option("--peers", scenario.peer_mode)->transform(CLI::CheckedTransformer(modes));
  application.add_option("--seed", scenario.seed);
  application.add_option("--readers", scenario.reader_count);
  application.add_option("--data-servers", scenario.data_server_count);
  application.add_option("--size", scenario.file_size)->transform(CLI::AsSizeValue(false));
  application.add_option("--link-rate", scenario.link_bytes_per_second);
  application.add_option("--processor-rate", scenario.processor_bytes_per_second);
  application.add_option("--readers-per-server", scenario.readers_per_data_server);
  application.add_option("--read-ahead", scenario.read_ahead_bytes)
      ->transform(CLI::AsSizeValue(false));
  application.add_option_function<int64_t>(
      "--latency-us", [&](int64_t count) { scenario.latency = std::chrono::microseconds(count); });
  application.add_flag("--dirty", scenario.is_dirty);
  application.add_option("--dirty-write-rate", scenario.dirty_write_rate);
  application.add_option("--subscribed-write-rate", scenario.subscribed_write_rate);
  application.add_option("--start-spread", scenario.start_spread);
  application.add_option("--racks", scenario.rack_count);
  application.add_option("--zones", scenario.zone_count);
  application.add_option("--uplink-factor", scenario.rack_uplink_factor);
  application.add_option("--configured-racks", scenario.are_racks_configured);
  application.add_option("--slow", scenario.slow_reader_count);
  application.add_option("--slow-servers", scenario.slow_data_server_count);
  application.add_option("--partial", scenario.partial_reader_count);
  application.add_option("--range-blocks", scenario.max_range_block_count);
  application.add_option("--stripes", scenario.stripe_count)->check(CLI::PositiveNumber);
  application.add_option("--early", scenario.early_reader_count);
  application.add_option("--failure-time", scenario.failure_time);
  application.add_option("--corrupting", scenario.corrupting_reader_count);
  application.add_option("--dying", scenario.dying_reader_count);
  application.add_option("--dying-servers", scenario.dying_data_server_count);
  application.add_flag("--dying-tracker", scenario.does_tracker_die);
  CLI11_PARSE(application, argument_count, arguments);
  spdlog::set_level(spdlog::level::err);

  const capfs::sim::PeerScenarioResult result = run_peer_scenario(scenario);
  const std::vector<double>& times = result.relative_times;
  const auto file_size = static_cast<double>(scenario.file_size);
  fmt::print(
      "median={:.2f} p99={:.2f} server_share={:.3f} upload={:.2f}..{:.2f} wasted={:.3f} hedges={} "
      "refused={} connections={} tracker_requests={} partial_fetched={:.3f} copies_per_rack={:.2f} "
      "failed={}\n",
      times.at(times.size() / 2), times.at(capfs::divide_rounding_up(times.size() * 99, 100) - 1),
      result.get_server_share(), result.min_uploaded_bytes / file_size,
      result.max_uploaded_bytes / file_size,
      (result.uploaded_bytes - result.peer_bytes) / (result.server_bytes + result.peer_bytes),
      result.hedge_count, result.refused_request_count, result.max_connection_count,
      result.tracker_request_count, result.max_partial_reader_bytes / file_size,
      result.copies_per_rack, result.failed_read_count);
  return result.failed_read_count == 0 ? 0 : 1;
}
