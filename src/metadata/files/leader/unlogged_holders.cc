#include "metadata/files/leader/unlogged_holders.h"

#include "metadata/files/namespace/file_content.h"
#include "metadata/files/state_machine/command_executor.h"
#include "protocol/limits.h"
#include "protocol/write_once.h"

namespace capfs::files {
namespace {

// Above a session's largest window of lookups, and the grants whose declaration is under way.
constexpr size_t kMaxUndeclaredGrantCount = 4 * kMaxWaitingRequests;

}  // namespace

UnloggedHolders::UnloggedHolders(const FileState& state, uint64_t term)
    : state_(state), term_(term) {
  for (const auto& [session_id, session] : state.get_tables().sessions.get_sessions()) {
    inherited_session_ids_.insert(session_id);
  }
}

std::vector<SessionId> UnloggedHolders::list_holders(InodeId inode_id) const {
  std::vector<SessionId> session_ids;
  for (auto next = grant_index_.lower_bound({inode_id, 0});
       next != grant_index_.end() && next->first == inode_id;
       next = grant_index_.upper_bound(*next)) {
    session_ids.push_back(next->second);
  }
  return session_ids;
}

std::optional<std::vector<InodeId>> UnloggedHolders::list_grants(SessionId session_id) const {
  if (inherited_session_ids_.contains(session_id)) return std::nullopt;
  const auto grants = grants_by_session_.find(session_id);
  return grants == grants_by_session_.end() ? std::vector<InodeId>() : grants->second.inode_ids;
}

std::optional<UnloggedHolders::Grant> UnloggedHolders::grant_file(SessionId session_id,
                                                                  InodeId parent_id,
                                                                  const proto::Attributes& inode) {
  const FileTables& tables = state_.get_tables();
  const CapabilityTable& capabilities = tables.capabilities;
  // The acknowledgement of a revoke of kList may already be on its way, without this grant.
  const Holder parent = capabilities.find_holder(session_id, parent_id).value_or(Holder{});
  if (inode.scope_id() != parent_id || !has_bits(parent.get_retained_bits(), kList) ||
      !tables.totals.has_listing_scopes() || closed_inode_ids_.contains(inode.inode_id()) ||
      !may_have_unlogged_holders(tables, inode) || !is_readable_by(inode, session_id) ||
      capabilities.has_other_holder(inode.inode_id(), session_id, kOpenWriter) ||
      capabilities.find_holder(session_id, inode.inode_id())) {
    return std::nullopt;
  }
  SessionGrants& grants = grants_by_session_[session_id];
  if (grants.last_index == UINT32_MAX || grants.inode_ids.size() >= kMaxUndeclaredGrantCount ||
      capabilities.count_holders(session_id) + grants.inode_ids.size() >=
          state_.get_limits().max_session_pin_count) {
    return std::nullopt;
  }
  grants.inode_ids.push_back(inode.inode_id());
  grant_index_.emplace(inode.inode_id(), session_id);
  Grant grant{.serial = make_grant_serial(term_, ++grants.last_index), .report = {}};
  *grant.report.mutable_attributes() = inode;
  grant.report.set_bits(kUnloggedBits);
  if (auto page = read_extent_page(state_.get_namespace(), inode, 0, kMaxReportedPageBytes)) {
    *grant.report.mutable_first_page() = std::move(*page);
  }
  return grant;
}

void UnloggedHolders::remove_grants(SessionId session_id, uint32_t last_index) {
  const auto entry = grants_by_session_.find(session_id);
  if (entry == grants_by_session_.end()) return;
  std::vector<InodeId>& inode_ids = entry->second.inode_ids;
  const uint32_t later_count =
      entry->second.last_index - std::min(last_index, entry->second.last_index);
  const auto end = inode_ids.end() - std::min<ptrdiff_t>(later_count, std::ssize(inode_ids));
  for (auto next = inode_ids.begin(); next != end; ++next) {
    grant_index_.erase(grant_index_.find({*next, session_id}));
  }
  inode_ids.erase(inode_ids.begin(), end);
}

std::vector<proto::FileCommand::Step> UnloggedHolders::handle_effects(
    const CommandEffects& effects) {
  for (const auto& [session_id, serial] : effects.declared_serials) {
    if (get_grant_term(serial) != term_) continue;
    inherited_session_ids_.erase(session_id);
    remove_grants(session_id, serial - get_base_serial());
  }
  for (const SessionId session_id : effects.changed_session_ids) {
    if (!effects.has_open_or_end || state_.get_tables().sessions.find(session_id) != nullptr) {
      continue;
    }
    inherited_session_ids_.erase(session_id);
    remove_grants(session_id, UINT32_MAX);
    grants_by_session_.erase(session_id);
  }
  for (const InodeId inode_id : effects.logged_inode_ids) closed_inode_ids_.erase(inode_id);
  std::vector<proto::FileCommand::Step> steps;
  for (const InodeId inode_id : effects.unlogged_inode_ids) log_holders(inode_id, steps);
  return steps;
}

std::vector<proto::FileCommand::Step> UnloggedHolders::log_awaited_holders() {
  std::vector<proto::FileCommand::Step> steps;
  for (const auto& [ticket, waiter] : state_.get_tables().waiters.get_waiters()) {
    const Claim& claim = waiter.claims.front();
    if (claim.access == Access::kAwaitUnlock) log_holders(claim.inode_id, steps);
  }
  return steps;
}

void UnloggedHolders::log_holders(InodeId inode_id, std::vector<proto::FileCommand::Step>& steps) {
  if (!closed_inode_ids_.insert(inode_id).second) return;
  proto::FileCommand::LogHolders& logged = *steps.emplace_back().mutable_log_holders();
  logged.set_inode_id(inode_id);
  for (const SessionId session_id : list_holders(inode_id)) logged.add_session_ids(session_id);
  const Result<proto::Attributes> inode = state_.get_namespace().get_inode(inode_id);
  if (!inode || inherited_session_ids_.empty()) return;
  const FileTables& tables = state_.get_tables();
  for (const std::vector<SessionId>& session_ids :
       {tables.capabilities.find_holders(inode->scope_id(), {.any_bits = kList}),
        tables.scopes.list_sessions(inode->scope_id())}) {
    for (const SessionId session_id : session_ids) {
      if (inherited_session_ids_.contains(session_id)) logged.add_session_ids(session_id);
    }
  }
}

}  // namespace capfs::files
