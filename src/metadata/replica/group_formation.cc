#include "metadata/replica/group_formation.h"

#include <spdlog/spdlog.h>

#include <algorithm>

namespace capfs {
namespace {

constexpr Duration kProbeInterval = 100ms;
constexpr Duration kStatusCallTimeout = 1s;

// A group that is about to grow can be a minority of its placement, and after a restart it needs
// the answers of the new hosts. Returns the topology's group if most of its own voters run.
Task<std::optional<proto::ReplicaGroup>> find_growing_group(ReplicaComponents components,
                                                            ProbeResponses responses) {
  const ReplicaOptions& options = components.options;
  const uint64_t incarnation = options.get_placement().incarnation;
  std::erase_if(responses, [&](const auto& response) {
    return response.group().incarnation() != incarnation;
  });
  if (incarnation == 0 || responses.empty()) co_return std::nullopt;
  for (const proto::ProbeReplicaResponse& response : responses) {
    const auto status = co_await components.endpoint.call<proto::GetReplicaStatusResponse>(
        options.config.get_replica_address(response.server_index(), options.shard_id),
        proto::GetReplicaStatusRequest(), {.timeout = kStatusCallTimeout});
    if (!status) continue;
    const size_t voter_count =
        std::ranges::count_if(status->body.members(), &proto::ReplicaMemberStatus::is_voter);
    if (voter_count > 0 && 2 * responses.size() > voter_count) co_return response.group();
  }
  co_return std::nullopt;
}

}  // namespace

uint64_t generate_identifier(EventLoop& loop) {
  return std::max<uint64_t>(loop.generate_random(), 1);
}

raft::Membership get_initial_membership(const proto::ReplicaGroup& group) {
  raft::Membership membership;
  for (uint32_t index = 0; const raft::ReplicaId replica_id : group.initial_replica_ids()) {
    if (replica_id != 0) {
      membership.push_back({.replica_id = replica_id, .server_index = index, .is_voter = true});
    }
    ++index;
  }
  return membership;
}

bool is_initial_member(const proto::ReplicaGroup& group, uint32_t server_index,
                       raft::ReplicaId replica_id) {
  return std::cmp_less(server_index, group.initial_replica_ids_size()) &&
         group.initial_replica_ids(static_cast<int>(server_index)) == replica_id;
}

Task<proto::ReplicaGroup> GroupFormation::find_or_form_group(raft::ReplicaId replica_id,
                                                             bool is_empty) {
  spdlog::info("shard {}: waiting for a leader, or for each of its servers to start empty",
               components_.options.shard_id);
  for (;; co_await sleep_for(components_.loop, kProbeInterval)) {
    if (const ShardPlacement placement = components_.options.get_placement();
        std::ranges::count(placement.initial_replica_ids, replica_id) != 0) {
      proto::ReplicaGroup group;
      group.set_incarnation(placement.incarnation);
      group.mutable_initial_replica_ids()->Assign(placement.initial_replica_ids.begin(),
                                                  placement.initial_replica_ids.end());
      co_return group;
    }
    const uint64_t initial_epoch = probe_epoch_;
    const ProbeResponses responses = co_await probe_servers(components_, list_other_servers());
    if (probe_epoch_ != initial_epoch) continue;
    for (const proto::ProbeReplicaResponse& response : responses) {
      if (can_join_group(response, responses, replica_id)) co_return response.group();
    }
    // A silent host may have the log of a larger group.
    if (components_.options.config.topology_version != 0 &&
        responses.size() == list_other_servers().size()) {
      if (auto group = co_await find_growing_group(components_, responses)) co_return *group;
    }
    if (!is_empty || !is_forming_server()) continue;
    if (auto group = co_await try_form_group(replica_id, responses)) co_return std::move(*group);
  }
}

bool GroupFormation::can_join_group(const proto::ProbeReplicaResponse& response,
                                    const ProbeResponses& responses,
                                    raft::ReplicaId replica_id) const {
  const ReplicaOptions& options = components_.options;
  const uint64_t incarnation = response.group().incarnation();
  if (incarnation == 0) return false;
  if (is_initial_member(response.group(), options.server_index, replica_id)) return true;
  // The server index becomes permanent, and that of cluster.toml may differ from the topology's.
  if (options.config.topology_version == 0 && response.topology_version() != 0) return false;
  // A minority without a leader may have the disks of an earlier file system. A majority may need
  // this replica's answer to a restart query before it can elect a leader.
  const size_t member_count = std::ranges::count(
      responses, incarnation, [](const auto& other) { return other.group().incarnation(); });
  return response.is_leader() || 2 * member_count > options.get_placement().server_indices.size();
}

// Two rounds with the same runs prove that all servers were empty at one instant between them. The
// second round also voids delayed responses that name a group whose disks are all gone.
Task<std::optional<proto::ReplicaGroup>> GroupFormation::try_form_group(
    raft::ReplicaId replica_id, ProbeResponses first_responses) {
  const std::vector<uint32_t> servers = list_other_servers();
  const auto is_every_server_empty = [&](const ProbeResponses& responses) {
    return responses.size() == servers.size() &&
           std::ranges::all_of(responses, &proto::ProbeReplicaResponse::is_empty);
  };
  if (!is_every_server_empty(first_responses)) co_return std::nullopt;
  const ProbeResponses responses =
      co_await probe_servers(components_, servers, /*is_forming_group=*/true);
  constexpr auto kGetRunId = &proto::ProbeReplicaResponse::run_id;
  if (!is_every_server_empty(responses) ||
      !std::ranges::equal(first_responses, responses, {}, kGetRunId, kGetRunId)) {
    co_return std::nullopt;
  }
  proto::ReplicaGroup group;
  group.set_incarnation(generate_identifier(components_.loop));
  auto& replica_ids = *group.mutable_initial_replica_ids();
  replica_ids.Resize(static_cast<int>(components_.options.config.metadata_servers.size()), 0);
  replica_ids.Set(static_cast<int>(components_.options.server_index), replica_id);
  for (const auto& response : responses) {
    replica_ids.Set(static_cast<int>(response.server_index()), response.replica_id());
  }
  spdlog::info("shard {}: every server is empty; forming the group with incarnation={:x}",
               components_.options.shard_id, group.incarnation());
  co_return group;
}

// Once a topology exists, only the root shard chooses groups: servers that have different versions
// of a placement could otherwise form two.
bool GroupFormation::is_forming_server() const {
  const ReplicaOptions& options = components_.options;
  return options.config.topology_version == 0 &&
         options.server_index == std::ranges::min(options.get_placement().server_indices);
}

std::vector<uint32_t> GroupFormation::list_other_servers() const {
  const ReplicaOptions& options = components_.options;
  std::vector<uint32_t> servers = options.get_placement().list_hosts();
  std::erase(servers, options.server_index);
  return servers;
}

}  // namespace capfs
