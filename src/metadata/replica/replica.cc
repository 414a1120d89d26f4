#include "metadata/replica/replica.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <limits>

#include "base/text.h"
#include "metadata/replica/connection_relay.h"
#include "metadata/replica/group_formation.h"
#include "metadata/replica/host_survey.h"
#include "metadata/replica/leader_placement.h"
#include "metadata/replica/membership_repair.h"
#include "metadata/replica/node_driver.h"
#include "metadata/replica/replica_status.h"
#include "metadata/replica/slow_leader_detector.h"
#include "metadata/replica/store_probe.h"
#include "rpc/topology/topology.h"

namespace capfs {
namespace {

constexpr Duration kMinReopenDelay = 500ms;
constexpr Duration kMaxReopenDelay = 8s;
constexpr Duration kTransferTimeout = 1s;
constexpr Duration kVoterPollInterval = 1s;
// Below the timeouts of `status` and `ok-to-stop`.
constexpr Duration kReplayTimeout = 750ms;
constexpr Duration kReplayPollInterval = 5ms;

template <typename T>
Task<T> make_ready_task(T value) {
  co_return value;
}

bool is_transient_storage_error(const Error& error) {
  return error.code == ErrorCode::kNoSpace || error.code == ErrorCode::kIoError;
}

class ReplicaHost final : public Replica, private ReplicaContext {
 public:
  ReplicaHost(const ReplicaEnvironment& environment, ReplicaOptions options,
              std::vector<ServiceFactory> service_factories)
      : loop_(environment.loop),
        process_metrics_(environment.metrics),
        options_(std::move(options)),
        metrics_(environment.metrics, {{"shard", std::to_string(options_.shard_id)}}),
        client_message_count_(environment.metrics.add_counter(
            "capfs_metadata_client_messages_total",
            "Frames that the replicas of this server have received from clients")),
        relay_(environment.transport, client_message_count_),
        endpoint_(loop_, relay_),
        storage_(environment.disk, options_),
        state_machine_(*this, std::move(service_factories)),
        components_{loop_, endpoint_, options_, storage_, state_machine_, metrics_},
        formation_(components_),
        slow_leader_detector_(components_, client_message_count_) {}

  ~ReplicaHost() override {
    endpoint_.cancel_handlers();
    tasks_.cancel_all();
    driver_.reset();
  }

  Task<Result<void>> start() override {
    const ClusterConfig& config = options_.config;
    if (options_.server_index >= config.metadata_servers.size() ||
        options_.shard_id >= config.shard_count) {
      co_return make_error(ErrorCode::kInvalidArgument,
                           "server_index={} shard_id={} is outside server_count={} shard_count={}",
                           options_.server_index, options_.shard_id, config.metadata_servers.size(),
                           config.shard_count);
    }
    state_machine_.create_services();
    Result<OpenedReplica> opened = co_await open_state();
    if (!opened && !is_transient_storage_error(opened.error())) {
      co_return tl::unexpected(std::move(opened.error()));
    }
    register_handlers();
    CAPFS_CO_RETURN_IF_ERROR(
        endpoint_.listen(config.get_replica_address(options_.server_index, options_.shard_id)));
    tasks_.spawn(run_forever(std::move(opened)));
    co_return {};
  }

  Task<> transfer_leadership() override {
    if (!is_leading() || !driver_->start_leadership_transfer()) co_return;
    const TimePoint deadline = loop_.get_time() + kTransferTimeout;
    // The successor needs this replica's vote, so stepping down is not enough.
    while (driver_ && loop_.get_time() < deadline &&
           driver_->get_node().get_leader_server_index().value_or(options_.server_index) ==
               options_.server_index) {
      co_await sleep_for(loop_, raft::kTickInterval);
    }
  }

  void install_topology(const proto::ClusterTopology& topology) override {
    if (const Result<void> result = capfs::install_topology(topology, options_.config); !result) {
      spdlog::error("shard {}: {}", options_.shard_id, result.error().message);
    }
  }

