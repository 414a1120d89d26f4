#include "client/peer/tracker_client.h"

namespace capfs {
namespace {

constexpr Duration kMapTimeout = 200ms;
constexpr Duration kMapPollInterval = 2ms;
constexpr Duration kTrackerTimeout = 5s;
constexpr Duration kTrackerSilenceTimeout = 2s;

template <typename T>
Task<> fulfill_promise(Promise<T> promise, Task<T> task) {
  promise.set_value(co_await task);
}

}  // namespace

Task<Result<proto::JoinSwarmResponse>> TrackerClient::join_swarm(uint64_t swarm_id,
                                                                 const SwarmPlan* plan,
                                                                 Duration lifetime) {
  proto::JoinSwarmRequest request;
  request.set_swarm_id(swarm_id);
  *request.mutable_address() = encode_peer_address(plan->own_member.address);
  request.set_lifetime_ms(lifetime / 1ms);
  request.set_completed_offset(plan->own_member.completed_offset);
  request.set_zone_id(plan->own_member.location.zone_id);
  request.set_rack_id(plan->own_member.location.rack_id);
  request.set_needs_even_spacing(plan->is_large_file && request.rack_id() != 0);
  if (plan->own_member.ring_point) request.set_ring_point(*plan->own_member.ring_point);
  request.set_stripe_count(plan->stripe_count);
  request.set_is_idle(plan->is_idle);
  if (plan->stripe_count > 0 && !plan->members.empty()) {
    request.set_join_index(plan->own_member.join_index);
  }
  for (const RingPosition position : peers_.list_connected_positions()) {
    request.add_connected_positions(position);
  }
  for (const SwarmPlan::Member& member : plan->members) {
    if (peers_.has_failed(member.address)) request.add_failed_positions(member.position);
  }
  for (const TimePoint deadline = loop_.get_time() + kMapTimeout; loop_.get_time() < deadline;) {
    if (const std::optional<ServerIndex> index = select_tracker(swarm_id)) {
      co_return co_await call_tracker(*index, std::move(request));
    }
    map_fetcher_.request_refresh();
    co_await sleep_for(loop_, kMapPollInterval);
  }
  co_return make_error(ErrorCode::kUnavailable, "no data server is up to track swarm_id={:x}",
                       swarm_id);
}

std::vector<ServerIndex> TrackerClient::list_servers() const {
  const proto::ClusterMap& map = *caller_.get_map();
  std::vector<ServerIndex> servers;
  for (int index = 0; index < map.servers_size(); ++index) {
    if (map.servers(index).is_up()) servers.push_back(index);
  }
  return servers;
}

// Rendezvous hashing, so a failure moves only the failed server's swarms. Only the map counts: if
// clients left a tracker that is merely slow, each fragment of the swarm would load the servers.
std::optional<ServerIndex> TrackerClient::select_tracker(uint64_t swarm_id) const {
  const std::vector<ServerIndex> servers = list_servers();
  if (servers.empty()) return std::nullopt;
  return std::ranges::max(servers, {},
                          [&](ServerIndex index) { return mix_bits(swarm_id + mix_bits(index)); });
}

Task<Result<proto::JoinSwarmResponse>> TrackerClient::call_tracker(
    ServerIndex tracker_index, proto::JoinSwarmRequest request) {
  const Promise<Result<Reply<proto::JoinSwarmResponse>>> promise(loop_);
  TaskScope scope;
  scope.spawn(fulfill_promise(
      promise, caller_.call<proto::JoinSwarmResponse>(tracker_index, std::move(request), {},
                                                      kTrackerSilenceTimeout, kTrackerTimeout,
                                                      Priority::kHigh)));
  while (caller_.get_map()->servers(static_cast<int>(tracker_index)).is_up()) {
    std::optional reply = co_await promise.wait_for(kDataPollInterval);
    if (caller_.is_silent(tracker_index)) map_fetcher_.request_refresh();
    if (!reply) continue;
    CAPFS_CO_RETURN_IF_ERROR(*reply);
    map_fetcher_.observe_version(tracker_index, (*reply)->body.map_version());
    co_return std::move((*reply)->body);
  }
  co_return make_error(ErrorCode::kUnavailable, "server_index={} is down", tracker_index);
}

}  // namespace capfs
