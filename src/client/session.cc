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

constexpr Duration kMaxOpenRetryDelay = 1s;
// Each timeout costs another replica a handshake, which all clients may need at the same time.
constexpr Duration kMinOpenTimeout = 1500ms;
// Renewals also detect a dead leader and a lost message, so one follows an unanswered request. An
// idle client learns of a new leader from that leader. See journal/renewals.md.
constexpr int kRenewalsPerLease = 5;
constexpr Duration kMaxAnswerDelay = 500ms;
constexpr Duration kMinCallTimeout = 500ms;
constexpr uint32_t kFailedCallsPerTimeoutStep = 3;
constexpr uint32_t kMaxTimeoutSteps = 8;
constexpr Duration kRefusalRetryDelay = 1s;
constexpr int kCloseAttemptsAtShutdown = 3;

}  // namespace

Session::Session(EventLoop& loop, RpcEndpoint& endpoint, Metrics& metrics,
                 const ClusterConfig& config, ShardId shard_id, std::string client_name,
                 SessionListener& listener, proto::SessionHandle previous_handle)
    : loop_(loop),
      endpoint_(endpoint),
      shard_id_(shard_id),
      client_name_(std::move(client_name)),
      listener_(listener),
      leader_(endpoint, config, shard_id),
      lost_session_count_(
          metrics.add_counter("capfs_client_lost_sessions_total",
                              "Sessions ended by an eviction, a pause or an error")),
      lease_lapse_count_(metrics.add_counter("capfs_client_lease_lapses_total",
                                             "Leases that expired before a renewal")),
      request_count_(metrics.add_counter("capfs_client_metadata_requests_total",
                                         "Session requests that have a reply")),
      handle_(std::move(previous_handle)),
      lease_duration_(config.lease_duration),
      last_watch_time_(loop.get_time()),
      state_changed_(loop),
      renewal_requested_(loop),
      invalidation_lock_(loop, 1),
      request_slots_(loop, kMaxWaitingRequests),
      held_sequences_(std::make_shared<std::multiset<uint64_t>>()) {
  tasks_.spawn(watch_lease());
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

Duration Session::get_call_timeout() const {
  return kMinCallTimeout *
         std::min(1 + (failed_call_count_ / kFailedCallsPerTimeoutStep), kMaxTimeoutSteps);
}

bool Session::was_paused() const { return loop_.get_time() - last_watch_time_ > lease_duration_; }

bool Session::has_lease() const {
  return is_open_ && is_serving_ && loop_.get_time() < serve_deadline_;
}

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
  co_await close_session();
  while (!is_closing_) {
    co_await open_session();
    while (is_open_) co_await renew_lease();
    // Closing releases the capabilities, so the kernel's caches must be invalid first.
    co_await stop_serving();
    co_await close_session();
  }
  is_closed_ = true;
  state_changed_.notify_all();
}

Task<> Session::open_session() {
  proto::OpenSessionRequest request;
  request.set_key(loop_.generate_random());
  request.set_client_name(client_name_);
  for (Duration delay = kRetryDelay; !is_closing_;
       delay = std::min(delay * 5 / 4, kMaxOpenRetryDelay)) {
    request.set_incarnation(incarnation_);
    request.set_root_incarnation(leader_.get_config().root_incarnation);
    const auto reply = co_await leader_.call<proto::OpenSessionResponse>(
        request,
        {.timeout = std::max(get_call_timeout(), kMinOpenTimeout), .priority = Priority::kHigh});
    if (reply) {
      handle_.set_session_id(reply->body.session_id());
      handle_.set_key(request.key());
      incarnation_ = reply->body.incarnation();
      is_open_ = !is_closing_;
      refusal_.reset();
      listener_.handle_session_open(shard_id_, handle_);
      co_return;
    }
    if (has_error(reply, ErrorCode::kPermissionDenied)) {
      if (!std::exchange(refusal_, reply.error())) spdlog::error("{}", reply.error().message);
      state_changed_.notify_all();
      co_await state_changed_.wait_for(kRefusalRetryDelay);
    } else if (++failed_call_count_ % 100 == 20) {
      spdlog::warn("cannot open a session with shard_id={}: {}", shard_id_, reply.error().format());
    }
    co_await sleep_for(loop_, delay);
  }
}