  proto::GetReplicaStatusResponse get_status() const override {
    proto::GetReplicaStatusResponse status;
    if (driver_) {
      status = encode_node_status(driver_->get_status(), is_leading(), options_.get_placement());
    } else if (failure_) {
      status.set_role(proto::REPLICA_ROLE_FAILED);
      status.set_failure_message(escape_bytes(failure_->message));
    }
    status.set_shard_id(options_.shard_id);
    status.set_server_index(options_.server_index);
    status.set_topology_version(options_.config.topology_version);
    status.set_replica_id(replica_id_);
    status.set_incarnation(get_incarnation());
    return status;
  }

 private:
  EventLoop& get_loop() override { return loop_; }
  RpcEndpoint& get_endpoint() override { return endpoint_; }
  Metrics& get_metrics() override { return process_metrics_; }
  const ClusterConfig& get_config() const override { return options_.config; }
  ShardId get_shard_id() const override { return options_.shard_id; }
  uint32_t get_server_index() const override { return options_.server_index; }
  KeyValueStore& get_store() override { return state_machine_.get_executor(); }
  uint64_t get_incarnation() const override { return identity_.group().incarnation(); }
  bool is_leading() const override { return driver_ && driver_->is_leading(); }

  Result<void> propose(ServiceId service_id, std::string command) override {
    if (!is_leading()) return make_not_leader_error();
    return driver_->propose(encode_command(service_id, loop_.get_wall_time_ns(), command));
  }

  uint64_t get_term() const override { return driver_->get_node().get_term(); }

  Duration get_time_since_previous_leader() const override {
    return driver_->get_node().count_ticks_since_previous_leader() * raft::kTickInterval;
  }

  std::optional<uint32_t> find_leader_server_index() const override {
    return driver_ ? driver_->get_node().get_leader_server_index() : std::nullopt;
  }

  bool has_foreign_leader() const override { return driver_ && driver_->has_foreign_leader(); }

  void give_up_leadership(std::string_view cause,
                          const std::set<uint32_t>& suitable_indices) override {
    if (is_leading()) driver_->give_up_leadership(cause, suitable_indices);
  }

  void end_leadership_decline() override {
    if (driver_) driver_->end_leadership_decline();
  }

  void record_client_message() override {
    if (is_leading()) driver_->record_client_message();
  }

  Task<Result<void>> confirm_leadership() override {
    if (!is_leading()) return make_ready_task<Result<void>>(make_not_leader_error());
    return driver_->confirm_leadership();
  }

  Task<Result<void>> confirm_quorum() override {
    if (!is_leading()) return make_ready_task<Result<void>>(make_not_leader_error());
    return driver_->confirm_quorum();
  }

  Task<Result<void>> run_with_store(Callback work) override {
    if (co_await state_machine_.get_executor().run_job(std::move(work))) co_return {};
    co_return make_not_leader_error();
  }

  Task<Result<void>> query_snapshot(SnapshotQuery query) override {
    Result<void> result = co_await state_machine_.get_executor().query_snapshot(std::move(query));
    if (result || has_error(result, ErrorCode::kOverloaded)) co_return result;
    spdlog::warn("shard {}: a query failed: {}", options_.shard_id, result.error().message);
    co_return make_not_leader_error();
  }

  tl::unexpected<Error> make_not_leader_error() const {
    return make_error(ErrorCode::kNotLeader, "server_index={} does not lead shard_id={}",
                      options_.server_index, options_.shard_id);
  }

  Task<Result<OpenedReplica>> open_state() {
    storage_.set_config(options_.config);
    const OpenSeeds seeds{generate_identifier(loop_), loop_.generate_random()};
    CAPFS_CO_ASSIGN_OR_RETURN(
        OpenedReplica opened,
        co_await run_offloaded(loop_, WorkKind::kDisk,
                               [storage = &storage_, seeds] { return storage->open(seeds); }));
    identity_ = opened.identity;
    replica_id_ = opened.replica_id;
    run_id_ = loop_.generate_random();
    CAPFS_CO_RETURN_IF_ERROR(co_await state_machine_.restore(std::move(opened.state)));
    is_empty_ = !identity_.has_group() && !identity_.has_unknown_history();
    co_return opened;
  }

