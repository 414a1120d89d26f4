#include "metadata/files/leader/unlogged_holders.h"

#include "metadata/files/namespace/file_content.h"
#include "metadata/files/state_machine/command_executor.h"
#include "protocol/limits.h"
#include "protocol/write_once.h"

namespace capfs::files {

std::optional<proto::InodeReport> UnloggedHolders::grant_file(SessionId session_id,
                                                              InodeId parent_id,
                                                              const proto::Attributes& inode) {
  const FileTables& tables = state_.get_tables();
  if (inode.scope_id() != parent_id || !tables.scopes.has_scope(session_id, parent_id) ||
      closed_inode_ids_.contains(inode.inode_id()) || !may_have_unlogged_holders(tables, inode) ||
      !is_readable_by(inode, session_id) ||
      tables.capabilities.find_holder(session_id, inode.inode_id()) ||
      holders_.count_holders(session_id) >= state_.get_limits().max_session_pin_count) {
    return std::nullopt;
  }
  holders_.set_holder(session_id, inode.inode_id(), Holder{.bits = kUnloggedBits});
  proto::InodeReport report;
  *report.mutable_attributes() = inode;
  report.set_bits(kUnloggedBits);
  if (auto page = read_extent_page(state_.get_namespace(), inode, 0, kMaxReportedPageBytes)) {
    *report.mutable_first_page() = std::move(*page);
  }
  return report;
}

std::vector<proto::FileCommand::Step> UnloggedHolders::handle_effects(
    const CommandEffects& effects) {
  for (const auto& [session_id, inode_id] : effects.released_pins) {
    holders_.set_holder(session_id, inode_id, std::nullopt);
  }
  for (const SessionId session_id : effects.changed_session_ids) {
    if (!effects.has_open_or_end || state_.get_tables().sessions.find(session_id) != nullptr) {
      continue;
    }
    for (const InodeId inode_id : holders_.list_inodes(session_id)) {
      holders_.set_holder(session_id, inode_id, std::nullopt);
    }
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
  for (const SessionId session_id : holders_.find_holders(inode_id, {})) {
    logged.add_session_ids(session_id);
    holders_.set_holder(session_id, inode_id, std::nullopt);
  }
  const Result<proto::Attributes> inode = state_.get_namespace().get_inode(inode_id);
  for (const SessionId session_id : state_.get_tables().scopes.list_sessions(
           inode ? inode->scope_id() : 0, last_inherited_serial_)) {
    logged.add_session_ids(session_id);
  }
}

}  // namespace capfs::files
