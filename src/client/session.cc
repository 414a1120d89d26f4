#include "client/session.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <array>

#include "protocol/limits.h"

namespace capfs {
namespace {

// Fractions of the lease, counted from the sending of a renewal. The client stops serving and
// invalidates the kernel's caches at the first, and the watchdog does so at the second. The rest
// is the margin for that invalidation and for clock drift.
constexpr int kServePercent = 70;
constexpr int kWatchdogPercent = 80;

constexpr Duration kMinRetryDelay = 50ms;
constexpr Duration kMaxRetryDelay = 1s;
// Each timeout may cost another server a handshake, which all clients may need at the same time.
constexpr Duration kMinOpenTimeout = 1500ms;
constexpr Duration kMinCloseTimeout = 500ms;
constexpr Duration kOpenFailureLogInterval = 10s;
constexpr Duration kRefusalRetryDelay = 1s;
constexpr int kCloseAttemptsAtShutdown = 3;

}  // namespace

Session::Session(EventLoop& loop, RpcEndpoint& endpoint, Metrics& metrics,
                 const ClusterConfig& config, ShardId shard_id, std::string client_name,
                 uint64_t mount_id, SessionListener& listener, RenewalSchedule& renewal_schedule,
                 std::atomic<uint64_t>& incarnation,
                 std::vector<proto::CloseSessionRequest> previous_closes)
    : loop_(loop),
      endpoint_(endpoint),
      shard_id_(shard_id),
      client_name_(std::move(client_name)),
      mount_id_(mount_id),
      listener_(listener),
      incarnation_(incarnation),
      leader_(endpoint, config, shard_id),
      lost_session_count_(
          metrics.add_counter("capfs_client_lost_sessions_total",
                              "Sessions ended by an eviction, a pause or an error")),
      lease_lapse_count_(metrics.add_counter("capfs_client_lease_lapses_total",
                                             "Leases that expired before a renewal")),
      request_count_(metrics.add_counter("capfs_client_metadata_requests_total",
                                         "Session requests that have a reply")),
      attachment_count_(metrics.add_counter(
          "capfs_client_attachments_total",
          "Starts of a session's streams: at first, and after a new leader, connection or loss")),
      is_previous_session_open_(!previous_closes.empty()),
      may_have_earlier_losses_(is_previous_session_open_),
      lease_duration_(config.lease_duration),
      last_watch_time_(loop.get_time()),
      state_changed_(loop),
      invalidation_lock_(loop, 1),
      renewals_(loop, endpoint, metrics, config, shard_id, renewal_schedule,
                {.make_request = std::bind_front(&Session::make_renewal, this),
                 .handle_answer = std::bind_front(&Session::handle_renewal, this),
                 .handle_missing_leader = [this] { listener_.request_topology(); }}),
      attachment_ended_(loop),
      window_(loop),
      query_lock_(loop, 1),
      request_slots_(loop, kMaxWaitingRequests),
      creator_wait_slots_(loop, kMaxWaitingRequests / 2) {
  tasks_.spawn(watch_lease());
  // After a restart of all clients, the ends of sessions take seconds, and few requests need them.
  if (is_previous_session_open_) tasks_.spawn(close_previous_sessions(std::move(previous_closes)));
  tasks_.spawn(run_sessions());
}

bool Session::is_transient(const Error& error) {
  // An old leader may not know this session, or its pins, and only a renewal ends a session.
  constexpr std::array kTransientCodes{
      ErrorCode::kNotLeader,        ErrorCode::kUnavailable, ErrorCode::kTimeout,
      ErrorCode::kOverloaded,       ErrorCode::kBusy,        ErrorCode::kSessionFenced,
      ErrorCode::kCapabilityNotHeld};
  return std::ranges::find(kTransientCodes, error.code) != kTransientCodes.end();
}

tl::unexpected<Error> Session::make_fenced_error() const {
  return make_error(ErrorCode::kSessionFenced, "the session with shard_id={} has ended", shard_id_);
}

Backoff Session::make_backoff() const {
  return {loop_, kMinRetryDelay, std::min(lease_duration_ / 10, kMaxRetryDelay)};
}

bool Session::was_paused() const { return loop_.get_time() - last_watch_time_ > lease_duration_; }

bool Session::has_lease() const { return is_serving() && loop_.get_time() < serve_deadline_; }

Task<Result<void>> Session::wait_for_lease() {
  while (!has_lease()) {
    if (is_closing_) co_return make_error(ErrorCode::kIoError, "the client has shut down");
    if (refusal_) co_return tl::unexpected(*refusal_);
    co_await state_changed_.wait();
  }
  co_return Result<void>();
}

// ---- Life cycle and lease ----

Task<> Session::run_sessions() {
  while (!is_closing_) {
    co_await open_session();
    if (is_open_) co_await renewals_.run_renewals(leader_.get_address());
    // Closing releases the capabilities, so the kernel's caches must be invalid first.
    co_await stop_serving();
    proto::CloseSessionRequest request;
    *request.mutable_session() = handle_;
    request.set_has_reported_uses(listener_.has_reported_uses(shard_id_));
    co_await close_session(std::move(request));
    handle_.Clear();
    state_changed_.notify_all();
  }
  is_closed_ = true;
  state_changed_.notify_all();
}

Task<> Session::open_session() {
  proto::OpenSessionRequest request;
  request.set_key(loop_.generate_random());
  request.set_client_name(client_name_);
  request.set_mount_id(mount_id_);
  request.set_reports_uses(listener_.reports_uses());
  Backoff backoff = make_backoff();
  Duration timeout = kMinOpenTimeout;
  TimePoint log_time = loop_.get_time() + kOpenFailureLogInterval;
  while (!is_closing_) {
    request.set_incarnation(incarnation_);
    request.set_root_incarnation(leader_.get_config().root_incarnation);
    const auto reply = co_await leader_.call<proto::OpenSessionResponse>(
        request, {.timeout = timeout, .priority = Priority::kHigh});
    if (reply) {
      handle_.set_session_id(reply->body.session_id());
      handle_.set_key(request.key());
      incarnation_ = reply->body.incarnation();
      is_open_ = !is_closing_;
      refusal_.reset();
      listener_.handle_session_open(shard_id_, handle_);
      co_return;
    }
    const bool has_other_incarnation = has_error(reply, ErrorCode::kStaleEpoch);
    if (has_other_incarnation || has_error(reply, ErrorCode::kPermissionDenied)) {
      const Error refusal{ErrorCode::kPermissionDenied, reply.error().message};
      if (!std::exchange(refusal_, refusal)) spdlog::error("{}", refusal.message);
      state_changed_.notify_all();
      if (has_other_incarnation) co_await listener_.invalidate_sealed_files(shard_id_);
      co_await state_changed_.wait_for(kRefusalRetryDelay);
    } else if (loop_.get_time() >= log_time) {
      log_time = loop_.get_time() + (10 * kOpenFailureLogInterval);
      spdlog::warn("cannot open a session with shard_id={}: {}", shard_id_, reply.error().format());
    }
    if (has_error(reply, ErrorCode::kTimeout)) timeout = std::min(2 * timeout, kMaxCallTimeout);
    listener_.request_topology();
    co_await state_changed_.wait_for(backoff.take_delay());
  }
}

Task<bool> Session::close_session(proto::CloseSessionRequest request) {
  if (request.session().session_id() == 0) co_return true;
  Backoff backoff = make_backoff();
  Duration timeout = kMinCloseTimeout;
  for (int attempt_count = 1;; ++attempt_count) {
    const auto reply = co_await leader_.call<proto::CloseSessionResponse>(
        request,
        {.timeout = is_closing_ ? kMinCloseTimeout : timeout, .priority = Priority::kHigh});
    if (reply || has_error(reply, ErrorCode::kSessionFenced)) co_return true;
    // A session that cannot be closed ends with its lease. Until then the shard can execute its
    // changes, so their callers must not get an error yet.
    if (!is_transient(reply.error()) ||
        (is_closing_ && attempt_count >= kCloseAttemptsAtShutdown &&
         std::ranges::all_of(fenced_changes_, &Cancellation::is_requested))) {
      co_return false;
    }
    if (has_error(reply, ErrorCode::kTimeout)) timeout = std::min(2 * timeout, kMaxCallTimeout);
    listener_.request_topology();
    co_await state_changed_.wait_for(backoff.take_delay());
  }
}

// A refusal of the certificate says nothing about those sessions, and can end with a renewal.
Task<> Session::close_previous_sessions(std::vector<proto::CloseSessionRequest> requests) {
  std::vector<proto::SessionHandle> predecessors;
  predecessors.reserve(requests.size());
  for (const auto& request : requests) predecessors.push_back(request.session());
  while (!co_await listener_.inherit_files(this, predecessors) && !is_closing_) {
    co_await sleep_for(loop_, kRefusalRetryDelay);
  }
  for (const proto::CloseSessionRequest& request : requests) {
    while (!co_await close_session(request)) {
      if (is_closing_) co_return;
      co_await sleep_for(loop_, kRefusalRetryDelay);
    }
  }
  is_previous_session_open_ = false;
  state_changed_.notify_all();
}

Task<Result<void>> Session::wait_for_predecessor() {
  while (is_previous_session_open_) {
    if (is_closing_ || refusal_) co_return co_await wait_for_lease();
    co_await state_changed_.wait();
  }
  co_return {};
}

Task<Result<void>> Session::wait_for_posted_requests() {
  // Only a request with a reply is confirmed at once. This one has no effect.
  proto::SessionRequest request;
  request.mutable_list_losses()->set_after_inode_id(make_inode_id(shard_id_, 0));
  CAPFS_CO_RETURN_IF_ERROR(co_await execute_request(std::move(request)));
  co_return {};
}

bool Session::has_unaccepted_close_report() const {
  return std::ranges::any_of(unaccepted_requests_, [](const UnacceptedRequest& unaccepted) {
    return unaccepted.request.has_report_close();
  });
}

Task<Result<std::vector<InodeId>>> Session::list_earlier_losses() {
  // The end of that session records its losses.
  CAPFS_CO_RETURN_IF_ERROR(co_await wait_for_predecessor());
  const uint64_t query_generation = loss_query_generation_;
  InodeId last_inode_id = 0;
  std::vector<InodeId> inode_ids;
  while (may_have_earlier_losses_) {
    proto::SessionRequest request;
    request.mutable_list_losses()->set_after_inode_id(last_inode_id);
    const auto reply = co_await execute_request(std::move(request));
    if (has_error(reply, ErrorCode::kSessionFenced)) continue;
    CAPFS_CO_RETURN_IF_ERROR(reply);
    if (reply->lost_inode_ids().empty() && reply->last_trashed_loss_id() == 0) break;
    inode_ids.insert(inode_ids.end(), reply->lost_inode_ids().begin(),
                     reply->lost_inode_ids().end());
    last_inode_id =
        std::max(inode_ids.empty() ? 0 : inode_ids.back(), reply->last_trashed_loss_id());
  }
  if (last_inode_id == 0 && query_generation == loss_query_generation_)
    may_have_earlier_losses_ = false;
  co_return inode_ids;
}

proto::RenewSessionRequest Session::make_renewal(bool is_for_new_leader) {
  if (was_paused()) abandon_session("the process was paused for longer than the lease");
  proto::RenewSessionRequest request;
  *request.mutable_session() = handle_;
  request.set_received_event_sequence(processed_event_sequence_);
  for (const InodeId inode_id : listener_.find_progressing_revokes(shard_id_)) {
    request.add_progressing_inode_ids(inode_id);
  }
  report_delayed_answers(request);
  request.set_has_sent_queries(std::exchange(has_sent_queries_, false));
  request.set_attachment_epoch(attachment_.get_epoch());
  request.set_oldest_map_version(
      chunk_sequences_.get_oldest_map_version().value_or(listener_.get_map_version()));
  if (is_for_new_leader) add_outstanding_requests(request);
  return request;
}

void Session::handle_renewal(const Address& leader_address, TimePoint send_time,
                             const Result<proto::RenewSessionResponse>& response) {
  // While the lease lasts, a renewed certificate can still replace a revoked one without a loss.
  if (has_error(response, ErrorCode::kSessionFenced) ||
      (has_error(response, ErrorCode::kPermissionDenied) && !has_lease())) {
    return abandon_session(response.error().message);
  }
  if (response) {
    leader_.record_leader_reply(leader_address);
    if (response->topology_version() > leader_.get_config().topology_version) {
      listener_.request_topology();
    }
    required_map_version_ = std::max(required_map_version_, response->required_map_version());
    if (!has_required_map()) listener_.request_cluster_map();
    const auto& quota_ids = response->exhausted_quota_ids();
    listener_.handle_exhausted_quotas(shard_id_, std::span(quota_ids.data(), quota_ids.size()));
    connect_to_followers(response->session_count());
    // The streams do not need a lease, and an invalidation may be waiting for them.
    if (!response->is_lease_only()) update_streams(leader_address, send_time, *response);
    lease_duration_ = Duration(response->lease_duration_ns());
    extend_lease(send_time - Duration(response->confirmation_age_ns()));
  } else {
    // A refusal does not show whether events were lost.
    attachment_.advance_epoch();
  }
  if (!response || !has_lease()) return renewals_.schedule_retry();
  renewals_.reset_retries();
}

void Session::extend_lease(TimePoint start_time) {
  const TimePoint serve_deadline = start_time + (lease_duration_ * kServePercent / 100);
  // A lapsed lease resumes only after watch_lease() has finished the invalidation.
  const bool is_invalidated = !is_serving_ && invalidation_lock_.get_used_count() == 0;
  if (!is_open_ || !(has_lease() || is_invalidated)) return;
  if (serve_deadline <= (has_lease() ? serve_deadline_ : loop_.get_time())) return;
  listener_.handle_lease_extension(shard_id_,
                                   start_time + (lease_duration_ * kWatchdogPercent / 100));
  serve_deadline_ = serve_deadline;
  if (!std::exchange(is_serving_, true)) state_changed_.notify_all();
}

// A new leader announces itself on these connections, and needs no handshakes before it serves.
void Session::connect_to_followers(uint32_t session_count) {
  const TimePoint now = loop_.get_time();
  const Duration period = session_count * kFollowerConnectionInterval;
  const auto draw_time = [&] { return now + generate_jitter(loop_, period); };
  // In a small cluster, that is before the next renewal.
  if (!follower_connection_time_) follower_connection_time_ = draw_time();
  if (*follower_connection_time_ > now + RenewalSchedule::get_interval(lease_duration_)) return;
  leader_.prepare_connections();
  follower_connection_time_ = draw_time();
}

Task<> Session::watch_lease() {
  while (!is_closed_) {
    if (was_paused()) abandon_session("the process was paused for longer than the lease");
    last_watch_time_ = loop_.get_time();
    if (is_serving_ && !has_lease()) {
      if (is_open_) {
        lease_lapse_count_.Increment();
        spdlog::warn("the lease of shard_id={} has lapsed; operations wait for it", shard_id_);
      }
      tasks_.spawn(stop_serving());
    }
    const Duration interval = lease_duration_ / 10;
    co_await state_changed_.wait_for(is_serving_ ? std::min(interval, get_remaining_lease())
                                                 : interval);
  }
}

Task<> Session::stop_serving() {
  const bool was_serving = std::exchange(is_serving_, false);
  const auto permit = co_await invalidation_lock_.acquire();
  if (was_serving) co_await listener_.invalidate_shard(shard_id_);
}

void Session::abandon_session(std::string_view reason) {
  if (!std::exchange(is_open_, false)) return;
  if (!is_closing_) {
    lost_session_count_.Increment();
    spdlog::warn("session_id={} of shard_id={} has ended: {}", handle_.session_id(), shard_id_,
                 reason);
  }
  ++generation_;
  stream_address_.reset();
  unaccepted_requests_.clear();
  unsequenced_lookups_.clear();
  grant_declarer_ = {};
  last_request_sequence_ = sent_request_sequence_ = last_ordered_sequence_ =
      last_release_sequence_ = 0;
  processed_event_sequence_ = acknowledged_event_sequence_ = 0;
  for (const auto& [sequence, pending] : std::exchange(pending_replies_, {})) {
    pending.promise.set_value(make_fenced_error());
  }
  listener_.handle_session_end(shard_id_);
  state_changed_.notify_all();
  attachment_ended_.notify_all();
  renewals_.stop_renewals();
}

Task<> Session::close() {
  is_closing_ = true;
  abandon_session("shutdown");
  state_changed_.notify_all();
  while (!is_closed_) co_await state_changed_.wait();
}

// ---- Chunk identifiers ----

proto::ChunkId Session::allocate_chunk_id(std::vector<ChunkSequences::Hold>& holds) {
  proto::ChunkId chunk_id;
  chunk_id.set_shard_id(shard_id_);
  chunk_id.set_session_id(handle_.session_id());
  chunk_id.set_sequence(
      *holds.emplace_back(chunk_sequences_.allocate_sequence(listener_.get_map_version())));
  return chunk_id;
}

}  // namespace capfs
