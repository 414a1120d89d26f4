// The request and event streams of a Session. Its life cycle and lease are in session.cc.

#include <algorithm>

#include "client/session.h"
#include "protocol/limits.h"

namespace capfs {
namespace {

// Releases, batched creates and the commits among them wait this long to share a message and a log
// entry. Any other request sends them at once.
constexpr Duration kMaxSendDelay = 2ms;
constexpr uint64_t kMaxUnacknowledgedEvents = 256;

}  // namespace

// ---- Request stream ----

void Session::post(proto::SessionRequest request) {
  if (!is_open_) return;
  if (request.operation_case() != proto::SessionRequest::OPERATION_NOT_SET) {
    if (!unanswered_request_time_) unanswered_request_time_ = loop_.get_time();
  }
  acknowledged_event_sequence_ = processed_event_sequence_;
  acknowledgement_time_ = loop_.get_time();
  posted_watermark_ = get_chunk_watermark();
  request.set_sequence(++last_request_sequence_);
  request.set_acknowledged_event_sequence(acknowledged_event_sequence_);
  request.set_chunk_watermark(posted_watermark_);
  if (request.operation_case() != proto::SessionRequest::OPERATION_NOT_SET &&
      !request.has_release() && !request.has_lookup()) {
    last_ordered_sequence_ = last_request_sequence_;
  }
  const bool is_batched_create = request.create().batched_inode_id() != 0;
  if (is_batched_create) batch_deadline_ = loop_.get_time() + kMaxSendDelay;
  const bool can_wait = is_batched_create || request.has_release() ||
                        (request.has_commit() && loop_.get_time() < batch_deadline_);
  if (request.has_release()) last_release_sequence_ = last_request_sequence_;
  unaccepted_requests_.push_back(std::move(request));
  if (!can_wait) return schedule_send();
  if (!std::exchange(is_send_delayed_, true)) tasks_.spawn(send_after_delay());
}

Task<> Session::send_after_delay() {
  co_await sleep_for(loop_, kMaxSendDelay);
  is_send_delayed_ = false;
  send_requests();
}

bool Session::can_bypass_stream(const proto::SessionRequest& request) const {
  return request.has_lookup() && (unaccepted_requests_.empty() ||
                                  unaccepted_requests_.front().sequence() > last_ordered_sequence_);
}

uint64_t Session::post_unsequenced(proto::SessionRequest request) {
  if (!unanswered_request_time_) unanswered_request_time_ = loop_.get_time();
  request.set_acknowledged_event_sequence(processed_event_sequence_);
  schedule_send();
  return unsequenced_lookups_.add_lookup(std::move(request));
}

void Session::schedule_send() {
  if (std::exchange(is_send_scheduled_, true)) return;
  loop_.post([this] {
    is_send_scheduled_ = false;
    send_requests();
  });
}

Task<Result<proto::OperationReply>> Session::submit(proto::SessionRequest request,
                                                    ReplyHandler handle_reply,
                                                    bool must_be_logged) {
  const Promise<Result<proto::OperationReply>> promise(loop_);
  if (is_open_) {
    request_count_.Increment();
    listener_.add_link_hints(request);
    uint64_t sequence = last_request_sequence_ + 1;
    if (!must_be_logged && can_bypass_stream(request)) {
      sequence = post_unsequenced(std::move(request));
    } else {
      post(std::move(request));
    }
    pending_replies_.emplace(sequence,
                             PendingReply{loop_.get_time(), std::move(handle_reply), promise});
  } else {
    promise.set_value(make_fenced_error());
  }
  return promise.wait();
}

Task<Result<proto::OperationReply>> Session::execute(proto::SessionRequest request,
                                                     ReplyHandler handle_reply,
                                                     bool must_be_logged) {
  const auto permit = co_await request_slots_.acquire();
  while (true) {
    CAPFS_CO_RETURN_IF_ERROR(co_await wait_for_lease());
    Result<proto::OperationReply> reply = co_await submit(request, handle_reply, must_be_logged);
    if (!has_error(reply, ErrorCode::kOverloaded)) co_return reply;
    co_await sleep_for(loop_, kRetryDelay);
  }
}

void Session::send_requests() {
  if (was_paused()) abandon("the process was paused for longer than the lease");
  if (!stream_address_) return;
  if (proto::SessionRequests lookups; unsequenced_lookups_.take_unsent(loop_.get_time(), lookups)) {
    *lookups.mutable_session() = handle_;
    endpoint_.send(*stream_address_, lookups);
  }
  auto next = std::ranges::upper_bound(unaccepted_requests_, sent_request_sequence_, {},
                                       &proto::SessionRequest::sequence);
  while (next != unaccepted_requests_.end()) {
    proto::SessionRequests batch;
    *batch.mutable_session() = handle_;
    for (size_t byte_count = 0; next != unaccepted_requests_.end() && byte_count < kMaxRequestBytes;
         ++next) {
      byte_count += next->ByteSizeLong();
      *batch.add_requests() = *next;
    }
    if (!endpoint_.send(*stream_address_, batch)) return;
    sent_request_sequence_ = std::prev(next)->sequence();
  }
}

void Session::drop_accepted_requests(uint64_t accepted_sequence) {
  while (!unaccepted_requests_.empty() &&
         unaccepted_requests_.front().sequence() <= accepted_sequence) {
    unaccepted_requests_.pop_front();
  }
}

// ---- Event stream ----

void Session::handle_events(const proto::SessionEvents& events) {
  if (events.session_id() == 0 && events.should_renew()) return request_renewal();
  if (!is_open_ || events.session_id() != handle_.session_id()) return;
  unanswered_request_time_.reset();
  if (events.should_renew()) request_renewal();
  drop_accepted_requests(events.accepted_request_sequence());
  for (const proto::SessionEvent& event : events.events()) {
    if (event.sequence() <= processed_event_sequence_) continue;
    // A renewal makes the leader resend what is missing.
    if (!is_open_ || event.sequence() != processed_event_sequence_ + 1) return request_renewal();
    ++processed_event_sequence_;
    if (event.has_reply()) process_reply(event.reply());
    if (event.has_revoke()) listener_.handle_revoke(event.sequence(), event.revoke());
    if (event.has_glimpse()) listener_.handle_glimpse(event.sequence(), event.glimpse());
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
  if (pending.handle_reply) pending.handle_reply(reply);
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
  if (!unlogged.reply().inodes().empty() &&
      (unlogged.event_sequence() != processed_event_sequence_ ||
       unlogged.accepted_request_sequence() < last_release_sequence_)) {
    // A revoke or a release may have overtaken the grant, so the lookup is repeated in the stream.
    post(unsequenced_lookups_.get_request(pending->first));
    unsequenced_lookups_.remove_lookup(pending->first);
    auto node = pending_replies_.extract(pending);
    node.key() = last_request_sequence_;
    pending_replies_.insert(std::move(node));
    return;
  }
  unsequenced_lookups_.remove_lookup(pending->first);
  // At another position in the stream, the result is valid but must not be cached.
  if (unlogged.event_sequence() != processed_event_sequence_) pending->second.handle_reply = {};
  process_reply(unlogged.reply());
}

}  // namespace capfs
