#include "metadata/files/session_table.h"

#include <limits>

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
  saved.set_chunk_watermark(session.chunk_watermark);
  uint64_t sequence = session.events.get_acknowledged_sequence();
  saved.set_acknowledged_event_sequence(sequence);
  while (sequence < session.events.get_last_sequence()) {
    *saved.add_events() = session.events.get_event(++sequence);
  }
}

}  // namespace

uint64_t EventStream::append(proto::SessionEvent event) {
  event.set_sequence(get_last_sequence() + 1);
  const size_t charged_bytes = kEventOverheadBytes + event.ByteSizeLong();
  retained_bytes_ += charged_bytes;
  events_.push_back({std::make_shared<proto::SessionEvent>(std::move(event)), charged_bytes});
  return get_last_sequence();
}

void EventStream::acknowledge(uint64_t sequence) {
  for (; acknowledged_sequence_ < sequence && !events_.empty(); ++acknowledged_sequence_) {
    retained_bytes_ -= events_.front().charged_bytes;
    events_.pop_front();
  }
}

Session* SessionTable::add(SessionId session_id, const SessionIdentity& identity) {
  if (sessions_.contains(session_id) ||
      !ids_by_identity_.emplace(make_identity_key(identity), session_id).second) {
    return nullptr;
  }
  return &(
      sessions_[session_id] = {.id = session_id, .identity = identity, .events = EventStream()});
}

void SessionTable::remove(SessionId session_id) {
  if (const auto node = sessions_.extract(session_id)) {
    ids_by_identity_.erase(make_identity_key(node.mapped().identity));
  }
}

Session* SessionTable::find(SessionId session_id) {
  return const_cast<Session*>(std::as_const(*this).find(session_id));
}

const Session* SessionTable::find(SessionId session_id) const {
  const auto entry = sessions_.find(session_id);
  return entry == sessions_.end() ? nullptr : &entry->second;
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
      session->chunk_watermark = saved.chunk_watermark();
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
