#pragma once

#include <absl/container/flat_hash_map.h>

#include <set>
#include <vector>

#include "metadata/files/leader/credit_policy.h"
#include "metadata/files/tables/session_table.h"
#include "rpc/endpoint.h"

namespace capfs::files {

// Tells the client on `connection_id` to renew at once.
void send_renewal_hint(RpcEndpoint& endpoint, ConnectionId connection_id, ShardId shard_id,
                       SessionId session_id);

// Holds the sessions' attachments during one term, and sends each session's events to the
// connection of its last renewal. See RenewSessionRequest.
class EventSender {
 public:
  // `first_attachment_id` is random, so that no other term has the same IDs.
  EventSender(RpcEndpoint& endpoint, ShardId shard_id, const SessionTable& sessions,
              uint64_t first_attachment_id)
      : endpoint_(endpoint),
        shard_id_(shard_id),
        sessions_(sessions),
        next_attachment_id_(first_attachment_id) {}

  // Keeps the session's attachment if it is intact. Otherwise starts one and resends the events.
  // Returns the renewal's requests, if there are any, as a message of a new attachment.
  std::optional<proto::SessionRequests> attach(const Session& session, ConnectionId connection_id,
                                               const proto::RenewSessionRequest& request);
  void describe_attachment(SessionId session_id, proto::RenewSessionResponse& response) const;

  enum class MessageOrder : uint8_t { kInOrder, kAfterGap, kOtherAttachment };
  MessageOrder count_received_message(const proto::SessionRequests& message);
  // Makes the next renewal start a new attachment, because something was lost or dropped.
  void record_loss(SessionId session_id);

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
  void flush(const CreditPolicy& credits);

 private:
  struct Attachment {
    uint64_t id = 0;
    uint64_t client_epoch = 0;
    ConnectionId connection_id = 0;
    uint64_t sent_sequence = 0;
    uint64_t sent_message_count = 0;
    uint64_t received_message_count = 0;
    uint64_t last_resent_lookup_id = 0;
    bool has_loss = false;
    std::vector<proto::UnloggedReply> unlogged_replies;
  };

  bool send_events(const Session& session, Attachment& attachment,
                   const proto::SessionCredits& credits);

  RpcEndpoint& endpoint_;
  ShardId shard_id_;
  const SessionTable& sessions_;
  uint64_t next_attachment_id_;
  absl::flat_hash_map<SessionId, Attachment> attachments_;
  std::set<SessionId> scheduled_ids_;
  std::set<SessionId> failed_ids_;
};

}  // namespace capfs::files