Task<> Session::close_session() {
  proto::CloseSessionRequest request;
  *request.mutable_session() = handle_;
  for (int attempt_count = 1; handle_.session_id() != 0; ++attempt_count) {
    const auto reply = co_await leader_.call<proto::CloseSessionResponse>(
        request, {.timeout = get_call_timeout(), .priority = Priority::kHigh});
    // A session that cannot be closed ends with its lease.
    if (reply || has_error(reply, ErrorCode::kSessionFenced) || !is_transient(reply.error()) ||
        (is_closing_ && attempt_count >= kCloseAttemptsAtShutdown)) {
      handle_.Clear();
    } else {
      ++failed_call_count_;
      co_await sleep_for(loop_, kRetryDelay);
    }
  }
}

Task<> Session::renew_lease() {
  if (was_paused()) co_return abandon("the process was paused for longer than the lease");
  proto::RenewSessionRequest request;
  *request.mutable_session() = handle_;
  request.set_received_event_sequence(processed_event_sequence_);
  for (const InodeId inode_id : listener_.find_progressing_revokes(shard_id_)) {
    request.add_progressing_inode_ids(inode_id);
  }
  is_renewal_requested_ = false;
  const TimePoint send_time = loop_.get_time();
  unanswered_request_time_.reset();
  const uint64_t sent_sequence = sent_request_sequence_;
  // A new leader evicts the session one lease after its election, so each replica is asked about
  // twice per lease, however many others are silent.
  const Duration timeout =
      std::min(get_call_timeout(), std::max(lease_duration_ / 2, kMinCallTimeout));
  const auto reply = co_await leader_.call_hedged<proto::RenewSessionResponse>(
      &loop_, std::move(request), {.timeout = timeout, .priority = Priority::kHigh});
  // While the lease lasts, a renewed certificate can still replace a revoked one without a loss.
  if (has_error(reply, ErrorCode::kSessionFenced) ||
      (has_error(reply, ErrorCode::kPermissionDenied) && !has_lease())) {
    co_return abandon(reply.error().message);
  }
  if (!reply) {
    ++failed_call_count_;
    co_return co_await sleep_for(loop_, kRetryDelay);
  }
  if (loop_.get_time() - send_time < kMinCallTimeout) failed_call_count_ = 0;
  if (!is_open_) co_return;

  // The streams do not need a lease, and an invalidation may be waiting for them.
  const uint64_t received_sequence = reply->body.received_request_sequence();
  if (stream_address_ != leader_.get_address() || received_sequence < sent_sequence) {
    sent_request_sequence_ = std::min(received_sequence, last_request_sequence_);
  }
  if (stream_address_ != leader_.get_address()) unsequenced_lookups_.mark_all_unsent();
  unsequenced_lookups_.mark_overdue_unsent(loop_.get_time());
  stream_address_ = leader_.get_address();
  connect_to_followers(reply->body.session_count());
  // An acknowledgement costs a log step, and the next request carries one anyway.
  if ((processed_event_sequence_ != acknowledged_event_sequence_ &&
       loop_.get_time() >= acknowledgement_time_ + lease_duration_) ||
      get_chunk_watermark() != posted_watermark_) {
    post({});
  }
  send_requests();

  // A lapsed lease resumes only after watch_lease() has finished the invalidation.
  lease_duration_ = Duration(reply->body.lease_duration_ns());
  const TimePoint serve_deadline = send_time + (lease_duration_ * kServePercent / 100);
  const bool is_invalidated = !is_serving_ && invalidation_lock_.get_used_count() == 0;
  if (is_open_ && (has_lease() || is_invalidated) && loop_.get_time() < serve_deadline) {
    listener_.handle_lease_extension(shard_id_,
                                     send_time + (lease_duration_ * kWatchdogPercent / 100));
    serve_deadline_ = serve_deadline;
    if (!std::exchange(is_serving_, true)) state_changed_.notify_all();
  }
  co_await wait_until_renewal_is_due(send_time);
}

