#pragma once

#include <absl/container/flat_hash_map.h>

#include <set>
#include <vector>

#include "metadata/files/session_table.h"
#include "rpc/endpoint.h"

namespace capfs::files {

// Tells the client on `connection_id` to renew at once.
void send_renewal_hint(RpcEndpoint& endpoint, ConnectionId connection_id, ShardId shard_id,
                       SessionId session_id);

// Sends each session's events to the connection of its last renewal, during one term.
class EventSender {
 public:
  EventSender(RpcEndpoint& endpoint, ShardId shard_id, const SessionTable& sessions)
      : endpoint_(endpoint), shard_id_(shard_id), sessions_(sessions) {}

  // Directs the events after `received_event_sequence` to `connection_id`.
  void attach(const Session& session, ConnectionId connection_id, uint64_t received_event_sequence);
  bool is_attached(SessionId session_id, ConnectionId connection_id) const;
  std::optional<ConnectionId> find_connection(SessionId session_id) const;
  // Forgets a session that has ended, and sends a renewal hint.
  void detach(SessionId session_id);

  // Makes flush() send the session's accepted request sequence and its unsent events.
  void schedule(SessionId session_id) { scheduled_ids_.insert(session_id); }
  // Makes flush() also send `reply`, once, if the session is attached.
  void add_unlogged_reply(SessionId session_id, proto::UnloggedReply reply);
  // Schedules the sessions whose connection refused a message.
  void schedule_retries() { scheduled_ids_.merge(std::exchange(failed_ids_, {})); }
  bool has_scheduled_sessions() const { return !scheduled_ids_.empty(); }
  void flush();

 private:
  struct Attachment {
    ConnectionId connection_id = 0;
    uint64_t sent_sequence = 0;
    std::vector<proto::UnloggedReply> unlogged_replies;
  };

  bool send_events(const Session& session, Attachment& attachment);

  RpcEndpoint& endpoint_;
  ShardId shard_id_;
  const SessionTable& sessions_;
  absl::flat_hash_map<SessionId, Attachment> attachments_;
  std::set<SessionId> scheduled_ids_;
  std::set<SessionId> failed_ids_;
};

}  // namespace capfs::files
