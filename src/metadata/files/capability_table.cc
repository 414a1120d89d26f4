#include "metadata/files/capability_table.h"

#include <algorithm>

namespace capfs::files {
namespace {

template <typename Value>
std::optional<Value> find_value(const std::map<InodeId, Value>& values, InodeId inode_id) {
  const auto entry = values.find(inode_id);
  return entry == values.end() ? std::nullopt : std::optional(entry->second);
}

template <typename Value>
void set_value(std::map<InodeId, Value>& values, InodeId inode_id,
               const std::optional<Value>& value) {
  if (value) {
    values.insert_or_assign(inode_id, *value);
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
  return entry == holders_by_session_.end() ? kNoHolders : entry->second;
}

std::optional<Holder> CapabilityTable::find_holder(SessionId session_id, InodeId inode_id) const {
  const SessionHolders& holders = get_session_holders(session_id);
  const std::optional<Grant> grant = find_value(holders.grants, inode_id);
  if (!grant) return std::nullopt;
  return Holder{.bits = grant->bits,
                .report_sequence = grant->report_sequence,
                .revoke = find_value(holders.revokes, inode_id),
                .glimpse = find_value(holders.glimpses, inode_id)};
}

void CapabilityTable::set_holder(SessionId session_id, InodeId inode_id,
                                 const std::optional<Holder>& holder) {
  auto& groups = groups_by_inode_[inode_id];
  if (const std::optional<Holder> old_holder = find_holder(session_id, inode_id)) {
    groups.erase({get_group(*old_holder), session_id});
    --holder_count_;
  }
  SessionHolders& holders = holders_by_session_[session_id];
  if (holder) {
    groups.emplace(get_group(*holder), session_id);
    ++holder_count_;
    holders.grants[inode_id] = {holder->bits, holder->report_sequence};
  } else {
    holders.grants.erase(inode_id);
  }
  const Holder state = holder.value_or(Holder{});
  set_value(holders.revokes, inode_id, state.revoke);
  set_value(holders.glimpses, inode_id, state.glimpse);
  if (!has_bits(state.bits, kWrite)) holders.intents.erase(inode_id);
  if (groups.empty()) groups_by_inode_.erase(inode_id);
  if (holders.grants.empty()) holders_by_session_.erase(session_id);
}

const RangeSet* CapabilityTable::find_intent(SessionId session_id, InodeId inode_id) const {
  const auto& intents = get_session_holders(session_id).intents;
  const auto entry = intents.find(inode_id);
  return entry == intents.end() ? nullptr : &entry->second;
}

void CapabilityTable::set_intent(SessionId session_id, InodeId inode_id, RangeSet intent) {
  set_value(holders_by_session_.at(session_id).intents, inode_id,
            intent.empty() ? std::nullopt : std::optional(std::move(intent)));
}

std::vector<SessionId> CapabilityTable::find_holders(InodeId inode_id, const Filter& filter) const {
  std::vector<SessionId> session_ids;
  const auto entry = groups_by_inode_.find(inode_id);
  if (entry == groups_by_inode_.end()) return session_ids;
  const auto& groups = entry->second;
  for (auto next = groups.begin(); next != groups.end() && session_ids.size() < filter.max_count;) {
    const auto [group, session_id] = *next;
    if ((filter.any_bits != 0 && (group & filter.any_bits) == 0) ||
        (filter.excludes_revoked && (group & kRevokedGroupFlag) != 0)) {
      next = groups.lower_bound({group + 1, 0});
      continue;
    }
    if (session_id != filter.excluded_session_id) session_ids.push_back(session_id);
    ++next;
  }
  return session_ids;
}

bool CapabilityTable::has_other_holder(InodeId inode_id, SessionId session_id,
                                       CapabilityBits bits) const {
  return bits != 0 &&
         !find_holders(inode_id,
                       {.any_bits = bits, .excluded_session_id = session_id, .max_count = 1})
              .empty();
}

std::vector<InodeId> CapabilityTable::list_inodes(SessionId session_id) const {
  std::vector<InodeId> inode_ids;
  for (const auto& grant : get_session_holders(session_id).grants) inode_ids.push_back(grant.first);
  return inode_ids;
}

std::map<uint64_t, InodeId> CapabilityTable::list_outstanding_events(SessionId session_id) const {
  const SessionHolders& holders = get_session_holders(session_id);
  std::map<uint64_t, InodeId> events;
  for (const auto& [inode_id, revoke] : holders.revokes) events[revoke.event_sequence] = inode_id;
  for (const auto& [inode_id, glimpse] : holders.glimpses) {
    events[glimpse.event_sequence] = inode_id;
  }
  return events;
}

size_t CapabilityTable::count_holders(SessionId session_id) const {
  return get_session_holders(session_id).grants.size();
}

void CapabilityTable::save(proto::SavedFileState& state) const {
  for (const auto& [session_id, holders] : holders_by_session_) {
    proto::SavedCapabilities& saved = *state.add_capabilities();
    saved.set_session_id(session_id);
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
    }
    for (const auto& [inode_id, glimpse] : holders.glimpses) {
      auto& saved_glimpse = *saved.add_glimpses();
      saved_glimpse.set_inode_id(inode_id);
      saved_glimpse.set_event_sequence(glimpse.event_sequence);
      saved_glimpse.set_last_ticket(glimpse.last_ticket);
    }
    for (const auto& [inode_id, intent] : holders.intents) {
      auto& saved_intent = *saved.add_intents();
      saved_intent.set_inode_id(inode_id);
      *saved_intent.mutable_ranges() = intent.serialize();
    }
  }
}

Result<void> CapabilityTable::load(const proto::SavedFileState& state) {
  for (const proto::SavedCapabilities& saved : state.capabilities()) {
    CAPFS_RETURN_IF_ERROR(load_session(saved));
  }
  // A holder of a session that is not saved would never be removed.
  size_t reachable_count = 0;
  for (const proto::SavedSession& session : state.sessions()) {
    reachable_count += count_holders(session.session_id());
  }
  if (reachable_count == holder_count_) return {};
  return make_error(ErrorCode::kCorrupt, "the saved sessions have {} of holder_count={}",
                    reachable_count, holder_count_);
}

Result<void> CapabilityTable::load_session(const proto::SavedCapabilities& saved) {
  const SessionId session_id = saved.session_id();
  const auto refuse = [&](std::string_view problem) {
    return make_error(ErrorCode::kCorrupt, "the saved holders of session_id={} have {}", session_id,
                      problem);
  };
  if (holders_by_session_.contains(session_id) || saved.bits_size() != saved.inode_ids_size() ||
      saved.report_sequences_size() != saved.inode_ids_size() ||
      std::ranges::any_of(saved.bits(), [](uint32_t bits) { return bits > kAllBits; })) {
    return refuse("a duplicate, arrays of different sizes or unknown bits");
  }
  for (int index = 0; index < saved.inode_ids_size(); ++index) {
    set_holder(session_id, saved.inode_ids(index),
               Holder{.bits = saved.bits(index), .report_sequence = saved.report_sequences(index)});
  }
  for (const auto& revoke : saved.revokes()) {
    std::optional<Holder> holder = find_holder(session_id, revoke.inode_id());
    if (!holder || revoke.revoked_bits() > kAllBits) return refuse("an invalid revoke");
    holder->revoke = {revoke.event_sequence(), revoke.revoked_bits(), revoke.is_pin_released()};
    set_holder(session_id, revoke.inode_id(), holder);
  }
  for (const auto& glimpse : saved.glimpses()) {
    std::optional<Holder> holder = find_holder(session_id, glimpse.inode_id());
    if (!holder) return refuse("a glimpse without a holder");
    holder->glimpse = {glimpse.event_sequence(), glimpse.last_ticket()};
    set_holder(session_id, glimpse.inode_id(), holder);
  }
  for (const auto& intent : saved.intents()) {
    if (!find_holder(session_id, intent.inode_id())) return refuse("an intent without a holder");
    set_intent(session_id, intent.inode_id(), RangeSet(intent.ranges()));
  }
  return {};
}

}  // namespace capfs::files
