#include "metadata/files/leader/event_sender.h"

#include <algorithm>

#include "protocol/limits.h"

namespace capfs::files {
namespace {

constexpr Duration kMinDeferringInterval = 40ms;

proto::SessionEvents make_message(ShardId shard_id, SessionId session_id) {
  proto::SessionEvents message;
  message.set_shard_id(shard_id);
  message.set_session_id(session_id);
  return message;
}

}  // namespace

void send_renewal_hint(RpcEndpoint& endpoint, ConnectionId connection_id, ShardId shard_id,
                       SessionId session_id) {
  proto::SessionEvents message = make_message(shard_id, session_id);
  message.set_should_renew(true);
  endpoint.send(connection_id, message, {.priority = Priority::kHigh});
}

std::optional<proto::SessionRequests> EventSender::attach(
    const Session& session, ConnectionId connection_id, const proto::RenewSessionRequest& request) {
  Attachment& attachment = attachments_[session.id];
  if (attachment.connection_id == connection_id && !attachment.has_loss &&
      request.attachment_epoch() != 0 && request.attachment_epoch() <= attachment.client_epoch) {
    return std::nullopt;
  }
  const uint64_t last_sequence = session.events.get_last_sequence();
  attachment = {.id = next_attachment_id_++,
                .client_epoch = request.attachment_epoch(),
                .connection_id = connection_id,
                .sent_sequence = std::min(request.received_event_sequence(), last_sequence)};
  if (attachment.sent_sequence < last_sequence) schedule(session.id);
  if (request.resent_requests().empty()) return std::nullopt;
  for (const proto::SessionRequest& resent : request.resent_requests()) {
    if ((resent.sequence() & kUnsequencedFlag) != 0)
      attachment.last_resent_lookup_id = resent.sequence();
  }
  proto::SessionRequests message;
  *message.mutable_session() = request.session();
  *message.mutable_requests() = request.resent_requests();
  message.set_attachment_id(attachment.id);
  // Only the count of messages shows the loss of a lookup.
  if (attachment.last_resent_lookup_id != 0) message.set_message_number(1);
  return message;
}

void EventSender::describe_attachment(SessionId session_id,
                                      proto::RenewSessionResponse& response) const {
  const Attachment& attachment = attachments_.at(session_id);
  response.set_attachment_id(attachment.id);
  response.set_last_resent_lookup_id(attachment.last_resent_lookup_id);
  response.set_sent_message_count(attachment.sent_message_count);
  response.set_received_message_count(attachment.received_message_count);
}

EventSender::MessageOrder EventSender::count_received_message(
    const proto::SessionRequests& message) {
  const auto entry = attachments_.find(message.session().session_id());
  if (entry == attachments_.end() || entry->second.id != message.attachment_id()) {
    return MessageOrder::kOtherAttachment;
  }
  uint64_t& message_count = entry->second.received_message_count;
  const bool has_gap = message.message_number() > message_count + 1;
  message_count = std::max(message_count, message.message_number());
  return has_gap ? MessageOrder::kAfterGap : MessageOrder::kInOrder;
}

void EventSender::record_loss(SessionId session_id) {
  const auto entry = attachments_.find(session_id);
  if (entry != attachments_.end()) entry->second.has_loss = true;
}

bool EventSender::is_attached(SessionId session_id, ConnectionId connection_id) const {
  const auto entry = attachments_.find(session_id);
  return entry != attachments_.end() && entry->second.connection_id == connection_id;
}

std::optional<ConnectionId> EventSender::find_connection(SessionId session_id) const {
  const auto entry = attachments_.find(session_id);
  return entry == attachments_.end() ? std::nullopt : std::optional(entry->second.connection_id);
}

void EventSender::detach(SessionId session_id) {
  if (const auto node = attachments_.extract(session_id)) {
    send_renewal_hint(endpoint_, node.mapped().connection_id, shard_id_, session_id);
  }
}

void EventSender::add_unlogged_reply(SessionId session_id, proto::UnloggedReply reply) {
  const auto entry = attachments_.find(session_id);
  if (entry == attachments_.end()) return;
  entry->second.unlogged_replies.push_back(std::move(reply));
  schedule(session_id);
}

void EventSender::flush(const CreditPolicy& credits) {
  for (const SessionId session_id : std::exchange(scheduled_ids_, {})) {
    const auto entry = attachments_.find(session_id);
    if (entry == attachments_.end()) continue;
    Attachment& attachment = entry->second;
    const bool has_unlogged_replies = !attachment.unlogged_replies.empty();
    if (!send_events(*sessions_.find(session_id), attachment,
                     credits.get_credits(session_id, sessions_.get_sessions().size()))) {
      attachment.has_loss |= has_unlogged_replies;
      failed_ids_.insert(session_id);
    }
  }
}

bool EventSender::send_events(const Session& session, Attachment& attachment,
                              const proto::SessionCredits& credits) {
  const EventStream& events = session.events;
  uint64_t sequence = std::max(attachment.sent_sequence, events.get_acknowledged_sequence());
  std::vector<proto::UnloggedReply> replies = std::exchange(attachment.unlogged_replies, {});
  // A paced client loses little by a deferral, which takes the write off the shard's loop.
  const Priority priority = credits.send_interval_ms() * 1ms >= kMinDeferringInterval
                                ? Priority::kDeferred
                                : Priority::kHigh;
  do {
    proto::SessionEvents message = make_message(shard_id_, session.id);
    message.set_attachment_id(attachment.id);
    message.set_message_number(attachment.sent_message_count + 1);
    *message.mutable_credits() = credits;
    message.set_accepted_request_sequence(session.accepted_request_sequence);
    for (size_t size = 0; sequence < events.get_last_sequence() && size < kMaxRequestBytes;) {
      *message.add_events() = events.get_event(++sequence);
      size += events.get_event_size(sequence);
    }
    if (sequence == events.get_last_sequence()) {
      for (proto::UnloggedReply& reply : replies)
        *message.add_unlogged_replies() = std::move(reply);
    }
    if (!endpoint_.send(attachment.connection_id, message, {.priority = priority})) {
      return false;
    }
    attachment.sent_sequence = sequence;
    ++attachment.sent_message_count;
  } while (sequence < events.get_last_sequence());
  return true;
}

}  // namespace capfs::files
