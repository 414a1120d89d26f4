#include "peers/peer_scenario.h"

#include <algorithm>
#include <cmath>

#include "sim/cluster/simulated_cluster.h"

namespace capfs::sim {
namespace {

// A loop device sends one request of up to this size at a time.
constexpr uint64_t kKernelReadSize = kMiB;
constexpr Duration kWarmUpDuration = 10s;

enum class ReaderKind : uint8_t { kOrdinary, kSlow, kPartial, kCorrupting, kDying, kEarly };

struct Reader {
  SimulatedClient* client = nullptr;
  ReaderKind kind = ReaderKind::kOrdinary;
  std::optional<Duration> duration;
  bool has_failed = false;
  double bytes_uploaded_before_close = 0;
};

std::vector<std::string> list_failure_domains(const PeerScenario& scenario) {
  std::vector<std::string> domains;
  domains.reserve(scenario.rack_count);
  for (size_t index = 0; index < scenario.rack_count; ++index) {
    domains.push_back(scenario.zone_count == 0
                          ? fmt::format("rack{}", index)
                          : fmt::format("zone{}/rack{}", index % scenario.zone_count, index));
  }
  return domains;
}

// Returns 0 if the file is written at once, before the links have their rates.
double get_write_rate(const PeerScenario& scenario) {
  return std::max(scenario.subscribed_write_rate, scenario.dirty_write_rate);
}

class ScenarioRun {
 public:
  explicit ScenarioRun(const PeerScenario& scenario)
      : scenario_(scenario),
        link_time_(scenario.file_size * std::nano::den / scenario.link_bytes_per_second),
        // The simulated clients share the buffers that peers send, but not those of a disk or a
        // server.
        cluster_({.seed = scenario.seed,
                  .data_server_count = scenario.data_server_count,
                  .client_count = scenario.reader_count + 1,
                  .client_options =
                      {.memory_cache_bytes =
                           (128 * kMiB) +
                           // Unread chunks may take a quarter.
                           (get_write_rate(scenario) > 0 ? 2 * scenario.file_size : 0) +
                           (scenario.peer_mode == PeerMode::kOff ? 0 : 2 * scenario.file_size),
                       .disk_cache_bytes = scenario.disk_cache_bytes,
                       .dirty_memory_bytes = ClientOptions().dirty_memory_bytes +
                                             (scenario.is_dirty ? 2 * scenario.file_size : 0),
                       .read_ahead_bytes = scenario.read_ahead_bytes,
                       .peer_mode = scenario.peer_mode,
                       .peer_upload_bytes_per_second = scenario.upload_bytes_per_second,
                       .readers_per_data_server = scenario.readers_per_data_server,
                       .stripe_count = scenario.stripe_count,
                       .should_warm_connections = scenario.should_warm_connections},
                  .client_failure_domains = scenario.are_racks_configured
                                                ? list_failure_domains(scenario)
                                                : std::vector<std::string>()}),
        content_(get_world().get_random().generate_bytes(scenario.file_size)),
        readers_(scenario.reader_count) {}

  PeerScenarioResult run_readers() {
    SimulatedClient& writer = cluster_.get_client(0);
    if (scenario_.is_dirty) {
      get_world().advance_time(kWarmUpDuration);
      cluster_.get_network().set_host_rate(writer.get_host().get_name(),
                                           2 * scenario_.link_bytes_per_second);
    }
    if (get_write_rate(scenario_) == 0) write_file(writer);
    if (!scenario_.is_dirty) get_world().advance_time(kWarmUpDuration);
    assign_kinds();
    set_link_conditions();
    assign_racks();
    const size_t initial_connection_count = count_connections();
    if (scenario_.subscribed_write_rate > 0) subscribe_readers();
    if (get_write_rate(scenario_) > 0) write_paced_file(writer);
    for (Reader& reader : readers_) reader.client->get_process().spawn_task(read_file(&reader));
    get_world().advance_time(duration_cast<Duration>(link_time_ * scenario_.failure_time));
    inject_failures();
    const auto is_finished = [](const Reader& reader) {
      return reader.duration || reader.kind == ReaderKind::kDying ||
             reader.kind == ReaderKind::kSlow;
    };
    for (const Reader& reader : readers_) {
      CAPFS_CHECK(get_world().run_until([&] { return is_finished(reader); }, 1h), "a read hangs");
    }
    PeerScenarioResult result = collect_result();
    for (const std::string& rack : list_failure_domains(scenario_)) {
      result.copies_per_rack +=
          static_cast<double>(cluster_.get_network().get_rack_uplink(rack).received_bytes) /
          static_cast<double>(scenario_.file_size * scenario_.rack_count);
    }
    result.new_connection_count =
        std::max(count_connections(), initial_connection_count) - initial_connection_count;
    return result;
  }

