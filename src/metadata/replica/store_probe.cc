#include "metadata/replica/store_probe.h"

namespace capfs {
namespace {

constexpr Duration kCheckInterval = 250ms;
constexpr Duration kMaxStallDuration = 2s;
constexpr Duration kProbeTimeout = 500ms;

Task<> probe_store(ReplicaComponents components, uint32_t server_index,
                   proto::ProbeStoreRequest request, std::set<uint32_t>* responsive_indices) {
  const ReplicaOptions& options = components.options;
  if (co_await components.endpoint.call<proto::ProbeStoreResponse>(
          options.config.get_replica_address(server_index, options.shard_id), std::move(request),
          {.timeout = kProbeTimeout, .priority = Priority::kHigh})) {
    responsive_indices->insert(server_index);
  }
}

}  // namespace

Task<> replace_stalled_leader(ReplicaComponents components, NodeDriver* driver) {
  const StoreExecutor& executor = components.state_machine.get_executor();
  const auto is_stalled = [&] {
    return driver->is_leading() && executor.get_access_wait_duration() >= kMaxStallDuration;
  };
  while (true) {
    co_await sleep_for(components.loop, kCheckInterval);
    if (!is_stalled()) continue;
    proto::ProbeStoreRequest request;
    request.set_begin_key(executor.get_awaited_range().begin_key);
    request.set_end_key(executor.get_awaited_range().end_key);
    std::set<uint32_t> responsive_indices;
    std::vector<Task<>> probes;
    for (const raft::FollowerStatus& follower : driver->get_node().get_status().followers) {
      const uint32_t server_index = follower.member.server_index;
      if (follower.member.is_voter && follower.is_caught_up &&
          server_index < components.options.config.metadata_servers.size()) {
        probes.push_back(probe_store(components, server_index, request, &responsive_indices));
      }
    }
    co_await wait_for_all(components.loop, std::move(probes));
    if (is_stalled() && !responsive_indices.empty()) {
      driver->give_up_leadership("this server's store waits for its disk", responsive_indices);
    }
  }
}

Task<Result<Reply<proto::ProbeStoreResponse>>> answer_store_probe(
    StoreExecutor* executor, proto::ProbeStoreRequest request) {
  // Bounds the number of probes that wait behind a stalled job.
  if (const Duration duration = executor->get_access_wait_duration(); duration > kProbeTimeout) {
    co_return make_error(ErrorCode::kBusy, "the store has waited for duration_ms={}",
                         duration / 1ms);
  }
  CAPFS_CO_RETURN_IF_ERROR(co_await executor->run_job([&] {
    if (request.begin_key() >= request.end_key()) return;
    executor->scan(request.begin_key(), request.end_key(),
                   [](std::string_view, std::string_view) { return false; });
  }));
  co_return Reply<proto::ProbeStoreResponse>();
}

}  // namespace capfs
