#include "metadata/files/file_service.h"

#include <spdlog/spdlog.h>

#include "base/check.h"
#include "metadata/access/authorizer.h"
#include "metadata/administration/shard_administration.h"
#include "metadata/backup/shard_exporter.h"
#include "metadata/files/leader/collection_queries.h"
#include "metadata/files/leader/name_filter_server.h"
#include "metadata/files/leader/queries.h"
#include "metadata/files/leader/segment_eraser.h"
#include "metadata/files/leader/session_leader.h"
#include "metadata/files/leader/stage_sender.h"
#include "metadata/files/leader/use_tracker.h"
#include "metadata/files/quotas/quota_service.h"
#include "metadata/files/subscriptions/subscription_server.h"
#include "metadata/files/transactions/transaction_coordinator.h"
#include "metadata/files/trash/trash_purger.h"
#include "metadata/inspection/shard_inspector.h"
#include "metadata/replica/call_forwarding.h"
#include "metadata/replica/forwarding_client.h"

namespace capfs {
namespace files {
namespace {

const RoleList kClientRoles{Role::kWorker, Role::kAdministrator};
const RoleList kServerRoles{Role::kServer};
const RoleList kOperatorRoles{Role::kServer, Role::kAdministrator};

class FileService : public ReplicatedService {
 public:
  FileService(ReplicaContext& context, const FileLimits& limits)
      : context_(context),
        store_(context.get_store()),
        state_(store_, context.get_shard_id(), limits),
        metrics_(context.get_metrics(), context.get_shard_id()),
        leader_(context, state_, metrics_, name_filters_,
                std::bind_front(&FileService::admit_requests, this)),
        participant_(context, state_, leader_),
        authorizer_(context, state_, leader_, participant_) {
    register_call(kClientRoles, this, &FileService::serve_open);
    register_call(kClientRoles, this, &FileService::serve_renewal);
    register_call(kClientRoles, &leader_, &SessionLeader::close_session);
    register_call(kClientRoles, this, &FileService::serve_extents);
    register_call(kClientRoles, this, &FileService::serve_directory);
    register_call(kClientRoles, this, &FileService::serve_name_filter);
    register_call(kClientRoles, this, &FileService::serve_stage_restart);
    register_call(kClientRoles, &use_tracker_, &UseTracker::record_uses);
    register_call({Role::kAdministrator}, &use_tracker_, &UseTracker::collect_uses);
    register_call(kClientRoles, &subscriptions_, &SubscriptionServer::announce_chunks);
    register_call(kClientRoles, &subscriptions_, &SubscriptionServer::poll_subscription);
    register_call(kClientRoles, &quotas_, &QuotaService::check_quotas);
    register_call(kOperatorRoles, &quotas_, &QuotaService::get_usage);
    register_call(kServerRoles, &quotas_, &QuotaService::inherit_quotas);
    register_call({Role::kAdministrator}, &quotas_, &QuotaService::set_limits);
    register_call(kOperatorRoles, this, &FileService::serve_garbage_chunks);
    register_call(kOperatorRoles, this, &FileService::serve_live_chunks);
    register_call(kOperatorRoles, this, &FileService::serve_record_list);
    register_call(kOperatorRoles, this, &FileService::serve_file_chunks);
    register_call(kOperatorRoles, this, &FileService::serve_directory_scan);
    register_call(kOperatorRoles, this, &FileService::serve_inodes);
    register_call(kAllRoles, this, &FileService::serve_statistics);
    register_call(kServerRoles, &leader_, &SessionLeader::require_cluster_map);
    register_call(kServerRoles, this, &FileService::serve_record);
    register_call(kServerRoles, this, &FileService::serve_lock);
    register_call(kServerRoles, this, &FileService::serve_freeze);
    register_call(kServerRoles, this, &FileService::serve_release);
    register_call(kServerRoles, this, &FileService::serve_attempt);
    register_call(kServerRoles, this, &FileService::serve_purge);
    register_call(kServerRoles, this, &FileService::serve_purge_candidates);
    register_call(kServerRoles, this, &FileService::serve_early_purge);
    register_call(kServerRoles, this, &FileService::serve_retention_scans);
    register_call({Role::kAdministrator}, &administration_, &ShardAdministration::list_sessions);
    register_call({Role::kAdministrator}, &administration_, &ShardAdministration::evict_session);
    register_call({Role::kAdministrator}, &administration_, &ShardAdministration::administer_shard);
    register_call({Role::kAdministrator}, &exporter_, &ShardExporter::control_export);
    register_call({Role::kAdministrator}, &exporter_, &ShardExporter::read_export);
    register_call({Role::kAdministrator}, &inspector_, &ShardInspector::sample_activity);
    register_call({Role::kAdministrator}, &inspector_, &ShardInspector::find_entry);
    register_call({Role::kAdministrator}, &inspector_, &ShardInspector::inspect_inode);
    context.get_endpoint().register_message_handler<proto::SessionRequests>(
        kClientRoles, std::bind_front(&FileService::admit_requests, this));
  }