 private:
  World& get_world() { return cluster_.get_world(); }

  void write_file(SimulatedClient& writer) {
    const FileHandle handle = writer.run(writer.open_path("/image", true)).value();
    Result<void> result = writer.run(writer.write_range(handle, 0, content_));
    if (result && !scenario_.is_dirty) result = writer.run(writer.get_client().sync(handle));
    CAPFS_CHECK(result.has_value(), "the write failed: {}", result.error().format());
    writer.get_client().close(handle);
  }

  static Task<> follow_root(SimulatedClient* client) {
    const auto subscription = client->get_client().subscribe(kRootInodeId, /*is_directory=*/true);
    co_await sleep_for(client->get_process().get_loop(), 24h);
  }

  void subscribe_readers() {
    for (const Reader& reader : readers_)
      reader.client->get_process().spawn_task(follow_root(reader.client));
    get_world().advance_time(1s);
  }

  void write_paced_file(SimulatedClient& writer) {
    cluster_.get_network().set_host_rate(writer.get_host().get_name(),
                                         scenario_.link_bytes_per_second);
    const FileHandle handle = writer.run(writer.open_path("/image", true)).value();
    const double segment_fraction =
        static_cast<double>(kMiB) / static_cast<double>(content_.size());
    for (uint64_t offset = 0; offset < content_.size(); offset += kMiB) {
      get_world().advance_time(
          duration_cast<Duration>(link_time_ * segment_fraction / get_write_rate(scenario_)));
      const Result<void> result =
          writer.run(writer.write_range(handle, offset, content_.substr(offset, kMiB)));
      CAPFS_CHECK(result.has_value(), "the write failed: {}", result.error().format());
    }
    writer.get_client().close(handle);
  }

  size_t count_connections() const {
    size_t end_count = 0;
    for (const Reader& reader : readers_) {
      end_count += reader.client->get_process().get_peer_transport().get_connection_count();
    }
    return end_count / 2;
  }

  void assign_kinds() {
    for (size_t index = 0; index < readers_.size(); ++index) {
      readers_[index].client = &cluster_.get_client(index + 1);
    }
    for (const auto& [kind, count] :
         {std::pair(ReaderKind::kSlow, scenario_.slow_reader_count),
          std::pair(ReaderKind::kPartial, scenario_.partial_reader_count),
          std::pair(ReaderKind::kCorrupting, scenario_.corrupting_reader_count),
          std::pair(ReaderKind::kDying, scenario_.dying_reader_count),
          std::pair(ReaderKind::kEarly, scenario_.early_reader_count)}) {
      for (size_t index = 0; index < count; ++index) {
        const size_t reader_index = (index * readers_.size() / count) + static_cast<size_t>(kind);
        readers_[reader_index % readers_.size()].kind = kind;
      }
    }
  }

