#include "load/simulated_farm.h"

#include "bench/load/load_result.h"

namespace capfs::sim {

SimulatedFarm::SimulatedFarm(ClusterOptions options, proto::LoadStep step)
    : cluster_(std::move(options)), step_(std::move(step)) {
  step_.set_client_count(cluster_.get_client_count());
  for (size_t index = 0; index < cluster_.get_client_count(); ++index) {
    SimulatedClient& client = cluster_.get_client(index);
    targets_.push_back(create_client_target(client.get_client(), client.get_metrics()));
    clients_.push_back(
        std::make_unique<LoadClient>(client.get_process().get_loop(), *targets_.back()));
  }
}

void SimulatedFarm::set_server_costs(const HostCosts& costs) {
  for (const std::string& server : cluster_.list_metadata_hosts()) {
    processors_.push_back(&cluster_.get_network().set_host_costs(server, costs));
  }
}

Result<proto::LoadResult> SimulatedFarm::prepare_files() {
  CAPFS_RETURN_IF_ERROR(check_load_result(run_step(proto::LoadStep::KIND_CREATE_DIRECTORIES)));
  CAPFS_RETURN_IF_ERROR(check_load_result(run_step(proto::LoadStep::KIND_CREATE_FILES)));
  const Duration start_time = cluster_.get_world().get_time();
  proto::LoadResult result = run_step(proto::LoadStep::KIND_CACHE_DIRECTORIES);
  CAPFS_RETURN_IF_ERROR(check_load_result(result));
  result.set_max_uptime_ns((cluster_.get_world().get_time() - start_time).count());
  return result;
}

proto::LoadResult SimulatedFarm::run_step(proto::LoadStep::Kind kind) {
  constexpr Duration kStepTimeout = 10min;
  step_.set_kind(kind);
  std::map<size_t, PendingTask<proto::LoadResult>> tasks;
  for (size_t index = 0; index < clients_.size(); ++index) {
    SimulatedClient& client = cluster_.get_client(index);
    if (!client.get_process().is_running()) continue;
    tasks.emplace(index, client.start(clients_[index]->run_step(step_, index)));
  }
  proto::LoadResult result;
  for (const auto& [index, task] : tasks) {
    const SimulatedProcess& process = cluster_.get_client(index).get_process();
    if (!cluster_.get_world().run_until([&] { return task.is_complete() || !process.is_running(); },
                                        kStepTimeout)) {
      record_failure(result, {ErrorCode::kTimeout, fmt::format("client-{} is blocked", index)});
      break;
    }
    if (task.is_complete()) merge_results(result, task.get_result());
  }
  return result;
}

void SimulatedFarm::schedule_power_loss(Duration delay) {
  World& world = cluster_.get_world();
  world.schedule_callback(delay, [this, &world] {
    if (SimulatedHost* leader = cluster_.find_leader_host()) leader->cut_power();
    world.get_host(cluster_.list_data_hosts().front()).cut_power();
    for (size_t index = 19; index < clients_.size(); index += 20) {
      cluster_.get_client(index).get_host().cut_power();
    }
  });
}

uint64_t SimulatedFarm::count_metadata_frames() {
  uint64_t frame_count = 0;
  for (const std::string& server : cluster_.list_metadata_hosts()) {
    for (size_t index = 0; index < clients_.size(); ++index) {
      const std::string& client = cluster_.get_client(index).get_host().get_name();
      frame_count += cluster_.get_network().get_link(client, server).sent_frame_count;
    }
  }
  return frame_count;
}

}  // namespace capfs::sim