  Task<> run_forever(Result<OpenedReplica> opened) {
    for (Duration delay = kMinReopenDelay;; delay = std::min(2 * delay, kMaxReopenDelay)) {
      const TimePoint start_time = loop_.get_time();
      failure_.reset();
      failure_ = opened ? co_await run_until_failure(std::move(*opened)) : opened.error();
      driver_.reset();
      if (loop_.get_time() - start_time > kMaxReopenDelay) delay = kMinReopenDelay;
      metrics_.failures.Increment();
      spdlog::error("shard {}: the replica stopped and opens its state again in {} ms: {}",
                    options_.shard_id, delay / 1ms, failure_->message);
      co_await sleep_for(loop_, delay);
      opened = co_await open_state();
    }
  }

  Task<Error> run_until_failure(OpenedReplica opened) {
    if (!identity_.has_group()) {
      if (const Result<void> result = co_await join_group(); !result) co_return result.error();
    }
    if (is_initial_member(identity_.group(), options_.server_index, replica_id_)) {
      const Result<void> result = opened.node->bootstrap(get_initial_membership(identity_.group()));
      if (!result && !has_error(result, ErrorCode::kAlreadyExists)) co_return result.error();
    }
    driver_ = std::make_unique<NodeDriver>(components_, get_incarnation(), std::move(opened.node),
                                           std::move(opened.log_store));
    TaskScope background_tasks;
    background_tasks.spawn(repair_membership(components_, driver_.get(), get_incarnation()));
    background_tasks.spawn(report_possible_hosts(components_, driver_.get()));
    background_tasks.spawn(balance_leadership(components_, driver_.get(), &slow_leader_detector_));
    background_tasks.spawn(slow_leader_detector_.run(driver_.get()));
    background_tasks.spawn(replace_stalled_leader(components_, driver_.get()));
    if (opened.has_damaged_state) background_tasks.spawn(remove_damaged_state());
    Error error = co_await driver_->run();
    while (is_removing_damaged_state_) co_await sleep_for(loop_, raft::kTickInterval);
    co_return error;
  }

  Task<Result<void>> join_group() {
    proto::ReplicaIdentity identity = identity_;
    *identity.mutable_group() = co_await formation_.find_or_form_group(replica_id_, is_empty_);
    is_empty_ = false;
    CAPFS_CO_RETURN_IF_ERROR(co_await run_offloaded(
        loop_, WorkKind::kDisk,
        [storage = &storage_, identity] { return storage->write_identity(identity); }));
    identity_ = std::move(identity);
    spdlog::info("shard {}: replica_id={:x} belongs to the group with incarnation={:x}",
                 options_.shard_id, replica_id_, get_incarnation());
    co_return {};
  }

  Task<> remove_damaged_state() {
    const raft::Member voter{replica_id_, options_.server_index, /*is_voter=*/true};
    while (std::ranges::count(driver_->get_node().get_status().membership, voter) == 0) {
      co_await sleep_for(loop_, kVoterPollInterval);
    }
    is_removing_damaged_state_ = true;
    const Result<void> result = co_await run_offloaded(
        loop_, WorkKind::kDisk, [storage = &storage_] { return storage->remove_damaged_state(); });
    is_removing_damaged_state_ = false;
    if (!result) spdlog::warn("shard {}: {}", options_.shard_id, result.error().message);
  }

  template <typename Request, typename Response>
  void register_call(RoleList roles, Result<Response> (ReplicaHost::*method)(const Request&)) {
    endpoint_.register_call_handler<Request, Response>(
        std::move(roles), [this, method](const RequestContext&, const Request& request) {
          Result<Response> response = (this->*method)(request);
          using CallResult = Result<Reply<Response>>;
          return make_ready_task(response
                                     ? CallResult(Reply<Response>{.body = std::move(*response)})
                                     : CallResult(tl::unexpected(response.error())));
        });
  }