  void apply(const CommittedCommand& command) override {
    inspector_.advance_time(command.wall_time_ns);
    const TimePoint start_time = context_.get_loop().get_time();
    effects_ = {};
    const Result<void> result = state_.apply(command.bytes, command.wall_time_ns, effects_);
    if (!result) {
      // Every replica skips a malformed command, but only this one would skip a newer format.
      CAPFS_CHECK(result.error().code == ErrorCode::kCorrupt,
                  "upgrade this server: it cannot apply index={}: {}", command.index,
                  result.error().message);
      spdlog::error("shard {}: skipped index={}: {}", context_.get_shard_id(), command.index,
                    result.error().message);
      return;
    }
    metrics_.count_event(FileMetrics::Event::kWaiterCheck, effects_.waiter_check_count);
    metrics_.set_statistics(get_statistics(state_));
    const Duration apply_duration = context_.get_loop().get_time() - start_time;
    use_tracker_.handle_effects(effects_);
    leader_.handle_effects(effects_, apply_duration);
    if (segment_eraser_) segment_eraser_->handle_effects(effects_, apply_duration);
    if (stage_sender_) stage_sender_->handle_effects(effects_);
    subscriptions_.handle_effects(effects_);
    quotas_.handle_effects(effects_);
    if (trash_purger_) trash_purger_->handle_effects(effects_);
    if (effects_.has_transaction_change) participant_.notify_change();
  }

  void handle_interrupted_command() override { leader_.track_sessions(effects_); }

  std::string save_state() const override { return state_.save(); }

  Result<void> load_state(std::string_view state) override {
    return parse_state(std::string(state))();
  }

  StateWriter capture_state() const override { return state_.capture(); }

  StateInstaller parse_state(std::string bytes) override {
    return
        [this, state = FileState::parse(bytes, context_.get_shard_id())]() mutable -> Result<void> {
          if (!state) return tl::unexpected(state.error());
          state_.install(*state);
          metrics_.set_statistics(get_statistics(state_));
          return {};
        };
  }

  void handle_overdue_leader() override { leader_.handle_overdue_leader(); }

  void start_leading() override {
    leader_.start_term();
    segment_eraser_.emplace(context_.get_loop(), state_, leader_);
    stage_sender_.emplace(context_, state_, leader_);
    coordinator_.emplace(context_, state_, leader_, participant_);
    use_tracker_.start_term();
    trash_purger_.emplace(context_, state_, leader_, participant_, *coordinator_);
    exporter_.start_term(coordinator_->get_decision_gate());
    quotas_.start_term(coordinator_->get_decision_gate());
  }

  void stop_leading() override {
    quotas_.end_term();
    exporter_.end_term();
    trash_purger_.reset();
    use_tracker_.end_term();
    coordinator_.reset();
    stage_sender_.reset();
    subscriptions_.end_term();
    segment_eraser_.reset();
    leader_.end_term();
    participant_.notify_change();
  }

  const FileState& get_state() const { return state_; }

 private:
  template <typename Response>
  static Task<Result<Reply<Response>>> make_reply(Task<Result<Response>> call) {
    CAPFS_CO_ASSIGN_OR_RETURN(Response response, co_await call);
    co_return Reply<Response>{.body = std::move(response)};
  }

  template <typename Server, typename Request, typename Response>
  void register_call(const RoleList& roles, Server* server,
                     Task<Result<Response>> (Server::*serve)(RequestContext, Request)) {
    context_.get_endpoint().register_call_handler<Request, Response>(
        roles, [&, server, serve](RequestContext caller, Request request) {
          if constexpr (requires { request.may_be_forwarded(); }) {
            if (request.may_be_forwarded() && !context_.is_leading()) {
              return forward_to_leader<Response>(&context_, std::move(request));
            }
          }
          if (!context_.is_leading()) {
            if (std::optional<CallOptions> options = parse_forwarding_options(caller)) {
              return forward_to_leader<Response>(&context_, std::move(request),
                                                 *std::move(options));
            }
          }
          return make_reply((server->*serve)(std::move(caller), std::move(request)));
        });
  }

