#include "metadata/files/leader/session_leader.h"

#include <absl/container/flat_hash_set.h>
#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/text.h"
#include "metadata/files/leader/change_expiry.h"
#include "protocol/client_name.h"
#include "protocol/limits.h"
#include "protocol/renewal.h"

namespace capfs::files {
namespace {

constexpr Duration kProposalRetryDelay = 2ms;
constexpr Duration kSessionChangeTimeout = 30s;
// How long the paced requests of a server's other shards wait for an election, and for the sessions
// to attach to its winner. See journal/failover-under-overload.md.
constexpr Duration kElectionSuspension = 1s;
constexpr Duration kAttachmentSuspension = 700ms;

// Above this, the client has ignored kOverloaded or acknowledges no events. The limit leaves room
// for the replies of all waiting requests, and for a revoke and an attribute query per holder. Only
// declarations of grants that were never made can exceed the limit on holders.
bool is_above_session_limits(const FileState& state, const Session& session) {
  const size_t holder_count = state.get_tables().capabilities.count_holders(session.id);
  return holder_count > 2 * kMaxSessionPinCount ||
         session.events.get_retained_bytes() >
             (4 * state.get_limits().max_retained_event_bytes) + (holder_count * kKiB);
}

}  // namespace

SessionLeader::SessionLeader(ReplicaContext& context, const FileState& state, FileMetrics& metrics,
                             NameFilterServer& name_filters, RequestHandler admit_requests)
    : context_(context),
      state_(state),
      sessions_(state.get_tables().sessions),
      metrics_(metrics),
      name_filters_(name_filters),
      admit_requests_(std::move(admit_requests)),
      revoke_timer_(context, state),
      lease_duration_(context.get_config().lease_duration),
      renewal_relay_(context,
                     [this](const proto::MisdirectedRenewals& report) {
                       if (!term_) return;
                       for (const SessionId session_id : report.session_ids()) {
                         term_->leases.record_misdirected_renewal(
                             session_id, state_.get_tables().locks.has_records(session_id));
                       }
                       for (const uint64_t key : report.opening_keys()) {
                         term_->leases.record_misdirected_opening(key);
                       }
                     }),
      term_started_(context.get_loop()),
      proposals_queued_(context.get_loop()),
      events_scheduled_(context.get_loop()),
      sessions_changed_(context.get_loop()) {
  tasks_.spawn(run_lease_timer());
  tasks_.spawn(run_proposals());
  tasks_.spawn(run_event_delivery());
}

void SessionLeader::start_term() {
  term_.emplace(Term{.leases = {context_.get_loop(), lease_duration_},
                     .proposals = ProposalQueue(state_),
                     .events = {context_.get_endpoint(), context_.get_shard_id(), sessions_,
                                context_.get_loop().generate_random()},
                     .credits = CreditPolicy(context_.get_loop())});
  term_->lookups = std::make_unique<LookupServer>(context_, state_, metrics_, name_filters_,
                                                  term_->credits, make_lookup_handlers());
  for (const auto& [session_id, session] : sessions_.get_sessions()) {
    term_->leases.inherit_session(session_id, context_.get_time_since_previous_leader(),
                                  get_max_lease_duration(session));
    track_session(session);
  }
  lease_handover_.start_term(term_->leases);
  revoke_timer_.start_term();
  for (const auto& step : term_->lookups->get_holders().log_awaited_holders()) {
    term_->proposals.add_transaction_step(step);
    proposals_queued_.notify_all();
  }
  // Precedes the renewals, which can then reuse it.
  tasks_.spawn(refresh_confirmation());
  term_started_.notify_all();
  send_election_notices(kAttachmentSuspension);
}

void SessionLeader::handle_overdue_leader() {
  const TimePoint now = context_.get_loop().get_time();
  if (term_ || now < overdue_notice_time_ + lease_duration_) return;
  overdue_notice_time_ = now;
  send_election_notices(kElectionSuspension);
}

void SessionLeader::send_election_notices(Duration suspension) {
  proto::ElectionNotice notice;
  notice.set_shard_id(context_.get_shard_id());
  notice.set_is_sender_leading(term_.has_value());
  notice.set_suspension_ms(suspension / 1ms);
  RpcEndpoint& endpoint = context_.get_endpoint();
  for (const ConnectionId connection_id : endpoint.list_client_connections()) {
    endpoint.send(connection_id, notice, {.priority = Priority::kHigh});
  }
}

LookupServer::Handlers SessionLeader::make_lookup_handlers() {
  return {.log_lookup =
              [this](const Session& session, proto::SessionRequest request) {
                const ProposalQueue::Admission admission =
                    term_->proposals.add_unsequenced_lookup(session.id, std::move(request));
                count_admission(admission);
                if (admission != ProposalQueue::Admission::kQueued) {
                  term_->events.record_loss(session.id);
                }
                proposals_queued_.notify_all();
              },
          .send_reply =
              [this](SessionId session_id, proto::UnloggedReply reply) {
                term_->events.add_unlogged_reply(session_id, std::move(reply));
                events_scheduled_.notify_all();
              }};
}

void SessionLeader::count_admission(ProposalQueue::Admission admission) {
  metrics_.count_event(admission == ProposalQueue::Admission::kQueued
                           ? FileMetrics::Event::kQueuedRequest
                           : FileMetrics::Event::kDroppedRequest);
}

void SessionLeader::end_term() {
  if (!term_) return;
  for (const auto& entry : sessions_.get_sessions()) term_->events.detach(entry.first);
  lease_handover_.end_term();
  term_.reset();
  metrics_.set_overloaded(false);
  revoke_timer_.end_term();
  term_end_time_ = context_.get_loop().get_time();
  ++ended_term_count_;
  sessions_changed_.notify_all();
}

void SessionLeader::track_sessions(const CommandEffects& effects) {
  if (!term_) return;
  for (const SessionId session_id : effects.changed_session_ids) {
    if (const Session* session = sessions_.find(session_id)) {
      track_session(*session);
    } else {
      term_->leases.remove_session(session_id);
      term_->quota.remove_session(session_id);
      term_->proposals.remove_session(session_id);
      term_->events.detach(session_id);
      term_->timed_sequences.erase(session_id);
      revoke_timer_.handle_session_end(session_id);
    }
  }
  for (const auto& [session_id, serial] : effects.declared_serials) {
    if (const Session* session = sessions_.find(session_id)) track_session(*session);
  }
}

void SessionLeader::handle_effects(const CommandEffects& effects, Duration apply_duration) {
  if (!term_) return;
  track_sessions(effects);
  for (const SessionId session_id : effects.changed_session_ids) term_->events.schedule(session_id);
  events_scheduled_.notify_all();
  term_->proposals.record_application(context_.get_loop().get_time(), apply_duration);
  for (const auto& step : term_->lookups->get_holders().handle_effects(effects)) {
    term_->proposals.add_transaction_step(step);
  }
  if (term_->proposals.can_build_batch()) proposals_queued_.notify_all();
  if (effects.has_open_or_end || effects.has_new_map_requirement) sessions_changed_.notify_all();
}

void SessionLeader::track_session(const Session& session) {
  term_->leases.add_session(session.id);
  if (session.unfinished_end) {
    term_->leases.stop_renewals(session.id);
    term_->proposals.add_end_session(session.id, session.unfinished_end->is_eviction(),
                                     session.unfinished_end->synced_inode_ids());
    proposals_queued_.notify_all();
  }
  const EventStream& events = session.events;
  uint64_t& sequence = term_->timed_sequences[session.id];
  sequence = std::max(sequence, events.get_acknowledged_sequence());
  while (sequence < events.get_last_sequence()) {
    if (!events.is_reply(++sequence)) {
      term_->leases.start_event_timer(session.id, sequence);
      revoke_timer_.handle_event(session.id, events.get_event(sequence));
    }
  }
  // The eviction must still wait for the end of the lease that the client has.
  if (is_above_session_limits(state_, session) && term_->leases.check_renewable(session.id)) {
    spdlog::warn("shard {}: refusing session_id={} with unacknowledged_event_bytes={}",
                 context_.get_shard_id(), session.id, events.get_retained_bytes());
    term_->leases.stop_renewals(session.id);
  }
}

Result<void> SessionLeader::check_leading() const {
  if (term_) return {};
  return make_error(ErrorCode::kNotLeader, "this replica does not lead shard_id={}",
                    context_.get_shard_id());
}

const Session* SessionLeader::find_own_session(const PeerIdentity& peer,
                                               const proto::SessionHandle& handle) const {
  const Session* session = sessions_.find(handle.session_id());
  const bool is_owner = session != nullptr && session->identity.key() == handle.key() &&
                        session->identity.peer_name() == peer.name;
  return is_owner ? session : nullptr;
}

Result<const Session*> SessionLeader::authenticate(const PeerIdentity& peer,
                                                   const proto::SessionHandle& handle) const {
  CAPFS_RETURN_IF_ERROR(check_leading());
  if (const Session* session = find_own_session(peer, handle)) return session;
  return make_error(ErrorCode::kSessionFenced,
                    "session_id={} of shard_id={} has ended or does not belong to peer={}",
                    handle.session_id(), context_.get_shard_id(), escape_bytes(peer.name));
}

void SessionLeader::record_opening(uint64_t key, ConnectionId connection_id) {
  if (term_) {
    term_->leases.record_opening(key);
  } else {
    renewal_relay_.report_opening(key, connection_id);
  }
}

Task<bool> SessionLeader::lacks_creation_token() {
  if (state_.get_tables().totals.last_session_id() != 0) co_return false;
  co_return !co_await first_session_guard_.check_creation_token();
}

Task<Result<proto::OpenSessionResponse>> SessionLeader::open_session(
    RequestContext context, proto::OpenSessionRequest request) {
  CAPFS_CO_RETURN_IF_ERROR(check_leading());
  CAPFS_CO_RETURN_IF_ERROR(check_client_name(request.client_name()));
  if (state_.get_tables().totals.last_session_id() == 0) {
    CAPFS_CO_RETURN_IF_ERROR(co_await first_session_guard_.check_file_system());
    CAPFS_CO_RETURN_IF_ERROR(check_leading());
  }
  SessionIdentity identity;
  identity.set_key(request.key());
  identity.set_peer_name(context.peer.name);
  identity.set_client_name(request.client_name());
  identity.set_mount_id(request.mount_id());
  identity.set_reports_uses(request.reports_uses());
  identity.set_max_lease_duration_ns(lease_duration_.count());
  const auto is_decided = [&] {
    return sessions_.find_by_identity(identity) != nullptr ||
           sessions_.get_sessions().size() >= state_.get_limits().max_session_count;
  };
  if (!is_decided() && !term_->proposals.is_full()) {
    CAPFS_CO_RETURN_IF_ERROR(term_->quota.reserve_slot(context.connection_id));
    term_->proposals.add_open_session(identity);
    proposals_queued_.notify_all();
    const Result<void> decision = co_await wait_for_sessions(is_decided);
    if (!has_error(decision, ErrorCode::kNotLeader))
      term_->quota.release_slot(context.connection_id);
    CAPFS_CO_RETURN_IF_ERROR(decision);
  }
  const Session* session = sessions_.find_by_identity(identity);
  if (session == nullptr) {
    co_return make_error(ErrorCode::kOverloaded,
                         "shard_id={} has a full proposal queue, or session_count={} of {}",
                         context_.get_shard_id(), sessions_.get_sessions().size(),
                         state_.get_limits().max_session_count);
  }
  CAPFS_CO_RETURN_IF_ERROR(term_->quota.assign_session(session->id, context.connection_id));
  proto::OpenSessionResponse response;
  response.set_session_id(session->id);
  response.set_incarnation(context_.get_incarnation());
  co_return response;
}

Task<Result<proto::RenewSessionResponse>> SessionLeader::renew_session(
    RequestContext context, proto::RenewSessionRequest request) {
  if (!term_ && find_own_session(context.peer, request.session()) != nullptr) {
    renewal_relay_.report_renewal(request.session().session_id(), context.connection_id);
  }
  // The client has lost its leader and asks every replica. Waiting for the election spares it the
  // polling. But the last leader is asked first, and must not delay the search.
  if (!term_ && context_.get_loop().get_time() >= term_end_time_ + lease_duration_) {
    co_await term_started_.wait_for(kRenewalHoldDuration);
  }
  CAPFS_CO_RETURN_IF_ERROR(check_leading());
  const SessionId session_id = request.session().session_id();
  // The session may live on in the file system beside which this one was formed by mistake.
  if (state_.get_tables().totals.last_session_id() == 0) {
    co_return make_error(ErrorCode::kNotLeader, "shard_id={} of this server has had no session",
                         context_.get_shard_id());
  }
  Result<void> renewal =
      make_error(ErrorCode::kBusy, "session_id={} was opened during its renewal", session_id);
  // The lease is extended at the receipt, so that a slow confirmation does not shorten it.
  if (const Result<const Session*> session = authenticate(context.peer, request.session())) {
    std::optional<proto::SessionRequests> resent_requests;
    if (!request.is_lease_only()) {
      CAPFS_CO_RETURN_IF_ERROR(term_->quota.assign_session(session_id, context.connection_id));
      resent_requests = term_->events.attach(**session, context.connection_id, request);
    } else if (!find_connection(session_id)) {
      co_return make_error(ErrorCode::kBusy, "session_id={} has no attachment", session_id);
    }
    if (request.has_sent_queries()) term_->credits.record_demand(session_id, /*has_backlog=*/false);
    renewal =
        term_->leases.renew_lease(request, term_->proposals.list_unanswered_events(session_id));
    if (term_->leases.may_propose_requests(session_id)) {
      term_->proposals.release_held_requests(session_id);
    }
    if (resent_requests) admit_requests_(context, *std::move(resent_requests));
    wake_senders();
  }
  const std::optional<Duration> confirmation_age =
      renewal && request.accepts_earlier_confirmation() ? reuse_confirmation() : std::nullopt;
  if (!confirmation_age) CAPFS_CO_RETURN_IF_ERROR(co_await confirm_term());
  CAPFS_CO_ASSIGN_OR_RETURN(const Session* session, authenticate(context.peer, request.session()));
  if (renewal) renewal = term_->leases.check_renewable(session_id);
  if (!renewal) metrics_.count_event(FileMetrics::Event::kRefusedRenewal);
  CAPFS_CO_RETURN_IF_ERROR(renewal);
  update_credits();
  proto::RenewSessionResponse response = make_renewal_response(*session);
  response.set_is_lease_only(request.is_lease_only());
  if (!request.is_lease_only()) term_->events.describe_attachment(session_id, response);
  response.set_confirmation_age_ns(confirmation_age.value_or(0s).count());
  co_return response;
}

Task<Result<proto::RequireClusterMapResponse>> SessionLeader::require_cluster_map(
    RequestContext /*context*/, proto::RequireClusterMapRequest request) {
  CAPFS_CO_RETURN_IF_ERROR(co_await context_.confirm_leadership());
  CAPFS_CO_RETURN_IF_ERROR(check_leading());
  // The answer also covers the sessions that later leaders open.
  const auto is_logged = [&] {
    return state_.get_tables().totals.required_map_version() >= request.map_version();
  };
  if (!is_logged()) {
    proto::FileCommand::Step step;
    step.set_required_map_version(request.map_version());
    CAPFS_CO_RETURN_IF_ERROR(queue_step(step));
    CAPFS_CO_RETURN_IF_ERROR(co_await wait_for_sessions(is_logged));
  }
  proto::RequireClusterMapResponse response;
  response.set_has_older_chunks(term_->leases.has_older_chunks(request.map_version()));
  co_return response;
}

Task<Result<void>> SessionLeader::confirm_term() {
  const TimePoint start_time = term_->confirmation_start_time = context_.get_loop().get_time();
  CAPFS_CO_RETURN_IF_ERROR(co_await context_.confirm_quorum());
  CAPFS_CO_RETURN_IF_ERROR(check_leading());
  term_->confirmed_time = std::max(term_->confirmed_time, start_time);
  term_->credits.record_confirmation(context_.get_loop().get_time() - start_time);
  co_return Result<void>();
}

Task<> SessionLeader::refresh_confirmation() { std::ignore = co_await confirm_term(); }

// A successor is elected after `confirmed_time` and starts full leases, so a lease that is counted
// from then ends earlier. See journal/renewals.md.
std::optional<Duration> SessionLeader::reuse_confirmation() {
  const TimePoint now = context_.get_loop().get_time();
  const Duration max_age = LeaseTracker::get_tick_interval(lease_duration_);
  if (now > term_->confirmed_time + max_age) return std::nullopt;
  if (now > term_->confirmation_start_time + (max_age / 2)) tasks_.spawn(refresh_confirmation());
  return now - term_->confirmed_time;
}

// The leaders of a session may have different values in their cluster.toml.
Duration SessionLeader::get_max_lease_duration(const Session& session) const {
  const Duration duration(session.identity.max_lease_duration_ns());
  return duration > 0s ? duration : lease_duration_;
}

proto::RenewSessionResponse SessionLeader::make_renewal_response(const Session& session) const {
  const size_t session_count = sessions_.get_sessions().size();
  proto::RenewSessionResponse response;
  response.set_session_count(session_count);
  response.set_required_map_version(state_.get_tables().totals.required_map_version());
  response.set_topology_version(context_.get_config().topology_version);
  for (const InodeId quota_id : exhausted_quota_ids_) response.add_exhausted_quota_ids(quota_id);
  response.set_lease_duration_ns(
      std::min(lease_duration_, get_max_lease_duration(session)).count());
  response.set_accepted_request_sequence(session.accepted_request_sequence);
  response.set_base_grant_serial(term_->lookups->get_holders().get_base_serial());
  response.set_received_request_sequence(term_->proposals.get_received_sequence(session));
  response.set_has_queued_requests(term_->proposals.has_queued_requests(session.id));
  *response.mutable_credits() = term_->credits.get_credits(session.id, session_count);
  *response.mutable_reply_time() = term_->leases.get_leader_time();
  return response;
}

void SessionLeader::update_credits() {
  term_->credits.update_credits(term_->proposals.estimate_wait() + term_->lookups->estimate_wait());
}

void SessionLeader::wake_senders() {
  if (term_->proposals.can_build_batch()) proposals_queued_.notify_all();
  if (term_->events.has_scheduled_sessions()) events_scheduled_.notify_all();
}

Task<Result<proto::CloseSessionResponse>> SessionLeader::close_session(
    RequestContext context, proto::CloseSessionRequest request) {
  CAPFS_CO_RETURN_IF_ERROR(co_await context_.confirm_leadership());
  const SessionId session_id = request.session().session_id();
  const auto has_ended = [&] { return sessions_.find(session_id) == nullptr; };
  if (!has_ended()) {
    CAPFS_CO_RETURN_IF_ERROR(authenticate(context.peer, request.session()));
    if (std::cmp_greater(request.synced_inode_ids_size(), kMaxSyncedFiles)) {
      co_return make_error(ErrorCode::kInvalidArgument,
                           "synced_inode_ids has size={}, above the limit of {}",
                           request.synced_inode_ids_size(), kMaxSyncedFiles);
    }
    term_->leases.stop_renewals(session_id);
    term_->proposals.add_end_session(session_id, /*is_eviction=*/false, request.synced_inode_ids(),
                                     request.has_reported_uses());
    proposals_queued_.notify_all();
    CAPFS_CO_RETURN_IF_ERROR(co_await wait_for_sessions(has_ended));
  }
  co_return proto::CloseSessionResponse();
}

Task<Result<void>> SessionLeader::wait_for_sessions(std::function<bool()> is_done) {
  const uint64_t initial_term_count = ended_term_count_;
  const TimePoint deadline = context_.get_loop().get_time() + kSessionChangeTimeout;
  while (!is_done()) {
    const Duration timeout = deadline - context_.get_loop().get_time();
    if (timeout <= 0s) {
      co_return make_error(ErrorCode::kTimeout, "shard_id={} did not commit within timeout={}s",
                           context_.get_shard_id(), kSessionChangeTimeout / 1s);
    }
    co_await sessions_changed_.wait_for(timeout);
    if (ended_term_count_ != initial_term_count) {
      co_return make_error(ErrorCode::kNotLeader, "this replica stopped leading shard_id={}",
                           context_.get_shard_id());
    }
  }
  co_return Result<void>();
}

void SessionLeader::receive_requests(const RequestContext& context,
                                     proto::SessionRequests message) {
  const SessionId session_id = message.session().session_id();
  const Result<const Session*> session = authenticate(context.peer, message.session());
  bool should_renew = !session || !term_->events.is_attached(session_id, context.connection_id);
  if (session && term_->leases.check_renewable(session_id)) {
    should_renew |= !queue_requests(**session, std::move(message));
    update_credits();
    wake_senders();
  }
  if (should_renew) {
    send_renewal_hint(context_.get_endpoint(), context.connection_id, context_.get_shard_id(),
                      session_id);
  }
}

bool SessionLeader::queue_requests(const Session& session, proto::SessionRequests message) {
  using Admission = ProposalQueue::Admission;
  using MessageOrder = EventSender::MessageOrder;
  term_->credits.record_demand(session.id, message.has_backlog());
  const MessageOrder order = term_->events.count_received_message(message);
  bool has_gap = order == MessageOrder::kAfterGap;
  bool has_drop = false;
  for (proto::SessionRequest& request : *message.mutable_requests()) {
    if (is_unsequenced_lookup(request)) {
      has_drop |= !term_->lookups->add_lookup(session.id, std::move(request));
      continue;
    }
    if (request.grant_directories().has_entries() && !term_->credits.admit_sibling_lookup()) {
      request.mutable_grant_directories()->clear_entries();
    }
    refuse_expired_change(term_->leases.get_leader_time(), request);
    revoke_timer_.handle_request(session.id, request);
    const Admission admission = term_->proposals.add_request(session, std::move(request));
    count_admission(admission);
    has_gap |= admission == Admission::kGap;
    has_drop |= admission == Admission::kQueueFull;
    // The client has missed the accepted sequence.
    if (admission == Admission::kDuplicate) term_->events.schedule(session.id);
  }
  // The client resends in any case when it learns of the current attachment.
  if ((has_gap || has_drop) && order != MessageOrder::kOtherAttachment) {
    term_->events.record_loss(session.id);
  }
  return !has_gap;
}

bool SessionLeader::stop_renewals(SessionId session_id) {
  if (!term_ || !term_->leases.check_renewable(session_id)) return false;
  term_->leases.stop_renewals(session_id);
  return true;
}

Result<void> SessionLeader::queue_step(const proto::FileCommand::Step& step) {
  CAPFS_RETURN_IF_ERROR(check_leading());
  if (term_->proposals.is_full()) {
    return make_error(ErrorCode::kOverloaded, "shard_id={} has a full proposal queue",
                      context_.get_shard_id());
  }
  term_->proposals.add_transaction_step(step);
  proposals_queued_.notify_all();
  return {};
}

Task<> SessionLeader::run_lease_timer() {
  while (true) {
    while (!term_) co_await term_started_.wait();
    co_await sleep_for(context_.get_loop(), term_->leases.get_next_tick_delay());
    if (!term_) continue;
    const bool has_handshake_backlog = context_.get_endpoint().has_handshake_backlog();
    if (has_handshake_backlog) postpone_disconnected_sessions();
    term_->leases.advance_clock();
    if (!has_handshake_backlog && term_->leases.is_leader_unreachable()) {
      context_.give_up_leadership(
          "its clients cannot reach this server",
          renewal_relay_.list_reachable_servers(sessions_.get_sessions().size()));
    }
    if (!has_handshake_backlog) maintain_relays();
    update_credits();
    metrics_.set_overloaded(is_overloaded());
    revoke_timer_.publish_oldest_age();
    queue_evictions();
    term_->events.schedule_retries();
    term_->proposals.end_deferral();
    term_->proposals.admit_stalled_waiter(context_.get_loop().get_time());
    wake_senders();
  }
}

void SessionLeader::postpone_disconnected_sessions() {
  const std::vector<ConnectionId> list = context_.get_endpoint().list_client_connections();
  const absl::flat_hash_set<ConnectionId> connection_ids(list.begin(), list.end());
  term_->leases.postpone_disconnected_sessions([&](SessionId session_id) {
    return connection_ids.contains(find_connection(session_id).value_or(0));
  });
}

void SessionLeader::maintain_relays() {
  renewal_relay_.request_relays(term_->leases);
  renewal_relay_.announce_leader([this] {
    std::set<ConnectionId> connection_ids;
    for (const auto& entry : sessions_.get_sessions()) {
      connection_ids.insert(find_connection(entry.first).value_or(0));
    }
    return connection_ids;
  });
}

void SessionLeader::queue_evictions() {
  const CapabilityTable& capabilities = state_.get_tables().capabilities;
  const auto is_blocking = [&](SessionId session_id) {
    return !capabilities.list_outstanding_events(session_id).empty() ||
           state_.get_tables().locks.is_blocking_others(session_id);
  };
  std::vector<SessionId> session_ids = term_->leases.list_evictable_sessions(is_blocking);
  std::ranges::partition(session_ids, is_blocking);
  for (const SessionId session_id : session_ids) {
    spdlog::warn("shard {}: evicting session_id={} of client_name=\"{}\": its lease has expired",
                 context_.get_shard_id(), session_id,
                 escape_bytes(sessions_.find(session_id)->identity.client_name()));
    term_->leases.mark_eviction_queued(session_id);
    term_->proposals.add_end_session(session_id, /*is_eviction=*/true);
    proposals_queued_.notify_all();
  }
}

void SessionLeader::suspend_proposals(bool is_suspended) {
  are_proposals_suspended_ = is_suspended;
  proposals_queued_.notify_all();
}

// Resumes one callback after the first arrival, so a batch has what arrived in one loop iteration.
Task<> SessionLeader::run_proposals() {
  while (true) {
    while (!term_ || are_proposals_suspended_ || !term_->proposals.can_build_batch())
      co_await proposals_queued_.wait();
    if (const Duration delay = term_->proposals.get_batching_delay(context_.get_loop().get_time());
        delay > 0s) {
      co_await sleep_for(context_.get_loop(), delay);
      continue;
    }
    const uint64_t initial_term_count = ended_term_count_;
    ProposalQueue::Batch batch = term_->proposals.build_batch(term_->leases, context_.get_config());
    if (!batch.has_empty_command() &&
        !context_.propose(ServiceId::kFiles, std::move(batch.command))) {
      co_await sleep_for(context_.get_loop(), kProposalRetryDelay);
    } else if (ended_term_count_ == initial_term_count) {
      term_->proposals.record_proposal(batch, context_.get_loop().get_time());
    }
  }
}

Task<> SessionLeader::run_event_delivery() {
  while (true) {
    co_await events_scheduled_.wait();
    if (term_) term_->events.flush(term_->credits);
  }
}

}  // namespace capfs::files