Task<> Session::wait_until_renewal_is_due(TimePoint last_send_time) {
  const TimePoint retry_time = loop_.get_time() + kRetryDelay;
  const Duration answer_delay = std::min(lease_duration_ / 10, kMaxAnswerDelay);
  while (is_open_ && !is_renewal_requested_) {
    const TimePoint now = loop_.get_time();
    // A request may also be made during the wait.
    TimePoint request_time = unanswered_request_time_.value_or(now);
    for (const uint64_t first_sequence : {uint64_t{0}, kUnsequencedFlag}) {
      const auto oldest = pending_replies_.lower_bound(first_sequence);
      if (oldest == pending_replies_.end()) continue;
      request_time = std::min(request_time, oldest->second.submit_time);
    }
    const TimePoint due_time =
        has_lease() ? std::min(last_send_time + (lease_duration_ / kRenewalsPerLease),
                               std::max(request_time, last_send_time) + answer_delay)
                    : retry_time;
    if (now >= due_time) break;
    co_await renewal_requested_.wait_for(due_time - now);
  }
}

// A new leader announces itself on these connections, and needs no handshakes before it serves.
void Session::connect_to_followers(uint32_t session_count) {
  const TimePoint now = loop_.get_time();
  const Duration period = session_count * kFollowerConnectionInterval;
  const auto draw_time = [&] {
    return now + Duration(loop_.generate_random() % (period.count() + 1));
  };
  // In a small cluster, that is before the next renewal.
  if (!follower_connection_time_) follower_connection_time_ = draw_time();
  if (*follower_connection_time_ > now + (lease_duration_ / kRenewalsPerLease)) return;
  leader_.prepare_connections();
  follower_connection_time_ = draw_time();
}

Task<> Session::watch_lease() {
  while (!is_closed_) {
    if (was_paused()) abandon("the process was paused for longer than the lease");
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

void Session::request_renewal() {
  unsequenced_lookups_.mark_all_unsent();
  is_renewal_requested_ = true;
  renewal_requested_.notify_all();
}

void Session::abandon(std::string_view reason) {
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
  last_request_sequence_ = sent_request_sequence_ = last_ordered_sequence_ =
      last_release_sequence_ = 0;
  processed_event_sequence_ = acknowledged_event_sequence_ = 0;
  for (const auto& [sequence, pending] : std::exchange(pending_replies_, {})) {
    pending.promise.set_value(make_fenced_error());
  }
  listener_.handle_session_end(shard_id_);
  state_changed_.notify_all();
  request_renewal();
}

Task<> Session::close() {
  is_closing_ = true;
  abandon("shutdown");
  state_changed_.notify_all();
  while (!is_closed_) co_await state_changed_.wait();
}

void Session::handle_disconnect(const Address& address) {
  if (stream_address_ == address) request_renewal();
}

// ---- Chunk identifiers ----

uint64_t Session::get_chunk_watermark() const {
  return held_sequences_->empty() ? next_chunk_sequence_ : *held_sequences_->begin();
}

Session::WatermarkHold Session::hold_watermark() {
  const auto position = held_sequences_->insert(next_chunk_sequence_);
  return {nullptr, [sequences = held_sequences_, position](void*) { sequences->erase(position); }};
}

proto::ChunkId Session::allocate_chunk_id() {
  proto::ChunkId chunk_id;
  chunk_id.set_shard_id(shard_id_);
  chunk_id.set_session_id(handle_.session_id());
  chunk_id.set_sequence(next_chunk_sequence_++);
  return chunk_id;
}

}  // namespace capfs
