#include "metadata/cluster_map/cluster_map_service.h"

#include <absl/cleanup/cleanup.h>
#include <spdlog/spdlog.h>

#include "metadata/cluster_map/copyset_mover.h"
#include "metadata/cluster_map/data_metrics.h"
#include "metadata/cluster_map/data_status.h"
#include "metadata/cluster_map/failure_detector.h"
#include "metadata/cluster_map/map_restore.h"
#include "protocol/data.pb.h"

namespace capfs {
namespace {

constexpr Duration kStatusPollTimeout = 1s;
constexpr Duration kStatusPollInterval = 2ms;
constexpr Duration kPingInterval = 250ms;
constexpr Duration kPingTimeout = 1s;
// A lossy link lets single pings through.
constexpr int kMinConsecutiveAnswerCount = 12;
// The clients that wait for a new map together send about one request in this time.
constexpr Duration kMapRequestInterval = 500us;

void log_server_changes(const proto::ClusterMap& previous, const proto::ClusterMap& next) {
  for (int index = 0; index < previous.servers_size(); ++index) {
    const proto::DataServerEntry& before = previous.servers(index);
    const proto::DataServerEntry& after = next.servers(index);
    if (before.SerializeAsString() == after.SerializeAsString()) continue;
    spdlog::info("cluster map version={}: server={} is_up={} is_full={} boot_id={:x} disk_id={:x}",
                 next.version(), after.name(), after.is_up(), after.is_full(), after.boot_id(),
                 after.disk_id());
  }
}

// A leader gives up if data servers are silent, because the fault may be its own. Steady answers
// from one of `addresses` show that it may lead again.
Task<> end_decline_after_contact(ReplicaContext* context, std::vector<Address> addresses) {
  EventLoop& loop = context->get_loop();
  const TimePoint deadline = loop.get_time() + kUnreachableDeclineDuration;
  size_t index = 0;
  for (int answer_count = 0; answer_count < kMinConsecutiveAnswerCount;) {
    if (loop.get_time() >= deadline) co_return;
    co_await sleep_for(loop, kPingInterval);
    if (co_await context->get_endpoint().call<proto::PingDataServerResponse>(
            addresses[index % addresses.size()], proto::PingDataServerRequest(),
            {.timeout = kPingTimeout, .priority = Priority::kHigh})) {
      ++answer_count;
    } else {
      answer_count = 0;
      ++index;
    }
  }
  context->end_leadership_decline();
}

// A command is a whole map, so apply() depends on no replica's configuration.
class ClusterMapService final : public ReplicatedService {
 public:
  ClusterMapService(ReplicaContext& context, const ClusterMapOptions& options)
      : context_(context),
        options_(options),
        map_changed_(context.get_loop()),
        data_metrics_(context.get_loop(), context.get_metrics()),
        version_gauge_(context.get_metrics().add_gauge("capfs_cluster_map_version",
                                                       "Version of the applied cluster map")) {
    RpcEndpoint& endpoint = context.get_endpoint();
    endpoint.register_call_handler<proto::GetClusterMapRequest, proto::GetClusterMapResponse>(
        kAllRoles, [this](auto, auto request) { return get_map(std::move(request)); });
    endpoint.register_call_handler<proto::GetDataSpaceRequest, proto::GetDataSpaceResponse>(
        kAllRoles, [this](auto, auto) { return get_space(); });
    endpoint.register_call_handler<proto::GetDataStatusRequest, proto::GetDataStatusResponse>(
        {Role::kServer, Role::kAdministrator},
        [this](auto, auto request) { return get_status(std::move(request)); });
    endpoint
        .register_call_handler<proto::RestoreClusterMapRequest, proto::RestoreClusterMapResponse>(
            {Role::kAdministrator},
            [this](auto, auto request) { return restore_map(std::move(request)); });
    endpoint.register_message_handler<proto::SuspectDataServer>(
        {Role::kServer}, [this](const RequestContext&, const auto& report) {
          if (detector_) detector_->handle_suspicion(report);
        });
    endpoint.register_message_handler<proto::ReportLaggingMember>(
        {Role::kServer}, [this](const RequestContext&, const auto& report) {
          if (detector_) detector_->handle_lag_report(report);
        });
  }

  void apply(const CommittedCommand& command) override {
    is_proposing_ = false;
    Result<proto::ClusterMap> map = parse_map(command.bytes);
    if (!map) spdlog::error("ignoring log index={}: {}", command.index, map.error().message);
    if (!map || map->version() != map_.version() + 1) return;
    if (detector_) {
      log_server_changes(map_, *map);
      move_counter_.record_moves(map_, *map);
    }
    set_map(std::move(*map));
    if (!detector_) return;
    detector_->handle_map_change();
    propose_changes();
  }

  std::string save_state() const override { return map_.SerializeAsString(); }

  Result<void> load_state(std::string_view state) override {
    CAPFS_ASSIGN_OR_RETURN(proto::ClusterMap map,
                           state.empty() ? proto::ClusterMap() : parse_map(state));
    set_map(std::move(map));
    return {};
  }

  void start_leading() override {
    is_proposing_ = false;
    detector_.emplace(context_, options_, map_, [this] {
      data_metrics_.publish_status(map_, *detector_);
      propose_changes();
    });
    detector_->handle_map_change();
    propose_changes();
  }

  void stop_leading() override {
    if (std::vector<Address> addresses = list_silent_addresses(); !addresses.empty()) {
      ping_task_.cancel_all();
      ping_task_.spawn(end_decline_after_contact(&context_, std::move(addresses)));
    }
    detector_.reset();
    map_changed_.notify_all();
    data_metrics_.clear_status();
  }

