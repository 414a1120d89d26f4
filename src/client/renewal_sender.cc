#include "client/renewal_sender.h"

#include <algorithm>

#include "base/shard_placement.h"
#include "protocol/renewal.h"
#include "rpc/leader_client.h"

namespace capfs {
namespace {

constexpr Duration kMinRetryDelay = 50ms;
constexpr Duration kMaxRetryDelay = 1s;
constexpr Duration kDefaultAnswerTimeout = 500ms;
constexpr Duration kMinCallTimeout = kRenewalHoldDuration + 100ms;
constexpr Duration kSearchDelayPerSession = 10ms;
constexpr Duration kMaxSearchDelay = 1500ms;
constexpr uint32_t kSecondConnectionIndex = 1;

}  // namespace

RenewalSender::RenewalSender(EventLoop& loop, RpcEndpoint& endpoint, Metrics& metrics,
                             const ClusterConfig& config, ShardId shard_id,
                             RenewalSchedule& schedule, Handlers handlers)
    : loop_(loop),
      endpoint_(endpoint),
      config_(config),
      shard_id_(shard_id),
      schedule_(schedule),
      handlers_(std::move(handlers)),
      call_count_(metrics.add_counter("capfs_client_renewals_total",
                                      "Renewals sent, one for each shard and replica asked")),
      lease_duration_(config.lease_duration),
      retry_backoff_(loop, kMinRetryDelay, std::min(lease_duration_ / 10, kMaxRetryDelay)),
      schedule_changed_(loop) {}

Task<> RenewalSender::run_renewals(Address leader_address) {
  leader_address_ = std::move(leader_address);
  is_leader_lost_ = false;
  search_due_time_ = TimePoint::max();
  answered_round_number_ = last_round_number_;
  last_response_.reset();
  early_time_ = loop_.get_time();
  TimePoint regular_time = TimePoint::max();
  for (is_running_ = true; is_running_;) {
    const TimePoint now = loop_.get_time();
    const bool is_unanswered = answered_round_number_ < last_round_number_;
    const bool is_silent = is_unanswered && now >= silence_start_time_ + get_silence_timeout();
    // The leader may have reported a shorter lease.
    regular_time = std::min(regular_time, schedule_.get_next_time(lease_duration_));
    if (now >= std::min(early_time_, search_due_time_)) {
      send_round(Priority::kHigh, is_silent);
    } else if (now >= regular_time) {
      regular_time = TimePoint::max();
      send_round(Priority::kDeferred, is_silent);
    } else if (now >= leader_probe_time_) {
      leader_probe_time_ = TimePoint::max();
      if (admit_probe()) send_round(Priority::kHigh, is_silent);
    } else if (now >= request_probe_time_) {
      request_probe_time_ = TimePoint::max();
      if (!is_unanswered && admit_probe()) early_time_ = now;
    } else {
      wakeup_time_ = std::min(
          {early_time_, search_due_time_, regular_time, leader_probe_time_, request_probe_time_});
      co_await schedule_changed_.wait_for(wakeup_time_ - now);
    }
  }
  calls_.cancel_all();
}

void RenewalSender::stop_renewals() {
  is_running_ = false;
  schedule_changed_.notify_all();
}

void RenewalSender::request_renewal() {
  is_renewal_requested_ = true;
  if (answered_round_number_ == last_round_number_) schedule_early_renewal(0s);
}

void RenewalSender::handle_new_leader(const Address& address) {
  // The new leader holds a renewal of a recent search, and is about to answer it.
  if (is_leader_lost_ && loop_.get_time() < search_time_ + kRenewalHoldDuration) return;
  announced_address_ = address;
  schedule_early_renewal(0s);
}

void RenewalSender::schedule_retry() { schedule_early_renewal(retry_backoff_.take_delay()); }

void RenewalSender::handle_disconnect(const Address& address) {
  // Perhaps only the connection has failed.
  if (record_leader_loss(address)) schedule_early_renewal(0s);
}

bool RenewalSender::record_leader_loss(const Address& address) {
  if (address != leader_address_ || std::exchange(is_leader_lost_, true)) return false;
  search_due_time_ = loop_.get_time() + get_search_delay();
  schedule_changed_.notify_all();
  return true;
}

Duration RenewalSender::get_search_delay() const {
  const uint32_t session_count = last_response_ ? last_response_->session_count() : 0;
  return std::min({session_count * kSearchDelayPerSession, kMaxSearchDelay, lease_duration_ / 5});
}

void RenewalSender::schedule_early_renewal(Duration delay) {
  early_time_ = std::min(early_time_, loop_.get_time() + delay);
  schedule_changed_.notify_all();
}

bool RenewalSender::admit_probe() {
  const bool is_delay_explained =
      last_response_ &&
      (last_response_->has_queued_requests() || last_response_->credits().send_interval_ms() > 0);
  return !is_delay_explained && schedule_.try_spend_probe(lease_duration_);
}

void RenewalSender::expect_events() {
  request_probe_time_ = std::min(request_probe_time_, loop_.get_time() + get_answer_timeout());
  if (request_probe_time_ < wakeup_time_) schedule_changed_.notify_all();
}

Duration RenewalSender::get_answer_timeout() const {
  return std::clamp(2 * round_trip_time_, std::min(lease_duration_ / 10, kDefaultAnswerTimeout),
                    lease_duration_ / 4);
}

// The renewal usually follows a request that is already overdue.
Duration RenewalSender::get_silence_timeout() const {
  return std::max(get_answer_timeout(), get_search_delay() - get_answer_timeout());
}

void RenewalSender::send_round(Priority priority, bool is_leader_silent) {
  proto::RenewSessionRequest request = handlers_.make_request(announced_address_.has_value());
  if (!is_running_) return;
  const TimePoint now = loop_.get_time();
  // If the announcement is outdated, the failure of this round starts a search.
  const std::optional<Address> announced_address = std::exchange(announced_address_, {});
  if (announced_address) {
    leader_address_ = *announced_address;
    is_leader_silent = is_leader_lost_ = false;
    search_due_time_ = TimePoint::max();
  }
  request.set_accepts_earlier_confirmation(priority == Priority::kDeferred || announced_address);
  if (const auto time = estimate_leader_time()) *request.mutable_earliest_send_time() = *time;
  std::vector<Address> addresses{leader_address_};
  if (is_leader_silent && priority == Priority::kDeferred) handlers_.handle_missing_leader();
  if (now >= search_due_time_ || is_leader_silent ||
      (is_leader_lost_ && search_due_time_ == TimePoint::max())) {
    search_due_time_ = TimePoint::max();
    search_time_ = now;
    for (Address& address : list_replica_addresses(config_, shard_id_)) {
      if (address != leader_address_) addresses.push_back(std::move(address));
    }
  }
  if (answered_round_number_ == last_round_number_ || announced_address) silence_start_time_ = now;
  if (needs_second_connection()) calls_.spawn(send_lease_only_copy(request));
  // Each probe doubles the length of the silence.
  leader_probe_time_ = now + std::max(get_silence_timeout(), now - silence_start_time_);
  early_time_ = request_probe_time_ = TimePoint::max();
  is_renewal_requested_ = false;
  running_call_count_ = addresses.size();
  call_count_.Increment(static_cast<double>(addresses.size()));
  const Round round{++last_round_number_, now};
  for (Address& address : addresses) {
    calls_.spawn(call_replica(std::move(address), request, priority, round));
  }
}

Task<> RenewalSender::call_replica(Address address, proto::RenewSessionRequest request,
                                   Priority priority, Round round) {
  // A late answer still extends the lease, and the next renewal does not wait for the timeout.
  auto reply = co_await endpoint_.call<proto::RenewSessionResponse>(
      address, std::move(request),
      {.timeout = std::max(lease_duration_ / 2, kMinCallTimeout), .priority = priority});
  if (!is_running_ || round.number < answered_round_number_) co_return;
  if (reply) {
    record_answer(address, round, std::move(reply->body));
  } else if (LeaderClient::is_from_leader(reply.error())) {
    record_answer(address, round, tl::unexpected(reply.error()));
  } else if (round.number > answered_round_number_) {
    record_failure(address, round);
  }
}

// A renewal cannot overtake the bytes in a socket. But a slow leader must not cause a handshake
// with each of its clients, so the delay alone does not suffice.
bool RenewalSender::needs_second_connection() const {
  const Duration delay = std::max(loop_.get_time() - silence_start_time_, round_trip_time_);
  return last_response_ && delay >= lease_duration_ / 20 &&
         endpoint_.is_transferring(leader_address_, lease_duration_);
}

Task<> RenewalSender::send_lease_only_copy(proto::RenewSessionRequest request) {
  const Address address = leader_address_;
  const TimePoint send_time = loop_.get_time();
  request.set_is_lease_only(true);
  request.clear_resent_requests();
  call_count_.Increment();
  const auto reply = co_await endpoint_.call<proto::RenewSessionResponse>(
      address, std::move(request),
      {.timeout = lease_duration_,
       .priority = Priority::kHigh,
       .connection_index = kSecondConnectionIndex});
  // The original renewal reports any error.
  if (is_running_ && reply) handlers_.handle_answer(address, send_time, reply->body);
}

std::optional<proto::LeaderTime> RenewalSender::estimate_leader_time() const {
  if (!last_response_) return std::nullopt;
  proto::LeaderTime time = last_response_->reply_time();
  time.set_time_ns(time.time_ns() + (loop_.get_time() - response_time_).count());
  return time;
}

void RenewalSender::record_answer(const Address& address, Round round,
                                  const Result<proto::RenewSessionResponse>& answer) {
  const TimePoint now = loop_.get_time();
  if (answer) {
    if (last_response_ && last_response_->attachment_id() == answer->attachment_id()) {
      round_trip_time_ = now - round.send_time;
    } else {
      schedule_.refund_probe(lease_duration_);
    }
    last_response_ = *answer;
    response_time_ = now;
    lease_duration_ = Duration(answer->lease_duration_ns());
  }
  leader_address_ = address;
  is_leader_lost_ = false;
  search_due_time_ = TimePoint::max();
  answered_round_number_ = round.number;
  silence_start_time_ = now;
  if (round.number == last_round_number_) leader_probe_time_ = TimePoint::max();
  if (is_renewal_requested_) request_renewal();
  handlers_.handle_answer(address, round.send_time, answer);
}

void RenewalSender::record_failure(const Address& address, Round round) {
  record_leader_loss(address);
  if (round.number != last_round_number_ || --running_call_count_ > 0) return;
  if (search_due_time_ != TimePoint::max()) return;
  handlers_.handle_missing_leader();
  schedule_retry();
}

}  // namespace capfs