  void set_link_conditions() {
    SimulatedNetwork& network = cluster_.get_network();
    const LinkConditions conditions{
        .latency = {scenario_.latency * 9 / 10, scenario_.latency * 11 / 10},
        .bytes_per_second = 100'000'000'000};
    network.set_default_conditions(conditions);
    for (size_t index = 0; index < scenario_.data_server_count; ++index) {
      network.set_host_rate(
          cluster_.list_data_hosts()[index],
          scenario_.link_bytes_per_second / (index < scenario_.slow_data_server_count ? 10 : 1));
    }
    for (const Reader& reader : readers_) {
      const std::string& host = reader.client->get_host().get_name();
      network.set_host_rate(
          host, scenario_.link_bytes_per_second / (reader.kind == ReaderKind::kSlow ? 10 : 1));
      if (scenario_.processor_bytes_per_second > 0) {
        const Duration payload_time(64 * kKiB * std::nano::den /
                                    scenario_.processor_bytes_per_second);
        network.set_host_costs(host, {.payload_time = get_world().get_random().generate_duration(
                                          {payload_time, 2 * payload_time})});
      }
      if (reader.kind != ReaderKind::kCorrupting && scenario_.peer_latency == 0s) continue;
      for (const Reader& other : readers_) {
        auto& link = network.get_link(host, other.client->get_host().get_name());
        if (reader.kind == ReaderKind::kCorrupting) link.payload_corruption_rate = 1;
        if (scenario_.peer_latency > 0s) {
          link.conditions = conditions;
          link.conditions->latency = {scenario_.peer_latency, scenario_.peer_latency};
        }
      }
    }
  }

  void assign_racks() {
    const std::vector<std::string> racks = list_failure_domains(scenario_);
    for (size_t index = 0; !racks.empty() && index <= readers_.size(); ++index) {
      const std::string& rack = racks[index % racks.size()];
      cluster_.get_network().set_host_rack(cluster_.get_client(index).get_host().get_name(), rack);
      cluster_.get_network().get_rack_uplink(rack).interface.bytes_per_second = std::llround(
          scenario_.rack_uplink_factor * static_cast<double>(scenario_.link_bytes_per_second));
    }
  }

  void inject_failures() {
    for (const Reader& reader : readers_) {
      if (reader.kind == ReaderKind::kDying) reader.client->get_host().cut_power();
    }
    for (size_t index = 0; index < scenario_.dying_data_server_count; ++index) {
      get_world().get_host(cluster_.list_data_hosts()[index]).cut_power();
    }
    if (!scenario_.does_tracker_die) return;
    std::map<double, size_t> indices_by_load;
    for (size_t index = 0; index < scenario_.data_server_count; ++index) {
      indices_by_load[cluster_.get_data_metric(index, "capfs_tracker_requests_total")] = index;
    }
    get_world().get_host(cluster_.list_data_hosts()[indices_by_load.rbegin()->second]).cut_power();
  }

  Task<bool> verify_range(SimulatedClient* client, FileHandle handle, uint64_t offset,
                          uint32_t size) {
    const Result<ReadResult> result = co_await client->get_client().read({handle, offset, size});
    if (!result) co_return false;
    std::string_view expected = std::string_view(content_).substr(offset, size);
    for (const Buffer& part : result->parts) {
      if (!expected.starts_with(part.get_view())) co_return false;
      expected.remove_prefix(part.size());
    }
    const bool is_complete = expected.empty();
    co_return is_complete;
  }

  Task<> read_segments(Reader* reader, FileHandle handle) {
    Random& random = get_world().get_random();
    const uint64_t segment_count = divide_rounding_up(content_.size(), kMiB);
    const bool is_partial = reader->kind == ReaderKind::kPartial;
    const uint64_t read_count =
        is_partial ? divide_rounding_up(segment_count * 6, 100) : segment_count;
    for (uint64_t index = 0; index < read_count && !reader->has_failed; ++index) {
      const uint64_t segment = is_partial ? random.generate_between(0, segment_count - 1) : index;
      reader->has_failed = !co_await verify_range(reader->client, handle, segment * kMiB, kMiB);
      if (scenario_.read_interval > 0s)
        co_await sleep_for(reader->client->get_process().get_loop(), scenario_.read_interval);
    }
  }

  Task<> read_ranges(Reader* reader, FileHandle handle) {
    Random& random = get_world().get_random();
    const uint64_t file_block_count = content_.size() / kBlockSize;
    uint64_t remaining_count =
        file_block_count * 6 / (reader->kind == ReaderKind::kEarly ? 500 : 100);
    while (remaining_count > 0) {
      const double exponent = static_cast<double>(random.generate_between(0, 1000)) / 1000;
      const uint64_t block_count =
          std::min(remaining_count,
                   static_cast<uint64_t>(std::pow(scenario_.max_range_block_count, exponent)));
      remaining_count -= block_count;
      uint64_t offset = random.generate_between(0, file_block_count - block_count) * kBlockSize;
      for (const uint64_t end = offset + (block_count * kBlockSize); offset < end;
           offset += kKernelReadSize) {
        const bool is_correct = co_await verify_range(reader->client, handle, offset,
                                                      std::min(kKernelReadSize, end - offset));
        reader->has_failed |= !is_correct;
      }
    }
    reader->client->get_client().close(handle);
  }

  Task<> read_file(Reader* reader) {
    Random& random = get_world().get_random();
    co_await sleep_for(reader->client->get_process().get_loop(),
                       random.generate_duration(
                           {0ns, duration_cast<Duration>(link_time_ * scenario_.start_spread)}));
    const Duration start_time = get_world().get_time();
    const Result<FileHandle> handle = co_await reader->client->open_path("/image", false);
    reader->has_failed = !handle;
    if (handle && scenario_.max_range_block_count > 0) {
      co_await read_ranges(reader, *handle);
    } else if (handle) {
      co_await read_segments(reader, *handle);
    }
    reader->duration = get_world().get_time() - start_time;
    reader->bytes_uploaded_before_close =
        reader->client->get_metric("capfs_peer_uploaded_bytes_total");
  }

  PeerScenarioResult collect_result() const {
    PeerScenarioResult result;
    const bool are_all_partial = scenario_.partial_reader_count == readers_.size();
    for (const Reader& reader : readers_) {
      SimulatedClient& client = *reader.client;
      if (reader.kind == ReaderKind::kOrdinary || are_all_partial) {
        result.relative_times.push_back(std::chrono::duration<double>(*reader.duration) /
                                        link_time_);
      }
      result.failed_read_count += reader.has_failed ? 1 : 0;
      const double server_bytes =
          client.get_metric("capfs_client_fetched_bytes_total", {{"source", "server"}});
      const double peer_bytes =
          client.get_metric("capfs_client_fetched_bytes_total", {{"source", "peer"}});
      const double uploaded_bytes = client.get_metric("capfs_peer_uploaded_bytes_total");
      result.server_bytes += server_bytes;
      result.peer_bytes += peer_bytes;
      result.staged_bytes += client.get_metric("capfs_client_staged_bytes_total");
      result.uploaded_bytes += uploaded_bytes;
      if (reader.kind == ReaderKind::kSlow) result.slow_reader_uploaded_bytes += uploaded_bytes;
      result.cross_rack_bytes +=
          client.get_metric("capfs_client_cross_domain_bytes_total", {{"boundary", "rack"}});
      result.cross_zone_bytes +=
          client.get_metric("capfs_client_cross_domain_bytes_total", {{"boundary", "zone"}});
      result.hedge_count += client.get_metric("capfs_peer_hedges_total");
      result.refused_request_count +=
          client.get_metric("capfs_peer_failed_requests_total", {{"cause", "refused"}});
      result.wrong_reply_count +=
          client.get_metric("capfs_peer_failed_requests_total", {{"cause", "wrong_data"}});
      if (reader.kind == ReaderKind::kEarly) {
        result.bytes_uploaded_after_close.push_back(uploaded_bytes -
                                                    reader.bytes_uploaded_before_close);
      }
      result.min_uploaded_bytes = std::min(result.min_uploaded_bytes, uploaded_bytes);
      result.max_uploaded_bytes = std::max(result.max_uploaded_bytes, uploaded_bytes);
      result.max_memory_bytes =
          std::max(result.max_memory_bytes, client.get_metric("capfs_cache_memory_bytes"));
      if (reader.kind == ReaderKind::kPartial || scenario_.max_range_block_count > 0) {
        result.max_partial_reader_bytes =
            std::max(result.max_partial_reader_bytes, server_bytes + peer_bytes);
      }
      result.max_connection_count =
          std::max(result.max_connection_count,
                   client.get_process().get_peer_transport().get_connection_count());
    }
    std::ranges::sort(result.relative_times);
    result.tracker_request_count = cluster_.sum_data_metric("capfs_tracker_requests_total");
    return result;
  }

  PeerScenario scenario_;
  Duration link_time_;
  SimulatedCluster cluster_;
  std::string content_;
  std::vector<Reader> readers_;
};

}  // namespace

PeerScenarioResult run_peer_scenario(const PeerScenario& scenario) {
  return ScenarioRun(scenario).run_readers();
}

}  // namespace capfs::sim
