#include "sim/workload/reconfigurer.h"

#include <spdlog/spdlog.h>

#include "rpc/topology/topology.h"
#include "sim/workload/random_selection.h"

namespace capfs::sim {
namespace {

constexpr int kSpareCount = 3;
constexpr Duration kCallTimeout = 2s;
constexpr Duration kPollInterval = 200ms;

}  // namespace

Reconfigurer::Reconfigurer(SimulatedCluster& cluster, Recorder& recorder,
                           uint32_t final_shard_count)
    : cluster_(cluster),
      recorder_(recorder),
      final_shard_count_(final_shard_count),
      metadata_servers_(cluster.get_config().metadata_servers),
      data_servers_(cluster.get_config().data_servers),
      process_(cluster.get_world().get_host("operator").start_process(Role::kAdministrator)),
      endpoint_(process_.get_loop(), process_.get_transport()),
      config_(cluster.get_config()),
      administrator_(process_.get_loop(), endpoint_, config_, kCallTimeout) {
  for (int index = 0; index < kSpareCount; ++index) {
    metadata_servers_.push_back(cluster.declare_metadata_server());
    data_servers_.push_back(cluster.declare_data_server());
  }
}

void Reconfigurer::start_changes() { process_.spawn_task(run_changes()); }

bool Reconfigurer::finish_changes() {
  is_finishing_ = true;
  if (is_finished_) erase_removed_data_servers();
  return is_finished_;
}

// One that was removed while it was down keeps its chunks.
void Reconfigurer::erase_removed_data_servers() {
  for (size_t index = 0; index < data_servers_.size(); ++index) {
    const std::string& name = data_servers_[index].name;
    const auto server = std::ranges::find(config_.data_servers, name, &ServerConfig::name);
    if (server == config_.data_servers.end() || !server->is_removed()) continue;
    cluster_.get_world().get_host(name).crash_processes();
    cluster_.get_world().get_host(name).get_disk().erase_all();
    cluster_.start_data_server(index);
  }
}

proto::ChangeTopologyRequest Reconfigurer::generate_change() {
  Random& random = cluster_.get_world().get_random();
  const bool is_metadata_server = random.generate_bool(0.5);
  const auto& servers = is_metadata_server ? metadata_servers_ : data_servers_;
  const ServerConfig& server = servers[random.generate_below(servers.size())];
  proto::ChangeTopologyRequest request;
  const uint64_t selector = random.generate_below(12);
  if (selector < 5) {
    *request.mutable_add_server()->mutable_server() = encode_server(server);
    request.mutable_add_server()->set_is_metadata_server(is_metadata_server);
  } else if (selector < 8) {
    request.mutable_drain_servers()->add_names(server.name);
  } else if (selector < 10) {
    request.mutable_remove_servers()->add_names(server.name);
  } else if (selector < 11) {
    request.mutable_resume_servers()->add_names(server.name);
  } else {
    request.mutable_set_shards()->set_shard_count(random.generate_between(1, final_shard_count_));
  }
  return request;
}

Task<> Reconfigurer::run_changes() {
  Random& random = cluster_.get_world().get_random();
  const DurationRange interval{0ms, select_one<Duration>(random, {100ms, 500ms, 2s})};
  while (!is_finishing_) {
    const proto::ChangeTopologyRequest request = generate_change();
    const uint64_t initial_version = config_.topology_version;
    if (co_await administrator_.change_topology(request) &&
        config_.topology_version != initial_version) {
      spdlog::info("topology change of kind={} gave topology_version={}",
                   static_cast<int>(request.change_case()), config_.topology_version);
      recorder_.count_probe("topology changes");
      if (request.has_drain_servers()) recorder_.count_probe("topology changes: drain");
      if (request.has_remove_servers()) recorder_.count_probe("topology changes: removal");
    }
    co_await sleep_for(process_.get_loop(), random.generate_duration(interval));
  }
  proto::ChangeTopologyRequest request;
  request.mutable_set_shards()->set_shard_count(final_shard_count_);
  while (!co_await administrator_.change_topology(request)) {
    co_await sleep_for(process_.get_loop(), kPollInterval);
  }
  while (!is_finished_) {
    co_await sleep_for(process_.get_loop(), kPollInterval);
    const Result<ChangeProgress> progress = co_await administrator_.get_progress();
    is_finished_ = progress && progress->is_finished();
  }
}

}  // namespace capfs::sim