  void admit_requests(const RequestContext& sender, proto::SessionRequests message) {
    context_.record_client_message();
    inspector_.count_requests(sender.peer, message);
    authorizer_.receive_requests(sender, std::move(message));
  }

  Task<Result<proto::OpenSessionResponse>> serve_open(RequestContext caller,
                                                      proto::OpenSessionRequest request) {
    leader_.record_opening(request.key(), caller.connection_id);
    CAPFS_CO_RETURN_IF_ERROR(leader_.check_leading());
    const auto differ = [](uint64_t left, uint64_t right) {
      return left != 0 && right != 0 && left != right;
    };
    if (differ(request.incarnation(), context_.get_incarnation()) ||
        differ(request.root_incarnation(), context_.get_config().root_incarnation)) {
      co_return make_error(
          ErrorCode::kStaleEpoch,
          "the file system was restored or created again since this mount; mount it again");
    }
    if (state_.get_tables().totals.administration().is_restoring()) {
      co_return make_error(ErrorCode::kBusy, "shard_id={} is being restored",
                           context_.get_shard_id());
    }
    co_return co_await leader_.open_session(std::move(caller), std::move(request));
  }

  Task<Result<proto::RenewSessionResponse>> serve_renewal(RequestContext caller,
                                                          proto::RenewSessionRequest request) {
    authorizer_.add_delayed_answers(request);
    return leader_.renew_session(std::move(caller), std::move(request));
  }

  // The client checks the version of a page, so only a failure needs a confirmed leader.
  Task<Result<proto::ReadExtentsResponse>> serve_extents(RequestContext caller,
                                                         proto::ReadExtentsRequest request) {
    const auto read_page = [&]() -> Result<proto::ReadExtentsResponse> {
      CAPFS_RETURN_IF_ERROR(leader_.authenticate(caller.peer, request.session()));
      return read_extents(state_, request, page_groups_);
    };
    CAPFS_CO_RETURN_IF_ERROR(leader_.check_leading());
    if (!caller.peer.scope.subtree.empty()) {
      CAPFS_CO_RETURN_IF_ERROR(co_await authorizer_.check_file_query(
          &caller.peer.scope, request.session().session_id(), request.inode_id()));
    }
    if (auto response = co_await context_.query_store(read_page)) co_return response;
    CAPFS_CO_RETURN_IF_ERROR(co_await context_.confirm_leadership());
    co_return co_await context_.query_store(read_page);
  }

  Task<Result<proto::ReadDirectoryResponse>> serve_directory(RequestContext caller,
                                                             proto::ReadDirectoryRequest request) {
    CAPFS_CO_RETURN_IF_ERROR(co_await context_.confirm_leadership());
    CAPFS_CO_RETURN_IF_ERROR(co_await authorizer_.check_directory(caller.peer, request.inode_id()));
    CAPFS_CO_RETURN_IF_ERROR(co_await participant_.wait_for_frozen_entries(request.inode_id()));
    CAPFS_CO_RETURN_IF_ERROR(leader_.authenticate(caller.peer, request.session()));
    co_return co_await context_.query_store([&] { return read_directory(state_, request); });
  }

  Task<Result<proto::ReadNameFilterResponse>> serve_name_filter(
      RequestContext caller, proto::ReadNameFilterRequest request) {
    CAPFS_CO_RETURN_IF_ERROR(leader_.check_leading());
    CAPFS_CO_RETURN_IF_ERROR(co_await authorizer_.check_directory(caller.peer, request.inode_id()));
    CAPFS_CO_RETURN_IF_ERROR(leader_.authenticate(caller.peer, request.session()));
    co_return co_await name_filters_.read_filter(std::move(request));
  }

  Task<Result<proto::RestartStagesResponse>> serve_stage_restart(
      RequestContext caller, proto::RestartStagesRequest request) {
    CAPFS_CO_RETURN_IF_ERROR(leader_.authenticate(caller.peer, request.session()));
    if (stage_sender_) stage_sender_->restart_stages(request.session().session_id());
    co_return proto::RestartStagesResponse();
  }

  Task<Result<proto::ReadRecordResponse>> serve_record(RequestContext /*caller*/,
                                                       proto::ReadRecordRequest request) {
    CAPFS_CO_RETURN_IF_ERROR(co_await context_.confirm_leadership());
    co_return co_await participant_.read_record(std::move(request));
  }