  void register_handlers() {
    relay_.register_handlers(*this);
    endpoint_.register_message_handler<proto::ReplicationMessage>(
        {Role::kServer},
        [this](const RequestContext& context, const proto::ReplicationMessage& message) {
          if (driver_) driver_->receive_message(message, context.payload.get_view());
        });
    register_call({Role::kServer}, &ReplicaHost::answer_probe);
    endpoint_.register_call_handler<proto::ProbeStoreRequest, proto::ProbeStoreResponse>(
        {Role::kServer}, [this](auto, auto request) {
          return answer_store_probe(&state_machine_.get_executor(), std::move(request));
        });
    endpoint_
        .register_call_handler<proto::GetReplicaStatusRequest, proto::GetReplicaStatusResponse>(
            {Role::kServer, Role::kAdministrator},
            std::bind_front(&ReplicaHost::report_status, this));
    register_call({Role::kAdministrator}, &ReplicaHost::override_restart_wait);
  }

  Result<proto::ProbeReplicaResponse> answer_probe(const proto::ProbeReplicaRequest& request) {
    if (failure_) return make_error(ErrorCode::kUnavailable, "{}", failure_->message);
    if (request.is_forming_group()) formation_.discard_probes_in_progress();
    proto::ProbeReplicaResponse response;
    response.set_cluster_id(options_.config.cluster_id);
    response.set_shard_id(options_.shard_id);
    response.set_server_index(options_.server_index);
    response.set_replica_id(replica_id_);
    response.set_run_id(run_id_);
    response.set_is_empty(is_empty_);
    *response.mutable_group() = identity_.group();
    response.set_is_leader(is_leading());
    response.set_topology_version(options_.config.topology_version);
    return response;
  }

  // Returns false if this replica does not lead, and does not apply its present log in time. The
  // number of entries would not tell: each takes between microseconds and seconds.
  Task<bool> wait_for_replay() {
    const TimePoint deadline = loop_.get_time() + kReplayTimeout;
    raft::LogIndex required_index = std::numeric_limits<raft::LogIndex>::max();
    while (driver_ && !is_leading()) {
      const raft::Status status = driver_->get_status();
      required_index = std::min(required_index, status.last_index);
      if (status.applied_index >= required_index) break;
      if (!status.leader_server_index || loop_.get_time() >= deadline) co_return false;
      co_await sleep_for(loop_, kReplayPollInterval);
    }
    co_return true;
  }

  Task<Result<Reply<proto::GetReplicaStatusResponse>>> report_status(
      RequestContext caller, proto::GetReplicaStatusRequest request) {
    bool has_replayed = true;
    if (caller.peer.role == Role::kAdministrator) has_replayed = co_await wait_for_replay();
    proto::GetReplicaStatusResponse status = get_status();
    status.set_is_replaying(!has_replayed);
    if (request.include_metrics()) status.set_metrics_text(process_metrics_.format_text());
    co_return Reply<proto::GetReplicaStatusResponse>{.body = std::move(status)};
  }

  Result<proto::OverrideRestartWaitResponse> override_restart_wait(
      const proto::OverrideRestartWaitRequest& /*request*/) {
    proto::OverrideRestartWaitResponse response;
    response.set_was_waiting(get_status().is_waiting_after_restart());
    if (response.was_waiting()) {
      spdlog::warn("shard {}: an administrator overrode the restart rule", options_.shard_id);
      driver_->modify_node().override_restart_wait();
    }
    return response;
  }

  EventLoop& loop_;
  Metrics& process_metrics_;
  ReplicaOptions options_;
  ReplicaMetrics metrics_;
  Counter& client_message_count_;
  ConnectionRelay relay_;
  RpcEndpoint endpoint_;
  ReplicaStorage storage_;
  proto::ReplicaIdentity identity_;
  raft::ReplicaId replica_id_ = 0;
  uint64_t run_id_ = 0;
  bool is_empty_ = false;
  bool is_removing_damaged_state_ = false;
  std::optional<Error> failure_;
  // Null while the replica has no group or has failed.
  std::unique_ptr<NodeDriver> driver_;
  // After the members above, because the services' destructors may use the context.
  StateMachine state_machine_;
  ReplicaComponents components_;
  GroupFormation formation_;
  SlowLeaderDetector slow_leader_detector_;
  TaskScope tasks_;
};

}  // namespace

std::unique_ptr<Replica> Replica::create(const ReplicaEnvironment& environment,
                                         ReplicaOptions options,
                                         std::vector<ServiceFactory> service_factories) {
  return std::make_unique<ReplicaHost>(environment, std::move(options),
                                       std::move(service_factories));
}

}  // namespace capfs
