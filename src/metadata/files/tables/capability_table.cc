#include "metadata/files/tables/capability_table.h"

#include <algorithm>

namespace capfs::files {
namespace {

template <typename Value>
std::optional<Value> find_value(const std::map<InodeId, Value>& values, InodeId inode_id) {
  const auto entry = values.find(inode_id);
  return entry == values.end() ? std::nullopt : std::optional(entry->second);
}

template <typename Value>
void set_value(std::map<InodeId, Value>& values, InodeId inode_id, std::optional<Value> value) {
  if (value) {
    values.insert_or_assign(inode_id, std::move(*value));
  } else {
    values.erase(inode_id);
  }
}

}  // namespace

CapabilityTable::Group CapabilityTable::get_group(const Holder& holder) {
  return holder.get_blocking_bits() | (holder.revoke ? kRevokedGroupFlag : 0);
}

const CapabilityTable::SessionHolders& CapabilityTable::get_session_holders(
    SessionId session_id) const {
  static const SessionHolders kNoHolders;
  const auto entry = holders_by_session_.find(session_id);
  return entry == holders_by_session_.end() ? kNoHolders : entry->second.get();
}

std::optional<Holder> CapabilityTable::find_session_holder(const SessionHolders& holders,
                                                           InodeId inode_id) {
  const auto grant = holders.grants.find(inode_id);
  if (grant == holders.grants.end()) return std::nullopt;
  return Holder{.bits = static_cast<CapabilityBits>(grant->second.bits),
                .report_sequence = grant->second.report_sequence,
                .revoke = find_value(holders.revokes, inode_id),
                .attribute_query = find_value(holders.attribute_queries, inode_id)};
}

std::optional<Holder> CapabilityTable::find_holder(SessionId session_id, InodeId inode_id) const {
  return find_session_holder(get_session_holders(session_id), inode_id);
}

void CapabilityTable::set_holder(SessionId session_id, InodeId inode_id,
                                 const std::optional<Holder>& holder) {
  SessionHolders& holders = holders_by_session_[session_id].modify();
  const std::optional<Holder> old_holder = find_session_holder(holders, inode_id);
  const auto old_group = old_holder ? std::optional(get_group(*old_holder)) : std::nullopt;
  const auto group = holder ? std::optional(get_group(*holder)) : std::nullopt;
  if (group != old_group) {
    if (old_group) get_index(*old_group).erase(make_index_key(inode_id, *old_group, session_id));
    if (group) get_index(*group).insert(make_index_key(inode_id, *group, session_id));
  }
  if (holder) {
    holders.grants[inode_id] = {holder->bits, holder->report_sequence};
  } else {
    holders.grants.erase(inode_id);
  }
  const Holder state = holder.value_or(Holder{});
  outstanding_revoke_count_ -= holders.revokes.size();
  set_value(holders.revokes, inode_id, state.revoke);
  outstanding_revoke_count_ += holders.revokes.size();
  set_value(holders.attribute_queries, inode_id, state.attribute_query);
  if (!has_bits(state.bits, kWrite)) holders.intents.erase(inode_id);
  if (holders.grants.empty()) holders_by_session_.erase(session_id);
}

std::map<InodeId, RangeSet> CapabilityTable::merge_intents() const {
  std::map<InodeId, RangeSet> merged;
  for (const auto& entry : holders_by_session_) {
    for (const auto& [inode_id, intent] : get_session_holders(entry.first).intents) {
      merged[inode_id].add(intent);
    }
  }
  return merged;
}

std::set<InodeId> CapabilityTable::list_batch_directories() const {
  std::set<InodeId> directory_ids;
  for (const auto& [inode_id, group_and_session_id] : writer_index_) {
    if (has_bits(static_cast<Group>(group_and_session_id >> kCounterBitCount), kCreate)) {
      directory_ids.insert(inode_id);
    }
  }
  return directory_ids;
}

const RangeSet* CapabilityTable::find_intent(SessionId session_id, InodeId inode_id) const {
  const auto& intents = get_session_holders(session_id).intents;
  const auto entry = intents.find(inode_id);
  return entry == intents.end() ? nullptr : &entry->second;
}

void CapabilityTable::set_intent(SessionId session_id, InodeId inode_id, RangeSet intent) {
  set_value(holders_by_session_.at(session_id).modify().intents, inode_id,
            intent.empty() ? std::nullopt : std::optional(std::move(intent)));
}

bool CapabilityTable::is_pinned(InodeId inode_id) const {
  return !find_holders(inode_id, {.max_count = 1}).empty();
}

std::vector<SessionId> CapabilityTable::find_holders(InodeId inode_id, const Filter& filter) const {
  std::vector<SessionId> session_ids;
  append_holders(writer_index_, inode_id, filter, session_ids);
  if (filter.any_bits == 0 || (filter.any_bits & kReaderBits) != 0) {
    append_holders(reader_index_, inode_id, filter, session_ids);
  }
  return session_ids;
}

void CapabilityTable::append_holders(const Index& index, InodeId inode_id, const Filter& filter,
                                     std::vector<SessionId>& session_ids) {
  for (auto next = index.lower_bound({inode_id, 0});
       next != index.end() && next->first == inode_id && session_ids.size() < filter.max_count;) {
    const auto group = static_cast<Group>(next->second >> kCounterBitCount);
    const SessionId session_id = next->second & kMaxCounter;
    if ((filter.any_bits != 0 && (group & filter.any_bits) == 0) ||
        (filter.excludes_revoked && (group & kRevokedGroupFlag) != 0)) {
      next = index.lower_bound(make_index_key(inode_id, group + 1, 0));
      continue;
    }
    if (session_id != filter.excluded_session_id) session_ids.push_back(session_id);
    ++next;
  }
}

bool CapabilityTable::has_other_holder(InodeId inode_id, SessionId session_id,
                                       CapabilityBits bits) const {
  return bits != 0 &&
         !find_holders(inode_id,
                       {.any_bits = bits, .excluded_session_id = session_id, .max_count = 1})
              .empty();
}

std::vector<InodeId> CapabilityTable::list_inodes(SessionId session_id, size_t max_count) const {
  std::vector<InodeId> inode_ids;
  for (const auto& grant : get_session_holders(session_id).grants) {
    if (inode_ids.size() == max_count) break;
    inode_ids.push_back(grant.first);
  }
  return inode_ids;
}

std::map<uint64_t, InodeId> CapabilityTable::list_outstanding_events(SessionId session_id) const {
  const SessionHolders& holders = get_session_holders(session_id);
  std::map<uint64_t, InodeId> events;
  for (const auto& [inode_id, revoke] : holders.revokes) events[revoke.event_sequence] = inode_id;
  for (const auto& [inode_id, attribute_query] : holders.attribute_queries) {
    events[attribute_query.event_sequence] = inode_id;
  }
  return events;
}

size_t CapabilityTable::count_holders(SessionId session_id) const {
  return get_session_holders(session_id).grants.size();
}

SectionWriter CapabilityTable::capture() const {
  std::map<SessionId, std::shared_ptr<const SessionHolders>> sessions;
  for (const auto& [session_id, holders] : holders_by_session_) {
    sessions.emplace(session_id, holders.share());
  }
  return [sessions = std::move(sessions)](std::string& output) mutable {
    for (auto& [session_id, holders] : sessions) {
      proto::SavedFileState section;
      proto::SavedCapabilities& saved = *section.add_capabilities();
      saved.set_session_id(session_id);
      save_session(*std::exchange(holders, nullptr), saved);
      section.AppendToString(&output);
    }
  };
}

void CapabilityTable::save_session(const SessionHolders& holders, proto::SavedCapabilities& saved) {
  for (const auto& [inode_id, grant] : holders.grants) {
    saved.add_inode_ids(inode_id);
    saved.add_bits(grant.bits);
    saved.add_report_sequences(grant.report_sequence);
  }
  for (const auto& [inode_id, revoke] : holders.revokes) {
    auto& saved_revoke = *saved.add_revokes();
    saved_revoke.set_inode_id(inode_id);
    saved_revoke.set_event_sequence(revoke.event_sequence);
    saved_revoke.set_revoked_bits(revoke.revoked_bits);
    saved_revoke.set_is_pin_released(revoke.is_pin_released);
    saved_revoke.set_final_size(revoke.final_size);
  }
  for (const auto& [inode_id, attribute_query] : holders.attribute_queries) {
    auto& saved_attribute_query = *saved.add_attribute_queries();
    saved_attribute_query.set_inode_id(inode_id);
    saved_attribute_query.set_event_sequence(attribute_query.event_sequence);
    saved_attribute_query.set_last_ticket(attribute_query.last_ticket);
  }
  for (const auto& [inode_id, intent] : holders.intents) {
    auto& saved_intent = *saved.add_intents();
    saved_intent.set_inode_id(inode_id);
    *saved_intent.mutable_ranges() = intent.serialize();
  }
}

Result<void> CapabilityTable::load(const proto::SavedFileState& state) {
  std::set<SessionId> unused_session_ids;
  for (const proto::SavedSession& session : state.sessions()) {
    unused_session_ids.insert(session.session_id());
  }
  std::vector<IndexKey> keys;
  for (const proto::SavedCapabilities& saved : state.capabilities()) {
    const SessionId session_id = saved.session_id();
    // A holder of a session that is not saved would never be removed.
    if (unused_session_ids.erase(session_id) == 0 || saved.inode_ids().empty()) {
      return make_error(ErrorCode::kCorrupt,
                        "the saved holders of session_id={} are empty, repeated or have no session",
                        session_id);
    }
    SessionHolders& holders = holders_by_session_[session_id].modify();
    CAPFS_RETURN_IF_ERROR(load_session(saved, holders));
    outstanding_revoke_count_ += holders.revokes.size();
    for (const auto& [inode_id, grant] : holders.grants) {
      const Holder holder{.bits = static_cast<CapabilityBits>(grant.bits),
                          .revoke = find_value(holders.revokes, inode_id)};
      keys.push_back(make_index_key(inode_id, get_group(holder), session_id));
    }
  }
  // Ascending insertions are faster, and leave full nodes.
  std::ranges::sort(keys);
  for (const IndexKey& key : keys) {
    Index& index = get_index(static_cast<Group>(key.second >> kCounterBitCount));
    index.insert(index.end(), key);
  }
  return {};
}

Result<void> CapabilityTable::load_session(const proto::SavedCapabilities& saved,
                                           SessionHolders& holders) {
  const auto refuse = [&](std::string_view problem) {
    return make_error(ErrorCode::kCorrupt, "the saved holders of session_id={} have {}",
                      saved.session_id(), problem);
  };
  const auto has_unknown_bits = [](uint32_t bits) {
    return (bits & ~(kAllBits | kHandleBits)) != 0;
  };
  if (saved.bits_size() != saved.inode_ids_size() ||
      saved.report_sequences_size() != saved.inode_ids_size()) {
    return refuse("arrays of different sizes");
  }
  for (int index = 0; index < saved.inode_ids_size(); ++index) {
    if (has_unknown_bits(saved.bits(index)) || saved.report_sequences(index) > kMaxCounter) {
      return refuse("unknown bits or a report_sequence that is out of range");
    }
    holders.grants.emplace_hint(holders.grants.end(), saved.inode_ids(index),
                                Grant{saved.bits(index), saved.report_sequences(index)});
  }
  for (const auto& revoke : saved.revokes()) {
    if (!holders.grants.contains(revoke.inode_id()) || has_unknown_bits(revoke.revoked_bits())) {
      return refuse("an invalid revoke");
    }
    holders.revokes[revoke.inode_id()] = {revoke.event_sequence(), revoke.revoked_bits(),
                                          revoke.is_pin_released(), revoke.final_size()};
  }
  for (const auto& attribute_query : saved.attribute_queries()) {
    if (!holders.grants.contains(attribute_query.inode_id()))
      return refuse("an attribute query without a holder");
    holders.attribute_queries[attribute_query.inode_id()] = {attribute_query.event_sequence(),
                                                             attribute_query.last_ticket()};
  }
  for (const auto& intent : saved.intents()) {
    if (!holders.grants.contains(intent.inode_id())) return refuse("an intent without a holder");
    RangeSet ranges(intent.ranges());
    if (!ranges.empty()) holders.intents[intent.inode_id()] = std::move(ranges);
  }
  return {};
}

}  // namespace capfs::files