  Task<Result<proto::AcquireLockResponse>> serve_lock(RequestContext /*caller*/,
                                                      proto::AcquireLockRequest request) {
    return participant_.acquire_lock(std::move(request), /*session_id=*/0);
  }

  Task<Result<proto::LockStateResponse>> serve_freeze(RequestContext /*caller*/,
                                                      proto::FreezeLockRequest request) {
    return participant_.freeze_lock(std::move(request));
  }

  Task<Result<proto::LockStateResponse>> serve_release(RequestContext /*caller*/,
                                                       proto::ReleaseLockRequest request) {
    return participant_.release_lock(std::move(request));
  }

  Task<Result<proto::CheckAttemptResponse>> serve_attempt(RequestContext /*caller*/,
                                                          proto::CheckAttemptRequest request) {
    CAPFS_CO_RETURN_IF_ERROR(co_await context_.confirm_leadership());
    proto::CheckAttemptResponse response;
    response.set_has_ended(coordinator_->has_attempt_ended(request.nonce()));
    co_return response;
  }

  Task<Result<proto::PurgeDirectoryResponse>> serve_purge(RequestContext /*caller*/,
                                                          proto::PurgeDirectoryRequest request) {
    CAPFS_CO_RETURN_IF_ERROR(co_await context_.confirm_leadership());
    co_return co_await trash_purger_->get_eraser().serve_directory(std::move(request));
  }

  Task<Result<proto::ListEarlyPurgesResponse>> serve_purge_candidates(
      RequestContext /*caller*/, proto::ListEarlyPurgesRequest request) {
    CAPFS_CO_RETURN_IF_ERROR(co_await context_.confirm_leadership());
    co_return co_await trash_purger_->serve_candidates(std::move(request));
  }

  Task<Result<proto::PurgeEarlyResponse>> serve_early_purge(RequestContext /*caller*/,
                                                            proto::PurgeEarlyRequest request) {
    CAPFS_CO_RETURN_IF_ERROR(co_await context_.confirm_leadership());
    co_return co_await trash_purger_->serve_early_purge(std::move(request));
  }

  Task<Result<proto::CheckRetentionScansResponse>> serve_retention_scans(
      RequestContext /*caller*/, proto::CheckRetentionScansRequest /*request*/) {
    CAPFS_CO_RETURN_IF_ERROR(co_await context_.confirm_leadership());
    co_return co_await check_retention_scans(&state_, &participant_);
  }

  // `query` takes the namespace, and owns what else it uses.
  template <typename Response, typename Query>
  Task<Result<Response>> query_namespace_snapshot(Query query) {
    const auto response = std::make_shared<Response>();
    CAPFS_CO_RETURN_IF_ERROR(co_await context_.query_snapshot(
        [response, query = std::move(query), shard_id = context_.get_shard_id()](
            KeyValueStore& snapshot) { *response = query(NamespaceStore(snapshot, shard_id)); }));
    co_return std::move(*response);
  }

  // Garbage stays garbage, so the answer of an old leader is safe.
  Task<Result<proto::FindGarbageChunksResponse>> serve_garbage_chunks(
      RequestContext /*caller*/, proto::FindGarbageChunksRequest request) {
    if (request.confirms_pause()) CAPFS_CO_RETURN_IF_ERROR(co_await context_.confirm_leadership());
    CAPFS_CO_RETURN_IF_ERROR(leader_.check_leading());
    CAPFS_CO_ASSIGN_OR_RETURN(auto response, co_await context_.query_store([&] {
      return find_garbage_candidates(state_, request);
    }));
    if (!response.garbage_indices().empty()) {
      auto query = [request, response](const NamespaceStore& store) {
        return exclude_live_chunks(store, request, response);
      };
      CAPFS_CO_ASSIGN_OR_RETURN(
          response,
          co_await query_namespace_snapshot<proto::FindGarbageChunksResponse>(std::move(query)));
    }
    // A backup that began before the snapshot may need a chunk that the snapshot lacks.
    store_.get_holds().exclude_held_chunks(request, response);
    if (state_.get_tables().totals.administration().is_collection_paused()) {
      response.clear_garbage_indices();
      response.set_is_collection_paused(true);
    }
    response.set_incarnation(context_.get_incarnation());
    co_return response;
  }