 private:
  // Of the servers that are up in the map, but not for the detector.
  std::vector<Address> list_silent_addresses() const {
    std::vector<Address> addresses;
    if (!detector_) return addresses;
    const auto responses = detector_->get_responses();
    for (int index = 0; index < std::ssize(responses); ++index) {
      if (responses[index] == nullptr && map_.servers(index).is_up()) {
        addresses.push_back(get_server_address(map_.servers(index)));
      }
    }
    return addresses;
  }

  Result<proto::ClusterMap> parse_map(std::string_view bytes) const {
    proto::ClusterMap map;
    if (!map.ParseFromArray(bytes.data(), static_cast<int>(bytes.size()))) {
      return make_error(ErrorCode::kCorrupt, "cannot parse a cluster map of size={}", bytes.size());
    }
    CAPFS_RETURN_IF_ERROR(validate_cluster_map(map, context_.get_config().cluster_id));
    return map;
  }

  void set_map(proto::ClusterMap map) {
    map_ = std::move(map);
    version_gauge_.Set(static_cast<double>(map_.version()));
    map_changed_.notify_all();
  }

  // A refused proposal is repeated at the next heartbeat interval.
  void propose_changes() {
    if (is_proposing_) return;
    const std::optional<proto::ClusterMap> next = plan_cluster_map(
        map_, context_.get_config(), context_.get_incarnation(), detector_->get_verdicts(),
        options_.min_copyset_count,
        move_counter_.get_move_limited_ids(context_.get_config().rebalance_generation),
        options_.allows_shared_domains);
    if (!next) return;
    is_proposing_ = context_.propose(ServiceId::kClusterMap, next->SerializeAsString()).has_value();
  }

  Result<void> check_leading() const {
    if (detector_) return {};
    return make_error(ErrorCode::kNotLeader, "this replica does not lead the root shard");
  }

  Task<Result<Reply<proto::GetClusterMapResponse>>> get_map(proto::GetClusterMapRequest request) {
    ++map_request_count_;
    const absl::Cleanup end_request = [this] { --map_request_count_; };
    peak_map_interval_.record_sample(map_request_count_ * kMapRequestInterval,
                                     context_.get_loop().get_time());
    if (detector_ && request.waits_for_change() && request.known_version() == map_.version()) {
      co_await map_changed_.wait_for(kMapHoldDuration);
    }
    CAPFS_CO_RETURN_IF_ERROR(co_await context_.confirm_leadership());
    Reply<proto::GetClusterMapResponse> reply{.body = make_map_response(map_, request)};
    reply.body.set_min_interval_ms(peak_map_interval_.get_peak(context_.get_loop().get_time()) /
                                   1ms);
    co_return reply;
  }

  Task<Result<Reply<proto::GetDataSpaceResponse>>> get_space() {
    CAPFS_CO_RETURN_IF_ERROR(check_leading());
    CAPFS_CO_ASSIGN_OR_RETURN(auto space, compute_data_space(map_, detector_->get_responses()));
    co_return Reply<proto::GetDataSpaceResponse>{.body = std::move(space)};
  }

  Task<Result<Reply<proto::RestoreClusterMapResponse>>> restore_map(
      proto::RestoreClusterMapRequest request) {
    while (!map_.has_restore()) {
      CAPFS_CO_RETURN_IF_ERROR(check_leading());
      if (!is_proposing_ && map_.version() != 0) {
        CAPFS_CO_ASSIGN_OR_RETURN(const proto::ClusterMap next, plan_restored_map(map_, request));
        CAPFS_CO_RETURN_IF_ERROR(
            context_.propose(ServiceId::kClusterMap, next.SerializeAsString()));
        is_proposing_ = true;
      }
      co_await sleep_for(context_.get_loop(), kStatusPollInterval);
    }
    co_return Reply<proto::RestoreClusterMapResponse>();
  }

  // Polls first, so that a server that has just died or lost its disk never counts as a replica.
  Task<Result<Reply<proto::GetDataStatusResponse>>> get_status(
      proto::GetDataStatusRequest request) {
    CAPFS_CO_RETURN_IF_ERROR(co_await context_.confirm_leadership());
    EventLoop& loop = context_.get_loop();
    const uint64_t mark = detector_->poll_servers();
    const TimePoint deadline = loop.get_time() + kStatusPollTimeout;
    while (!detector_->has_completed_poll(mark) && loop.get_time() < deadline) {
      co_await sleep_for(loop, kStatusPollInterval);
      CAPFS_CO_RETURN_IF_ERROR(check_leading());
    }
    Reply<proto::GetDataStatusResponse> reply{
        .body = compute_data_status(map_, detector_->get_responses(mark), request)};
    for (int index = 0; index < map_.servers_size(); ++index) {
      if (!detector_->is_excluded_as_slow(index)) continue;
      for (proto::DataServerStatus& server : *reply.body.mutable_servers()) {
        if (server.name() == map_.servers(index).name()) server.set_is_slow(true);
      }
    }
    co_return reply;
  }

  ReplicaContext& context_;
  ClusterMapOptions options_;
  Condition map_changed_;
  int64_t map_request_count_ = 0;  // The unanswered ones.
  DecayingPeak peak_map_interval_{/*half_life=*/4 * kMapHoldDuration};
  DataMetrics data_metrics_;
  Gauge& version_gauge_;
  proto::ClusterMap map_;
  bool is_proposing_ = false;
  std::optional<FailureDetector> detector_;  // Set while leading.
  MoveCounter move_counter_;                 // Of the moves that this replica has started.
  TaskScope ping_task_;
};

}  // namespace

std::unique_ptr<ReplicatedService> create_cluster_map_service(ReplicaContext& context,
                                                              const ClusterMapOptions& options) {
  return std::make_unique<ClusterMapService>(context, options);
}

}  // namespace capfs
