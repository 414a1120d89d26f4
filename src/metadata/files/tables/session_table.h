#pragma once

#include <deque>
#include <map>
#include <string>

#include "base/buffer.h"
#include "base/ids.h"
#include "base/result.h"
#include "metadata/files/tables/capability_table.h"

namespace capfs::files {

using SessionIdentity = proto::FileCommand::OpenSession;

// The leader replaces a lookup that the sender may not make by a refusal.
bool is_unsequenced_lookup(const proto::SessionRequest& request);

// The events of one session that the client has not acknowledged.
class EventStream {
 public:
  explicit EventStream(uint64_t acknowledged_sequence = 0)
      : acknowledged_sequence_(acknowledged_sequence) {}

  // Assigns the next sequence to `event` and returns it.
  uint64_t append(proto::SessionEvent event);
  // Drops the events up to `sequence`, which may be out of range.
  void acknowledge(uint64_t sequence);

  uint64_t get_acknowledged_sequence() const { return acknowledged_sequence_; }
  uint64_t get_last_sequence() const { return acknowledged_sequence_ + events_.size(); }
  // These three require a `sequence` above the acknowledged one, and at most the last.
  proto::SessionEvent get_event(uint64_t sequence) const;
  size_t get_event_size(uint64_t sequence) const {
    return get_retained_event(sequence).bytes.size();
  }
  bool is_reply(uint64_t sequence) const { return get_retained_event(sequence).is_reply; }
  size_t count_events() const { return events_.size(); }
  // The serialized sizes plus a fixed overhead per event.
  size_t get_retained_bytes() const { return retained_bytes_; }

 private:
  // Serialized, because a parsed reply has dozens of allocations, each a cache miss when it is
  // freed.
  struct RetainedEvent {
    Buffer bytes;  // Shared with snapshots in progress.
    bool is_reply = false;
  };

  const RetainedEvent& get_retained_event(uint64_t sequence) const {
    return events_.at(sequence - acknowledged_sequence_ - 1);
  }

  uint64_t acknowledged_sequence_;
  std::deque<RetainedEvent> events_;
  size_t retained_bytes_ = 0;
};

struct Session {
  bool can_commit_chunk(uint64_t sequence) const {
    return sequence >= chunk_watermark &&
           !released_chunk_sequences.overlaps(sequence, sequence + 1);
  }

  SessionId id = 0;
  SessionIdentity identity;
  uint64_t accepted_request_sequence = 0;
  uint64_t chunk_watermark = 0;
  RangeSet released_chunk_sequences;  // Those above the watermark.
  proto::InodeIdRange reserved_inode_ids;
  EventStream events;
  // The EndSession step that has left holders. The session's requests have no effect.
  std::optional<proto::FileCommand::EndSession> unfinished_end;
};

// The open sessions. References stay valid until remove().
class SessionTable {
 public:
  SessionTable() = default;
  SessionTable(SessionTable&&) = default;
  SessionTable& operator=(SessionTable&&) = default;

  // Returns null if the ID is above kMaxCounter, or if it or the identity is in use.
  Session* add(SessionId session_id, const SessionIdentity& identity);
  void remove(SessionId session_id);

  // Return null if there is no such session. An identity matches by key and peer name.
  Session* find(SessionId session_id);
  const Session* find(SessionId session_id) const;
  const Session* find_by_identity(const SessionIdentity& identity) const;
  const std::map<SessionId, Session>& get_sessions() const { return sessions_; }

  SectionWriter capture() const;
  // Requires an empty table. Fails with kCorrupt.
  Result<void> load(const proto::SavedFileState& state);

 private:
  std::map<SessionId, Session> sessions_;
  // The search of `sessions_` would cost a cache miss per level.
  absl::flat_hash_map<SessionId, Session*> sessions_by_id_;
  std::map<std::pair<uint64_t, std::string>, SessionId> ids_by_identity_;
};

}  // namespace capfs::files