  Task<Result<proto::ListLiveChunksResponse>> serve_live_chunks(
      RequestContext /*caller*/, proto::ListLiveChunksRequest request) {
    CAPFS_CO_RETURN_IF_ERROR(co_await context_.confirm_leadership());
    co_return co_await query_namespace_snapshot<proto::ListLiveChunksResponse>(
        [request](const NamespaceStore& store) { return list_live_chunks(store, request); });
  }

  Task<Result<proto::ListFileChunksResponse>> serve_file_chunks(
      RequestContext /*caller*/, proto::ListFileChunksRequest request) {
    CAPFS_CO_RETURN_IF_ERROR(co_await context_.confirm_leadership());
    co_return co_await query_namespace_snapshot<proto::ListFileChunksResponse>(
        [request](const NamespaceStore& store) { return list_file_chunks(store, request); });
  }

  Task<Result<proto::ListRecordsResponse>> serve_record_list(RequestContext /*caller*/,
                                                             proto::ListRecordsRequest request) {
    CAPFS_CO_RETURN_IF_ERROR(co_await context_.confirm_leadership());
    CAPFS_CO_RETURN_IF_ERROR(co_await participant_.wait_for_frozen_locks());
    co_return co_await context_.query_store(
        [&]() -> Result<proto::ListRecordsResponse> { return list_records(state_, request); });
  }

  Task<Result<proto::ScanDirectoryResponse>> serve_directory_scan(
      RequestContext /*caller*/, proto::ScanDirectoryRequest request) {
    CAPFS_CO_RETURN_IF_ERROR(co_await context_.confirm_leadership());
    co_return co_await context_.query_store(
        [&]() -> Result<proto::ScanDirectoryResponse> { return scan_directory(state_, request); });
  }

  Task<Result<proto::ReadInodesResponse>> serve_inodes(RequestContext /*caller*/,
                                                       proto::ReadInodesRequest request) {
    CAPFS_CO_RETURN_IF_ERROR(co_await context_.confirm_leadership());
    CAPFS_CO_ASSIGN_OR_RETURN(
        auto response, co_await context_.query_store([&] { return read_inodes(state_, request); }));
    CAPFS_CO_RETURN_IF_ERROR(use_tracker_.add_use_times(response));
    co_return response;
  }

  Task<Result<proto::GetShardStatisticsResponse>> serve_statistics(
      RequestContext /*caller*/, proto::GetShardStatisticsRequest /*request*/) {
    CAPFS_CO_RETURN_IF_ERROR(leader_.check_leading());
    proto::GetShardStatisticsResponse statistics = get_statistics(state_);
    statistics.set_has_chunk_hold(store_.get_holds().has_holds());
    statistics.set_is_overloaded(leader_.is_overloaded());
    statistics.set_lacks_creation_token(co_await leader_.lacks_creation_token());
    co_return statistics;
  }

  ReplicaContext& context_;
  RetainingStore store_;
  FileState state_;
  CommandEffects effects_;  // Of the current command, so far.
  FileMetrics metrics_;
  PageGroupCache page_groups_;
  NameFilterServer name_filters_{context_, state_};
  SessionLeader leader_;
  TransactionParticipant participant_;
  Authorizer authorizer_;
  std::optional<TransactionCoordinator> coordinator_;  // While leading.
  std::optional<StageSender> stage_sender_;            // While leading.
  std::optional<SegmentEraser> segment_eraser_;        // While leading.
  std::optional<TrashPurger> trash_purger_;            // While leading.
  UseTracker use_tracker_{context_, state_, leader_};
  SubscriptionServer subscriptions_{context_, state_, leader_, participant_, authorizer_};
  QuotaService quotas_{context_, state_, leader_, participant_, authorizer_};
  ShardAdministration administration_{context_, state_, leader_};
  ShardExporter exporter_{context_, state_, leader_, store_};
  ShardInspector inspector_{context_, state_, leader_};
};

}  // namespace

std::unique_ptr<ReplicatedService> create_service(ReplicaContext& context,
                                                  const FileLimits& limits) {
  return std::make_unique<FileService>(context, limits);
}

}  // namespace files

std::unique_ptr<ReplicatedService> create_file_service(ReplicaContext& context) {
  return files::create_service(context, {});
}

const files::FileState& get_file_state(const ReplicatedService& service) {
  const auto* file_service = dynamic_cast<const files::FileService*>(&service);
  CAPFS_CHECK(file_service != nullptr, "service does not come from create_file_service()");
  return file_service->get_state();
}

}  // namespace capfs
