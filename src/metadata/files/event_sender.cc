#include "metadata/files/event_sender.h"

#include <algorithm>

#include "protocol/limits.h"

namespace capfs::files {
namespace {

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

void EventSender::attach(const Session& session, ConnectionId connection_id,
                         uint64_t received_event_sequence) {
  const uint64_t last_sequence = session.events.get_last_sequence();
  Attachment& attachment = attachments_[session.id];
  attachment.connection_id = connection_id;
  attachment.sent_sequence = std::min(received_event_sequence, last_sequence);
  if (received_event_sequence < last_sequence) schedule(session.id);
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

void EventSender::flush() {
  for (const SessionId session_id : std::exchange(scheduled_ids_, {})) {
    const auto entry = attachments_.find(session_id);
    if (entry != attachments_.end() && !send_events(*sessions_.find(session_id), entry->second)) {
      failed_ids_.insert(session_id);
    }
  }
}

bool EventSender::send_events(const Session& session, Attachment& attachment) {
  const EventStream& events = session.events;
  uint64_t sequence = std::max(attachment.sent_sequence, events.get_acknowledged_sequence());
  std::vector<proto::UnloggedReply> replies = std::exchange(attachment.unlogged_replies, {});
  do {
    proto::SessionEvents message = make_message(shard_id_, session.id);
    message.set_accepted_request_sequence(session.accepted_request_sequence);
    for (size_t size = 0; sequence < events.get_last_sequence() && size < kMaxRequestBytes;) {
      *message.add_events() = events.get_event(++sequence);
      size += events.get_event_size(sequence);
    }
    if (sequence == events.get_last_sequence()) {
      for (proto::UnloggedReply& reply : replies)
        *message.add_unlogged_replies() = std::move(reply);
    }
    if (!endpoint_.send(attachment.connection_id, message, {.priority = Priority::kHigh})) {
      return false;
    }
    attachment.sent_sequence = sequence;
  } while (sequence < events.get_last_sequence());
  return true;
}

}  // namespace capfs::files
