// The request and event streams of a Session. Its life cycle and lease are in session.cc.

#include <algorithm>

#include "client/session.h"
#include "protocol/limits.h"
#include "protocol/unlogged_grants.h"

namespace capfs {
namespace {

// Releases, batched creates and the commits among them wait this long to share a message and a log
// entry. Any other request sends them at once.
constexpr Duration kMaxSendDelay = 2ms;
constexpr uint64_t kMaxUnacknowledgedEvents = 256;
// Keeps a renewal within the memory that a server guarantees to each connection.
constexpr size_t kMaxResentBytes = 8 * kKiB;

bool is_cancellable(const proto::SessionRequest& request) {
  return request.has_set_attributes() || request.has_create() || request.has_link() ||
         request.has_remove() || request.has_rename() || request.has_recover() ||
         request.has_trash() || request.acquire().has_mixed_write() ||
         request.acquire().may_seal() || request.acquire().has_truncate_size() ||
         (request.lock().lock().type() != proto::FileLock::NONE && !request.lock().is_test());
}

}  // namespace

// ---- Request stream ----

void Session::append_request(proto::SessionRequest request, Semaphore::Permit credit) {
  if (!is_open_) return;
  acknowledged_event_sequence_ = processed_event_sequence_;
  acknowledgement_time_ = loop_.get_time();
  posted_watermark_ = chunk_sequences_.get_watermark();
  request.set_sequence(++last_request_sequence_);
  request.set_acknowledged_event_sequence(acknowledged_event_sequence_);
  request.set_chunk_watermark(posted_watermark_);
  grant_declarer_.declare_grants(request);
  if (request.operation_case() != proto::SessionRequest::OPERATION_NOT_SET &&
      !request.has_release() && !request.has_lookup() && !request.has_grant_directories()) {
    last_ordered_sequence_ = last_request_sequence_;
  }
  const bool is_batched_create = request.create().batched_inode_id() != 0;
  if (is_batched_create) batch_deadline_ = loop_.get_time() + kMaxSendDelay;
  const bool can_wait = is_batched_create || request.has_release() ||
                        (request.has_commit() && loop_.get_time() < batch_deadline_);
  if (request.has_release()) last_release_sequence_ = last_request_sequence_;
  const Duration batching_delay = can_wait ? kMaxSendDelay : 0s;
  // The next message carries a bare declaration; at the latest, one follows the next renewal.
  if (!is_bare_declaration(request)) schedule_send(credit ? get_pacing_delay() : batching_delay);
  unaccepted_requests_.push_back({std::move(request), std::move(credit), loop_.get_time()});
}

bool Session::can_bypass_stream(const proto::SessionRequest& request) const {
  return request.has_lookup() &&
         (unaccepted_requests_.empty() ||
          unaccepted_requests_.front().get_sequence() > last_ordered_sequence_);
}

void Session::set_credits(const proto::SessionCredits& credits) {
  window_.set_leader_credits(credits);
  send_interval_ = credits.send_interval_ms() * 1ms;
}

Duration Session::get_pacing_delay() const {
  if (send_interval_ == 0s) return 0s;
  return std::max(last_send_time_ + send_interval_, suspension_end_time_) - loop_.get_time();
}

void Session::suspend_paced_requests(const Address& address, Duration duration) {
  if (!stream_address_ || stream_address_->get_socket_address() != address.get_socket_address()) {
    return;
  }
  suspension_end_time_ = loop_.get_time() + duration + generate_jitter(loop_, send_interval_ / 2);
}

Task<> Session::pace_query() {
  // Bounds the wait behind many other queries, because a flush may need this one.
  const TimePoint deadline = loop_.get_time() + (lease_duration_ / 4);
  const auto permit = co_await query_lock_.acquire();
  const TimePoint send_time = std::max(last_query_time_ + send_interval_, suspension_end_time_);
  const Duration delay = std::min(send_time, deadline) - loop_.get_time();
  if (send_interval_ > 0s && delay > 0s) co_await sleep_for(loop_, delay);
  last_query_time_ = loop_.get_time();
  has_sent_queries_ = true;
}

Task<> Session::send_at(TimePoint send_time, bool is_paced) {
  co_await sleep_for(loop_, send_time - loop_.get_time());
  if (delayed_send_time_ != send_time) co_return;
  if (!is_paced || loop_.get_time() >= suspension_end_time_) co_return send_requests();
  delayed_send_time_ = TimePoint::max();
  schedule_send(suspension_end_time_ - loop_.get_time());
}

void Session::schedule_send(Duration delay) {
  if (delay > 0s) {
    const TimePoint send_time = loop_.get_time() + delay;
    if (send_time >= delayed_send_time_ - kMaxSendDelay) return;
    delayed_send_time_ = send_time;
    return tasks_.spawn(send_at(send_time, /*is_paced=*/delay > kMaxSendDelay));
  }
  if (std::exchange(is_send_scheduled_, true)) return;
  loop_.post([this] {
    is_send_scheduled_ = false;
    send_requests();
  });
}

Task<Result<proto::OperationReply>> Session::submit_with_credit(proto::SessionRequest request,
                                                                ReplyHandler handle_reply,
                                                                bool must_be_logged,
                                                                Semaphore::Permit credit) {
  const Promise<Result<proto::OperationReply>> promise(loop_);
  if (is_open_) {
    request_count_.Increment();
    listener_.add_link_hints(request);
    uint64_t sequence = last_request_sequence_ + 1;
    if (!must_be_logged && can_bypass_stream(request)) {
      request.set_acknowledged_event_sequence(processed_event_sequence_);
      schedule_send(credit ? get_pacing_delay() : 0s);
      sequence = unsequenced_lookups_.add_lookup(std::move(request), std::move(credit));
    } else {
      append_request(std::move(request), std::move(credit));
    }
    pending_replies_.emplace(sequence,
                             PendingReply{loop_.get_time(), std::move(handle_reply), promise});
  } else {
    promise.set_value(make_fenced_error());
  }
  return promise.wait();
}

Task<Result<proto::OperationReply>> Session::submit_unless_cancelled(proto::SessionRequest request,
                                                                     ReplyHandler handle_reply,
                                                                     bool must_be_logged,
                                                                     Semaphore::Permit credit) {
  Cancellation* cancellation = co_await get_cancellation();
  if (!is_open_ || !is_cancellable(request)) cancellation = nullptr;
  if (cancellation != nullptr) CAPFS_CO_RETURN_IF_ERROR(co_await check_not_cancelled());
  auto reply = submit_with_credit(std::move(request), std::move(handle_reply), must_be_logged,
                                  std::move(credit));
  if (cancellation == nullptr) co_return co_await reply;

  pending_replies_.at(last_request_sequence_).cancellation = cancellation;
  const SessionId session_id = handle_.session_id();
  cancellation->set_pending_change([this, session_id, sequence = last_request_sequence_] {
    if (!is_request_pending(session_id, sequence)) return;
    proto::SessionRequest withdrawal;
    withdrawal.mutable_cancel_change()->set_request_sequence(sequence);
    post(std::move(withdrawal));
  });
  Result<proto::OperationReply> result = co_await reply;
  // The shard can execute the change until it has ended the session too.
  if (has_error(result, ErrorCode::kSessionFenced)) {
    const auto position = fenced_changes_.insert(cancellation);
    while (handle_.session_id() == session_id) co_await state_changed_.wait();
    fenced_changes_.erase(position);
  }
  cancellation->set_pending_change(nullptr);
  co_return result;
}

// The sequence must stay in the stream. A shard that has the original drops this as a duplicate.
// A change that is not cancelled yet gets its send time, by which the leader refuses a late copy.
void Session::refuse_if_cancelled(proto::SessionRequest& request) const {
  const auto pending = pending_replies_.find(request.sequence());
  if (pending == pending_replies_.end()) return;
  const Cancellation* cancellation = pending->second.cancellation;
  if (cancellation == nullptr) return;
  if (!cancellation->is_requested()) {
    *request.mutable_earliest_send_time() =
        renewals_.estimate_leader_time().value_or(proto::LeaderTime());
    return;
  }
  request.clear_earliest_send_time();
  request.mutable_refusal()->set_error_code(static_cast<uint32_t>(ErrorCode::kInterrupted));
  request.mutable_refusal()->set_error_message("the change was cancelled before it was sent");
}

Task<Result<proto::OperationReply>> Session::execute_request(proto::SessionRequest request,
                                                             ReplyHandler handle_reply,
                                                             bool must_be_logged) {
  const auto permit = co_await request_slots_.acquire();
  for (Backoff backoff = make_backoff();;) {
    Semaphore::Permit credit = co_await window_.acquire_credit();
    CAPFS_CO_RETURN_IF_ERROR(co_await wait_for_lease());
    Result<proto::OperationReply> reply =
        co_await submit_unless_cancelled(request, handle_reply, must_be_logged, std::move(credit));
    if (!has_error(reply, ErrorCode::kOverloaded)) co_return reply;
    co_await sleep_for(loop_, backoff.take_delay());
  }
}

void Session::update_streams(const Address& leader_address, TimePoint renewal_send_time,
                             const proto::RenewSessionResponse& response) {
  if (attachment_.adopt_attachment(response.attachment_id())) {
    attachment_count_.Increment();
    sent_request_sequence_ = std::min(response.received_request_sequence(), last_request_sequence_);
    unsequenced_lookups_.start_attachment(response.last_resent_lookup_id());
    if (response.last_resent_lookup_id() != 0) attachment_.count_sent_message();
    delayed_send_time_ = TimePoint::max();
    if (stream_address_) attachment_ended_.notify_all();
  }
  stream_address_ = leader_address;
  if (attachment_.detect_loss(response.attachment_id(), response.sent_message_count())) {
    renewals_.request_renewal();
  }
  // The renewal may have overtaken the missing message. An empty one cannot, so it shows a loss.
  if (response.received_message_count() < attachment_.get_sent_message_count() &&
      last_send_time_ <= renewal_send_time) {
    send_message(make_message());
  }

  set_credits(response.credits());
  drop_accepted_requests(response.accepted_request_sequence());
  // Lookups that wait for other clients must not keep their credits.
  if (!response.has_queued_requests()) {
    unsequenced_lookups_.release_credits(response.received_message_count());
  }
  grant_declarer_.observe_serial(response.base_grant_serial());
  // An acknowledgement costs a log step, and the next request carries one anyway.
  if (grant_declarer_.is_declaration_due() ||
      (processed_event_sequence_ != acknowledged_event_sequence_ &&
       loop_.get_time() >= acknowledgement_time_ + lease_duration_) ||
      chunk_sequences_.get_watermark() != posted_watermark_ ||
      chunk_sequences_.has_released_ranges()) {
    proto::SessionRequest request;
    *request.mutable_released_chunk_ranges() = chunk_sequences_.take_released_ranges();
    post(std::move(request));
  }
  if (delayed_send_time_ == TimePoint::max()) send_requests();
}

proto::SessionRequests Session::make_message() const {
  proto::SessionRequests message;
  *message.mutable_session() = handle_;
  attachment_.set_next_position(message);
  message.set_has_backlog(window_.has_backlog());
  return message;
}

bool Session::send_message(const proto::SessionRequests& message) {
  if (!stream_address_ || !endpoint_.send(*stream_address_, message)) return false;
  attachment_.count_sent_message();
  last_send_time_ = loop_.get_time();
  if (message.requests().empty() || !std::ranges::all_of(message.requests(), is_bare_declaration)) {
    renewals_.expect_events();
  }
  return true;
}

void Session::send_requests() {
  delayed_send_time_ = TimePoint::max();
  if (was_paused()) abandon_session("the process was paused for longer than the lease");
  if (!stream_address_) return;
  auto next = std::ranges::upper_bound(unaccepted_requests_, sent_request_sequence_, {},
                                       &UnacceptedRequest::get_sequence);
  do {
    proto::SessionRequests batch = make_message();
    const bool has_lookups = unsequenced_lookups_.take_unsent(batch);
    uint64_t last_sequence = sent_request_sequence_;
    for (size_t byte_count = 0; next != unaccepted_requests_.end() && byte_count < kMaxRequestBytes;
         ++next) {
      refuse_if_cancelled(next->request);
      byte_count += next->request.ByteSizeLong();
      *batch.add_requests() = next->request;
      last_sequence = next->get_sequence();
    }
    if (batch.requests().empty()) return;
    if (!send_message(batch)) {
      if (has_lookups) unsequenced_lookups_.mark_all_unsent();
      return;
    }
    sent_request_sequence_ = last_sequence;
  } while (next != unaccepted_requests_.end());
}

void Session::report_delayed_answers(proto::RenewSessionRequest& renewal) const {
  if (!stream_address_ || !endpoint_.is_transferring(*stream_address_, lease_duration_)) return;
  renewal.set_is_transferring(true);
  for (const UnacceptedRequest& entry : unaccepted_requests_) {
    if (entry.request.has_acknowledge_revoke()) {
      renewal.add_progressing_inode_ids(entry.request.acknowledge_revoke().inode_id());
    } else if (entry.request.has_answer_attribute_query()) {
      renewal.add_progressing_inode_ids(entry.request.answer_attribute_query().inode_id());
    }
  }
}

void Session::add_outstanding_requests(proto::RenewSessionRequest& renewal) {
  std::vector<const proto::SessionRequest*> requests = unsequenced_lookups_.list_requests();
  for (UnacceptedRequest& entry : unaccepted_requests_) {
    refuse_if_cancelled(entry.request);
    requests.push_back(&entry.request);
  }
  size_t byte_count = 0;
  for (const proto::SessionRequest* request : requests) {
    byte_count += request->ByteSizeLong();
    if (byte_count > kMaxResentBytes) return;
    *renewal.add_resent_requests() = *request;
  }
}

void Session::drop_accepted_requests(uint64_t accepted_sequence) {
  while (!unaccepted_requests_.empty() &&
         unaccepted_requests_.front().get_sequence() <= accepted_sequence) {
    const UnacceptedRequest& accepted = unaccepted_requests_.front();
    if (accepted.credit) window_.record_answer(accepted.submit_time, lease_duration_);
    unaccepted_requests_.pop_front();
  }
}

// ---- Event stream ----

void Session::handle_new_leader(const Address& address) {
  if (is_open_) return renewals_.handle_new_leader(address);
  // Ends the delay before the next attempt to open or close a session.
  state_changed_.notify_all();
}

void Session::handle_events(const proto::SessionEvents& events) {
  if (!is_open_ || events.session_id() != handle_.session_id()) return;
  if (events.should_renew()) return renewals_.request_renewal();
  renewals_.record_events();
  attachment_.count_received_message(events);
  if (attachment_.detect_loss(events.attachment_id(), events.message_number())) {
    renewals_.request_renewal();
  }
  set_credits(events.credits());
  drop_accepted_requests(events.accepted_request_sequence());
  for (const proto::SessionEvent& event : events.events()) {
    if (event.sequence() <= processed_event_sequence_) continue;
    // A gap follows a lost message, so the next attachment fills it.
    if (!is_open_ || event.sequence() != processed_event_sequence_ + 1) return;
    ++processed_event_sequence_;
    if (event.has_reply()) process_reply(event.reply());
    if (event.has_revoke()) listener_.handle_revoke(event.sequence(), event.revoke());
    if (event.has_attribute_query())
      listener_.handle_attribute_query(event.sequence(), event.attribute_query());
    if (event.has_lock_query()) listener_.handle_lock_query(shard_id_, event.lock_query());
  }
  for (const proto::UnloggedReply& reply : events.unlogged_replies()) process_unlogged_reply(reply);
  if (processed_event_sequence_ - acknowledged_event_sequence_ >= kMaxUnacknowledgedEvents)
    post({});
}

void Session::process_reply(const proto::OperationReply& reply) {
  const auto node = pending_replies_.extract(reply.request_sequence());
  // A lookup that was resent may have a second reply, whose reports also count.
  for (const proto::InodeReport& report : reply.inodes()) {
    listener_.handle_report(report, node ? node.mapped().submit_time : TimePoint());
  }
  if (!node) return;
  // The shard has logged the lookup, and with it the acknowledgement that it carried.
  if (const uint64_t sequence = unsequenced_lookups_.remove_lookup(reply.request_sequence());
      sequence > acknowledged_event_sequence_) {
    acknowledged_event_sequence_ = sequence;
    acknowledgement_time_ = loop_.get_time();
  }
  const PendingReply& pending = node.mapped();
  if ((node.key() & kUnsequencedFlag) != 0)
    window_.record_answer(pending.submit_time, lease_duration_);
  if (pending.preliminary_reply) pending.preliminary_reply->MergeFrom(reply);
  if (pending.handle_reply)
    pending.handle_reply(pending.preliminary_reply ? *pending.preliminary_reply : reply);
  if (reply.error_code() == 0) {
    pending.promise.set_value(reply);
  } else {
    pending.promise.set_value(
        make_error(static_cast<ErrorCode>(reply.error_code()), "{}", reply.error_message()));
  }
}

void Session::process_unlogged_reply(const proto::UnloggedReply& unlogged) {
  const auto pending = pending_replies_.find(unlogged.reply().request_sequence());
  if (pending == pending_replies_.end() || (pending->first & kUnsequencedFlag) == 0) return;
  if (unlogged.is_preliminary()) {
    pending->second.preliminary_reply = std::make_unique<proto::OperationReply>(unlogged.reply());
    return;
  }
  const bool is_grant = !unlogged.reply().inodes().empty();
  if (is_grant && (!grant_declarer_.observe_serial(unlogged.grant_serial()) ||
                   unlogged.event_sequence() != processed_event_sequence_ ||
                   unlogged.accepted_request_sequence() < last_release_sequence_)) {
    // A declaration, revoke or release may have overtaken the grant. The stream repeats the lookup.
    post(unsequenced_lookups_.get_request(pending->first));
    unsequenced_lookups_.remove_lookup(pending->first);
    auto node = pending_replies_.extract(pending);
    node.key() = last_request_sequence_;
    pending_replies_.insert(std::move(node));
    return;
  }
  unsequenced_lookups_.remove_lookup(pending->first);
  if (is_grant) grant_declarer_.add_grant(unlogged.reply().inode_id());
  if (grant_declarer_.is_declaration_due()) post({});
  // At another position in the stream, the result is valid but must not be cached.
  if (unlogged.event_sequence() != processed_event_sequence_) pending->second.handle_reply = {};
  process_reply(unlogged.reply());
}

}  // namespace capfs
