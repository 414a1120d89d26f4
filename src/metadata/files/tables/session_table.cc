#include "metadata/files/tables/session_table.h"

#include <limits>

#include "base/check.h"
#include "protocol/limits.h"

namespace capfs::files {
namespace {

constexpr size_t kEventOverheadBytes = 256;

std::pair<uint64_t, std::string> make_identity_key(const SessionIdentity& identity) {
  return {identity.key(), identity.peer_name()};
}

void save_session(const Session& session, proto::SavedSession& saved) {
  saved.set_session_id(session.id);
  *saved.mutable_identity() = session.identity;
  saved.set_accepted_request_sequence(session.accepted_request_sequence);
  if (session.unfinished_end) *saved.mutable_unfinished_end() = *session.unfinished_end;
  saved.set_chunk_watermark(session.chunk_watermark);
  *saved.mutable_released_chunk_ranges() = session.released_chunk_sequences.serialize();
  *saved.mutable_reserved_inode_ids() = session.reserved_inode_ids;
  uint64_t sequence = session.events.get_acknowledged_sequence();
  saved.set_acknowledged_event_sequence(sequence);
  while (sequence < session.events.get_last_sequence()) {
    *saved.add_events() = session.events.get_event(++sequence);
  }
}

}  // namespace

bool is_unsequenced_lookup(const proto::SessionRequest& request) {
  return (request.sequence() & kUnsequencedFlag) != 0 &&
         (request.has_lookup() || request.has_refusal());
}

uint64_t EventStream::append(proto::SessionEvent event) {
  event.set_sequence(get_last_sequence() + 1);
  Buffer bytes = Buffer::allocate(event.ByteSizeLong());
  event.SerializeWithCachedSizesToArray(reinterpret_cast<uint8_t*>(bytes.get_mutable_data()));
  retained_bytes_ += kEventOverheadBytes + bytes.size();
  events_.push_back({std::move(bytes), event.has_reply()});
  return get_last_sequence();
}

proto::SessionEvent EventStream::get_event(uint64_t sequence) const {
  const Buffer& bytes = get_retained_event(sequence).bytes;
  proto::SessionEvent event;
  CAPFS_CHECK(event.ParseFromArray(bytes.data(), static_cast<int>(bytes.size())),
              "the event with sequence={} does not parse", sequence);
  return event;
}

void EventStream::acknowledge(uint64_t sequence) {
  for (; acknowledged_sequence_ < sequence && !events_.empty(); ++acknowledged_sequence_) {
    retained_bytes_ -= kEventOverheadBytes + events_.front().bytes.size();
    events_.pop_front();
  }
}

Session* SessionTable::add(SessionId session_id, const SessionIdentity& identity) {
  if (session_id > kMaxCounter || sessions_.contains(session_id) ||
      !ids_by_identity_.emplace(make_identity_key(identity), session_id).second) {
    return nullptr;
  }
  Session& session = sessions_[session_id];
  session = {.id = session_id, .identity = identity, .events = EventStream()};
  return sessions_by_id_[session_id] = &session;
}

void SessionTable::remove(SessionId session_id) {
  sessions_by_id_.erase(session_id);
  if (const auto node = sessions_.extract(session_id)) {
    ids_by_identity_.erase(make_identity_key(node.mapped().identity));
  }
}

Session* SessionTable::find(SessionId session_id) {
  return const_cast<Session*>(std::as_const(*this).find(session_id));
}

const Session* SessionTable::find(SessionId session_id) const {
  const auto entry = sessions_by_id_.find(session_id);
  return entry == sessions_by_id_.end() ? nullptr : entry->second;
}

const Session* SessionTable::find_by_identity(const SessionIdentity& identity) const {
  const auto entry = ids_by_identity_.find(make_identity_key(identity));
  return entry == ids_by_identity_.end() ? nullptr : find(entry->second);
}

SectionWriter SessionTable::capture() const {
  return [sessions = sessions_](std::string& output) {
    for (const auto& [session_id, session] : sessions) {
      proto::SavedFileState section;
      save_session(session, *section.add_sessions());
      section.AppendToString(&output);
    }
  };
}

Result<void> SessionTable::load(const proto::SavedFileState& state) {
  for (const proto::SavedSession& saved : state.sessions()) {
    Session* session = add(saved.session_id(), saved.identity());
    bool is_valid = session != nullptr && saved.session_id() != 0 &&
                    saved.session_id() <= state.totals().last_session_id() &&
                    saved.acknowledged_event_sequence() <= std::numeric_limits<int64_t>::max();
    if (is_valid) {
      session->accepted_request_sequence = saved.accepted_request_sequence();
      if (saved.has_unfinished_end()) session->unfinished_end = saved.unfinished_end();
      session->chunk_watermark = saved.chunk_watermark();
      session->released_chunk_sequences = RangeSet(saved.released_chunk_ranges());
      session->reserved_inode_ids = saved.reserved_inode_ids();
      session->events = EventStream(saved.acknowledged_event_sequence());
      for (const proto::SessionEvent& event : saved.events()) {
        is_valid &= session->events.append(event) == event.sequence();
      }
    }
    if (!is_valid) {
      return make_error(
          ErrorCode::kCorrupt,
          "saved session_id={} is duplicated, out of range or has a gap in its events",
          saved.session_id());
    }
  }
  return {};
}

}  // namespace capfs::files
