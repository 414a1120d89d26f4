#include "metadata/topology/topology_service.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/shard_placement.h"
#include "metadata/replica/group_formation.h"
#include "metadata/replica/shard_survey.h"
#include "metadata/topology/topology_changes.h"
#include "rpc/leader_client.h"
#include "rpc/topology/topology.h"

namespace capfs {
namespace {

constexpr Duration kSurveyInterval = 100ms;
constexpr Duration kSurveyTimeout = 1s;
constexpr Duration kDataStatusTimeout = 3s;

// A later leader of the shard is one of the surveyed replicas. It knows the placement, so it does
// not take a leaving server back after that server has deleted its replica.
bool has_reached_placement(const ShardSurvey& survey, uint64_t topology_version) {
  return survey.leader_index && survey.get_leader().is_fully_replicated() &&
         std::ranges::all_of(survey.replicas, [&](const auto& entry) {
           return entry.second && entry.second->topology_version() >= topology_version;
         });
}

// A leader that does not know a shard refuses the transactions that involve it.
bool knows_topology(const ShardSurvey& survey, uint64_t topology_version) {
  return survey.leader_index && std::ranges::all_of(survey.replicas, [&](const auto& entry) {
           return !entry.second || entry.second->topology_version() >= topology_version;
         });
}

// Makes the identities that run on the assigned servers the first members, once all have answered.
void choose_group(EventLoop& loop, const ShardSurvey& survey, ShardPlacement& placement) {
  std::vector<uint64_t> replica_ids(std::ranges::max(placement.server_indices) + 1);
  for (const uint32_t index : placement.server_indices) {
    const auto& replica = survey.replicas.at(index);
    if (!replica || replica->role() != proto::REPLICA_ROLE_JOINING || replica->incarnation() != 0)
      return;
    replica_ids[index] = replica->replica_id();
  }
  placement.incarnation = generate_identifier(loop);
  placement.initial_replica_ids = std::move(replica_ids);
}

bool is_stable(const ShardPlacement& placement) {
  return placement.incarnation != 0 && placement.initial_replica_ids.empty() &&
         placement.leaving_server_indices.empty();
}

// A command is a whole topology, so apply() depends on no replica's cluster.toml.
class TopologyService final : public ReplicatedService {
 public:
  explicit TopologyService(ReplicaContext& context)
      : context_(context), change_lock_(context.get_loop(), 1), changed_(context.get_loop()) {
    RpcEndpoint& endpoint = context.get_endpoint();
    endpoint.register_call_handler<proto::GetTopologyRequest, proto::GetTopologyResponse>(
        kAllRoles, [this](auto, auto request) { return get_topology(std::move(request)); });
    endpoint.register_call_handler<proto::ChangeTopologyRequest, proto::ChangeTopologyResponse>(
        {Role::kAdministrator},
        [this](auto, auto request) { return change_topology(std::move(request)); });
  }

  void apply(const CommittedCommand& command) override {
    proto::ClusterTopology topology;
    if (!topology.ParseFromArray(command.bytes.data(), static_cast<int>(command.bytes.size())) ||
        topology.version() <= topology_.version()) {
      return;
    }
    topology_ = std::move(topology);
    context_.install_topology(topology_);
    changed_.notify_all();
  }

  std::string save_state() const override { return topology_.SerializeAsString(); }

  Result<void> load_state(std::string_view state) override {
    if (!topology_.ParseFromArray(state.data(), static_cast<int>(state.size()))) {
      return make_error(ErrorCode::kCorrupt, "cannot parse a topology of size={}", state.size());
    }
    if (topology_.version() != 0) context_.install_topology(topology_);
    return {};
  }

  void start_leading() override { leader_tasks_.spawn(run_surveys()); }

  void stop_leading() override {
    ++ended_term_count_;
    leader_tasks_.cancel_all();
    changed_.notify_all();
  }

 private:
  Task<Result<void>> confirm_topology() {
    CAPFS_CO_RETURN_IF_ERROR(co_await context_.confirm_leadership());
    if (topology_.version() != 0) co_return {};
    co_return make_error(ErrorCode::kBusy, "the root shard has not recorded its first topology");
  }

  Task<Result<Reply<proto::GetTopologyResponse>>> get_topology(proto::GetTopologyRequest request) {
    const Result<void> confirmation = co_await confirm_topology();
    // The leader may be on a server that the caller's version does not list.
    const ClusterConfig& config = context_.get_config();
    if (!request.accepts_follower() || config.topology_version <= request.known_version() ||
        (request.incarnation() != 0 && request.incarnation() != config.root_incarnation)) {
      CAPFS_CO_RETURN_IF_ERROR(confirmation);
    }
    co_return Reply<proto::GetTopologyResponse>{
        .body = make_topology_response(config, request, confirmation.has_value())};
  }

