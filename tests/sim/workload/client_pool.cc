#include "sim/workload/client_pool.h"

#include <array>

namespace capfs::sim {
namespace {

constexpr std::array kProbedMetrics{"capfs_cache_dropped_entries_total",
                                    "capfs_cache_evicted_segments_total",
                                    "capfs_cache_recipes_total",
                                    "capfs_chunk_hedges_total",
                                    "capfs_client_assembled_chunks_total",
                                    "capfs_client_compactions_total",
                                    "capfs_client_discarded_fills_total",
                                    "capfs_client_dropped_followed_chunks_total",
                                    "capfs_client_encoding_saved_bytes_total",
                                    "capfs_client_followed_bytes_total",
                                    "capfs_client_lease_lapses_total",
                                    "capfs_client_lost_sessions_total",
                                    "capfs_client_metadata_queries_total",
                                    "capfs_client_name_filter_queries_total",
                                    "capfs_client_released_inodes_total",
                                    "capfs_client_spilled_bytes_total",
                                    "capfs_client_staged_bytes_total",
                                    "capfs_client_write_revokes_total",
                                    "capfs_peer_failed_requests_total",
                                    "capfs_peer_hedges_total",
                                    "capfs_peer_uploaded_bytes_total"};

// Each subscription ends after a random time, and the next one starts.
Task<> repeat_subscriptions(SimulatedClient* client, Random* random) {
  while (true) {
    const auto subscription = client->get_client().subscribe(kRootInodeId, /*is_directory=*/true);
    co_await sleep_for(client->get_process().get_loop(), random->generate_duration({1s, 20s}));
  }
}

}  // namespace

ClientPool::ClientPool(SimulatedCluster& cluster, Workload& workload, Recorder& recorder)
    : cluster_(cluster),
      workload_(workload),
      recorder_(recorder),
      entries_(cluster.get_client_count()) {
  for (size_t index = 0; index < entries_.size(); ++index) start_applications(index);
}

void ClientPool::add_subscriptions() {
  has_subscriptions_ = true;
  for (size_t index = 0; index < entries_.size(); ++index) start_subscriptions(index);
}

void ClientPool::start_subscriptions(size_t index) {
  SimulatedClient& client = cluster_.get_client(index);
  client.get_process().spawn_task(
      repeat_subscriptions(&client, &cluster_.get_world().get_random()));
}

SystemCalls* ClientPool::find_calls(size_t index) {
  return cluster_.get_client(index).get_process().is_running() ? entries_[index].calls.get()
                                                               : nullptr;
}

bool ClientPool::has_running_application() const {
  return std::ranges::any_of(entries_, [](const Entry& entry) {
    return !std::ranges::all_of(entry.applications, &PendingTask<void>::is_complete);
  });
}

bool ClientPool::has_running_client() {
  for (size_t index = 0; index < entries_.size(); ++index) {
    if (find_calls(index) != nullptr) return true;
  }
  return false;
}

void ClientPool::start_applications(size_t index) {
  SimulatedClient& client = cluster_.get_client(index);
  Entry& entry = entries_[index];
  entry.calls = std::make_unique<SystemCalls>(client, index, recorder_);
  for (uint64_t count = cluster_.get_world().get_random().generate_between(1, 3); count > 0;
       --count) {
    entry.applications.push_back(client.start(workload_.run_application(entry.calls.get())));
  }
}

void ClientPool::record_exit(size_t index) {
  if (!entries_[index].calls) return;
  recorder_.interrupt_operations(index);
  FaultRecord& exit = recorder_.start_fault(FaultEffect::kSessionEnd, index);
  exit.end = exit.start;
  for (FaultRecord* fault : entries_[index].shutdown_faults) fault->end = exit.end;
  for (const char* name : kProbedMetrics) {
    recorder_.count_probe(name, static_cast<uint64_t>(cluster_.get_client(index).get_metric(name)));
  }
  const double directory_count = cluster_.get_client(index).get_metric(
      "capfs_client_used_siblings_total", {{"kind", "directory"}});
  recorder_.count_probe("used prefetched subdirectories", static_cast<uint64_t>(directory_count));
  entries_[index] = {};
}

void ClientPool::restart_client(size_t index) {
  cluster_.get_client(index).get_host().crash_processes();
  record_exit(index);
  cluster_.start_client(index);
  start_applications(index);
  if (has_subscriptions_) start_subscriptions(index);
}

void ClientPool::shut_down_client(size_t index) {
  if (find_calls(index) == nullptr || !entries_[index].shutdown_faults.empty()) return;
  entries_[index].shutdown_faults = {&recorder_.start_fault(FaultEffect::kShutdown, index),
                                     &recorder_.start_fault(FaultEffect::kSessionEnd, index)};
  cluster_.get_client(index).get_process().spawn_task(run_shutdown(index));
}

Task<> ClientPool::run_shutdown(size_t index) {
  SimulatedClient& client = cluster_.get_client(index);
  // The checker sees a failure as a loss in the log.
  std::ignore = co_await client.get_client().shut_down();
  client.get_process().crash();
}

}  // namespace capfs::sim