  Task<Result<Reply<proto::ChangeTopologyResponse>>> change_topology(
      proto::ChangeTopologyRequest request) {
    const Semaphore::Permit lock = co_await change_lock_.acquire();
    CAPFS_CO_RETURN_IF_ERROR(co_await confirm_topology());
    const ClusterConfig config = context_.get_config();
    proto::GetDataStatusResponse data;
    if (needs_data_status(config, request)) {
      LeaderClient root_shard(context_.get_endpoint(), config, kRootShardId);
      auto reply = co_await root_shard.call_hedged<proto::GetDataStatusResponse>(
          &context_.get_loop(), proto::GetDataStatusRequest(), {.timeout = kDataStatusTimeout});
      if (!reply) co_return make_error(ErrorCode::kBusy, "{}", reply.error().message);
      data = std::move(reply->body);
    }
    CAPFS_CO_ASSIGN_OR_RETURN(ClusterConfig next, plan_topology_change(config, request, data));
    CAPFS_CO_RETURN_IF_ERROR(co_await commit_topology(std::move(next)));
    Reply<proto::ChangeTopologyResponse> reply;
    *reply.body.mutable_topology() = topology_;
    co_return reply;
  }

  // Requires `change_lock_`. Fails with kBusy unless `next` was derived from the applied topology.
  Task<Result<void>> commit_topology(ClusterConfig next) {
    if (topology_.version() != 0 && next.topology_version != topology_.version()) {
      co_return make_error(ErrorCode::kBusy, "topology_version={} is outdated",
                           next.topology_version);
    }
    if (encode_topology(next).SerializeAsString() == topology_.SerializeAsString()) co_return {};
    const uint64_t version = ++next.topology_version;
    const uint64_t initial_term_count = ended_term_count_;
    CAPFS_CO_RETURN_IF_ERROR(
        context_.propose(ServiceId::kTopology, encode_topology(next).SerializeAsString()));
    while (topology_.version() < version && ended_term_count_ == initial_term_count) {
      co_await changed_.wait();
    }
    if (ended_term_count_ != initial_term_count) {
      co_return make_error(ErrorCode::kNotLeader, "this replica stopped leading the root shard");
    }
    spdlog::info("committed topology_version={} with shard_count={}", version, next.shard_count);
    co_return {};
  }

  ClusterConfig make_first_topology() const {
    ClusterConfig config = context_.get_config();
    config.root_incarnation = context_.get_incarnation();
    config.metadata_replica_count = get_metadata_replica_count(config);
    if (config.shard_placements.empty()) place_shards(config);
    config.shard_placements[kRootShardId].incarnation = config.root_incarnation;
    return config;
  }

  Task<ClusterConfig> record_progress(ClusterConfig config) {
    const bool has_new_shards = config.get_placement_shard_count() < config.shard_count;
    if (!has_new_shards && std::ranges::all_of(config.shard_placements, is_stable))
      co_return config;
    const std::vector<ShardSurvey> surveys = co_await survey_shards(
        &context_.get_loop(), &context_.get_endpoint(), config, kSurveyTimeout);
    for (ShardId shard_id = 0; shard_id < config.shard_count; ++shard_id) {
      ShardPlacement& placement = config.shard_placements[shard_id];
      if (placement.incarnation == 0) {
        choose_group(context_.get_loop(), surveys[shard_id], placement);
      } else if (has_reached_placement(surveys[shard_id], config.topology_version)) {
        placement.leaving_server_indices.clear();
        placement.initial_replica_ids.clear();
      }
    }
    if (std::ranges::all_of(surveys, [&](const ShardSurvey& survey) {
          return knows_topology(survey, config.topology_version);
        })) {
      config.placement_shard_count = config.shard_count;
    }
    co_return config;
  }

  Task<> run_surveys() {
    for (;; co_await sleep_for(context_.get_loop(), kSurveyInterval)) {
      ClusterConfig next = topology_.version() == 0
                               ? make_first_topology()
                               : co_await record_progress(context_.get_config());
      const Semaphore::Permit lock = co_await change_lock_.acquire();
      std::ignore = co_await commit_topology(std::move(next));  // The next round repeats it.
    }
  }

  ReplicaContext& context_;
  proto::ClusterTopology topology_;
  Semaphore change_lock_;
  Condition changed_;
  uint64_t ended_term_count_ = 0;
  TaskScope leader_tasks_;
};

}  // namespace

std::unique_ptr<ReplicatedService> create_topology_service(ReplicaContext& context) {
  return std::make_unique<TopologyService>(context);
}

}  // namespace capfs
