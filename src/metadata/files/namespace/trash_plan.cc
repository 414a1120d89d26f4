#include "metadata/files/namespace/trash_plan.h"

#include <sys/stat.h>

#include <algorithm>

#include "base/text.h"
#include "metadata/files/namespace/permission_check.h"
#include "protocol/entry_name.h"
#include "protocol/trash.h"

namespace capfs::files {
namespace {

using proto::Attributes;
using proto::RemoveOperation;
using proto::TrashOperation;
using proto::TrashRecord;

// The copy has no unknown fields, and a bounded size.
proto::Remover copy_remover(const proto::Remover& remover, bool squashes_root) {
  proto::Remover copy;
  copy.set_uid(remover.uid());
  *copy.mutable_gids() = remover.gids();
  copy.mutable_gids()->Truncate(std::min(remover.gids_size(), kMaxRemoverGroupCount));
  copy.set_is_privileged(remover.is_privileged());
  copy.set_squashes_root(squashes_root);
  return copy;
}

proto::Remover make_remover(const proto::SessionRequest& request) {
  proto::Remover remover = copy_remover(request.remove().remover(), request.squashes_root());
  if (!request.remove().has_remover()) {
    remover.set_uid(request.has_rename() ? request.rename().caller().uid()
                                         : request.remove().caller().uid());
  }
  return remover;
}

// True if the request or the policy asks for a retention.
bool has_own_retention(const proto::SessionRequest& request, const Attributes& parent) {
  const RemoveOperation::TrashMode mode = request.remove().trash_mode();
  return mode == RemoveOperation::ALWAYS ||
         (mode != RemoveOperation::NEVER && parent.policy().trash_retention_seconds() > 0);
}

// True if a longer retention may be on its way to `parent`.
bool is_provisional(const NamespaceView& store, const proto::SessionRequest& request,
                    const Attributes& parent) {
  return request.reviews_retention() && request.remove().trash_mode() != RemoveOperation::NEVER &&
         store.get_pending_retention(parent.inode_id()) > parent.policy().trash_retention_seconds();
}

bool is_kept_in_trash(const NamespaceView& store, const proto::SessionRequest& request,
                      const Attributes& parent, std::string_view name, const Attributes& inode) {
  if (request.trash_time_ns() == 0) return false;
  if (S_ISDIR(inode.mode())) {
    if (store.has_trash(inode.inode_id())) return true;
  } else if (name == kLostCreatesName) {
    return false;
  }
  return has_own_retention(request, parent) || is_provisional(store, request, parent);
}

// A request that has waited may have been overtaken, and must still make the newest version.
uint64_t select_removal_time(const NamespaceView& store, const proto::SessionRequest& request,
                             const Attributes& parent, std::string_view name) {
  uint64_t time_ns = request.trash_time_ns();
  if (!request.reviews_retention()) {
    while (store.find_entry(parent.inode_id(), make_trash_name(name, time_ns))) ++time_ns;
    return time_ns;
  }
  const auto last_entry =
      store.find_last_version(parent.inode_id(), make_trash_name(name, time_ns));
  return last_entry ? get_removal_time_ns(last_entry->name()) + 1 : time_ns;
}

// Sets the expiry of a new trash entry, and what the leader has to review.
void set_retention(const NamespaceView& store, const proto::SessionRequest& request,
                   const Attributes& parent, Attributes& inode, proto::DirectoryEntry& entry) {
  const std::chrono::seconds explicit_retention(std::max(parent.policy().trash_retention_seconds(),
                                                         inode.policy().trash_retention_seconds()));
  Duration retention = explicit_retention > 0s ? explicit_retention : kDefaultTrashRetention;
  TrashRecord& record = *entry.mutable_trash();
  if (request.reviews_retention()) {
    // Otherwise only the review keeps the entry.
    if (!has_own_retention(request, parent)) retention = explicit_retention;
    record.set_permits_early_purge(explicit_retention == 0s);
    record.set_is_provisional(is_provisional(store, request, parent));
    record.set_process_key(request.remove().process_key());
    if (!S_ISDIR(inode.mode())) {
      inode.set_counts_in_trash_size(true);
    } else if (record.is_tree() || store.has_trash(inode.inode_id())) {
      record.set_survey_state(TrashRecord::SURVEY_PENDING);
    }
  }
  record.set_expiry_ns(get_removal_time_ns(entry.name()) + retention.count());
}

void add_entry_removal(InodeId parent_id, const std::string& name, OperationPlan& plan) {
  PlannedEntry& planned = plan.entries.emplace_back();
  planned.parent_id = parent_id;
  planned.entry.set_name(name);
}

void add_link_change(Attributes inode, OperationPlan& plan) {
  plan.inodes.push_back(
      {.attributes = std::move(inode), .access = Access::kChangeLinks, .is_modified = true});
}

Result<void> plan_restore(const NamespaceView& store, const TrashOperation& operation,
                          const proto::DirectoryEntry& entry, OperationPlan& plan) {
  if (entry.trash().state() == TrashRecord::PURGING) {
    return make_error(ErrorCode::kNotFound, "inode_id={} is being purged", entry.inode_id());
  }
  const std::string& name = operation.restored_name();
  CAPFS_RETURN_IF_ERROR(validate_name(name));
  CAPFS_ASSIGN_OR_RETURN(Attributes parent, get_directory(store, operation.parent_id()));
  if (store.find_entry(parent.inode_id(), name)) {
    return make_error(ErrorCode::kAlreadyExists, "name=\"{}\" in parent_id={} already exists",
                      escape_bytes(name), parent.inode_id());
  }
  if (!parent.incomplete_ranges().empty()) {
    return make_error(ErrorCode::kLostWrite, "parent_id={} is incomplete", parent.inode_id());
  }
  CAPFS_ASSIGN_OR_RETURN(Attributes inode, store.get_inode(entry.inode_id()));
  add_entry_removal(parent.inode_id(), entry.name(), plan);
  PlannedEntry& restored = plan.entries.emplace_back();
  restored.parent_id = parent.inode_id();
  restored.entry.set_name(name);
  restored.entry.set_inode_id(entry.inode_id());
  restored.entry.set_type(entry.type());
  plan.inodes.push_back(
      {.attributes = std::move(parent), .access = Access::kChangeEntries, .is_modified = true});
  inode.set_trashed_link_count(inode.trashed_link_count() - 1);
  add_link_change(std::move(inode), plan);
  return {};
}

Result<void> plan_erasure(const NamespaceView& store, InodeId parent_id,
                          const proto::DirectoryEntry& entry, OperationPlan& plan) {
  CAPFS_ASSIGN_OR_RETURN(Attributes inode, store.get_inode(entry.inode_id()));
  if (S_ISDIR(inode.mode()) &&
      (store.has_entries(inode.inode_id()) || store.has_trash(inode.inode_id()))) {
    return make_error(ErrorCode::kDirectoryNotEmpty, "inode_id={} is not empty", inode.inode_id());
  }
  add_entry_removal(parent_id, entry.name(), plan);
  inode.set_link_count(inode.link_count() - 1);
  if (entry.has_trash()) inode.set_trashed_link_count(inode.trashed_link_count() - 1);
  add_link_change(std::move(inode), plan);
  return {};
}

void apply_survey(const proto::TrashSurvey& survey, proto::DirectoryEntry& entry) {
  TrashRecord& record = *entry.mutable_trash();
  record.set_expiry_ns(std::max(record.expiry_ns(), survey.retention_end_ns()));
  if (survey.explicit_retention_end_ns() != 0) record.clear_permits_early_purge();
  if (record.survey_state() == TrashRecord::SURVEY_PENDING) {
    record.set_survey_state(TrashRecord::SURVEY_FINISHED);
    record.set_tree_bytes(survey.byte_count());
  }
  record.clear_is_provisional();
}

Result<void> plan_state_change(const proto::SessionRequest& request, proto::DirectoryEntry entry,
                               OperationPlan& plan) {
  const TrashOperation& operation = request.trash();
  TrashRecord& record = *entry.mutable_trash();
  if (record.state() == TrashRecord::PURGING) return {};
  if (operation.action() == TrashOperation::EXPIRE) {
    if (!record.has_purger()) record.set_retention_end_ns(record.expiry_ns());
    *record.mutable_purger() = copy_remover(operation.remover(), request.squashes_root());
    record.set_state(TrashRecord::RETAINED);
    record.set_expiry_ns(0);
  } else if (operation.action() == TrashOperation::RETAIN) {
    if (record.has_purger()) {
      return make_error(ErrorCode::kBusy, "inode_id={} has a purger", entry.inode_id());
    }
    apply_survey(operation.survey(), entry);
  } else if (operation.remover().SerializeAsString() !=
             get_purging_user(record).SerializeAsString()) {
    return make_error(ErrorCode::kBusy, "inode_id={} has another purger", entry.inode_id());
  } else if (operation.action() == TrashOperation::CLAIM) {
    record.set_state(TrashRecord::PURGING);
    record.set_expiry_ns(0);
  } else {
    record.set_state(TrashRecord::REFUSED);
    if (!record.has_purger()) apply_survey(operation.survey(), entry);
    record.set_expiry_ns(record.has_purger() ? record.retention_end_ns() : kNoTrashExpiry);
    record.clear_purger();
    record.clear_retention_end_ns();
  }
  plan.entries.push_back({operation.parent_id(), std::move(entry)});
  return {};
}

}  // namespace

Result<void> prepare_trash_request(const proto::FileTime& time, proto::SessionRequest& request) {
  if (request.has_remove() || request.has_rename()) {
    const Duration wall_time = std::chrono::seconds(time.seconds()) + Duration(time.nanoseconds());
    request.set_trash_time_ns(std::max<int64_t>(wall_time.count(), 1));
  }
  const TrashOperation::Action action = request.trash().action();
  if (action == TrashOperation::RESTORE || action == TrashOperation::EXPIRE) return {};
  return make_error(ErrorCode::kNotPermitted, "a session may not request trash action={}",
                    static_cast<int>(action));
}

bool is_tree_removal(const proto::SessionRequest& request) {
  const RemoveOperation& remove = request.remove();
  return request.trash_time_ns() != 0 && remove.is_directory() && remove.has_remover() &&
         remove.trash_mode() == RemoveOperation::ALWAYS;
}

Result<void> plan_link_removal(const NamespaceView& store, const proto::SessionRequest& request,
                               const Attributes& parent, std::string_view name, Attributes& inode,
                               OperationPlan& plan) {
  if (!is_kept_in_trash(store, request, parent, name, inode)) {
    inode.set_link_count(inode.link_count() - 1);
    return {};
  }
  proto::DirectoryEntry entry;
  TrashRecord& record = *entry.mutable_trash();
  *record.mutable_remover() = make_remover(request);
  if (is_tree_removal(request)) {
    if (store.has_entries(inode.inode_id())) {
      CAPFS_RETURN_IF_ERROR(check_removal_permission(record.remover(), inode, /*child=*/nullptr));
    }
    // The move lock orders this with the moves out of the tree. It is on the root's shard.
    CAPFS_RETURN_IF_ERROR(store.get_inode(kRootInodeId));
    plan.moves_directory = true;
    record.set_is_tree(true);
  }
  entry.set_name(make_trash_name(name, select_removal_time(store, request, parent, name)));
  entry.set_inode_id(inode.inode_id());
  entry.set_type(inode.mode() & S_IFMT);
  set_retention(store, request, parent, inode, entry);
  record.set_owner_uid(inode.uid());
  record.set_was_replaced(request.has_rename());
  *record.mutable_parent_modification_time() = parent.modification_time();
  plan.entries.push_back({parent.inode_id(), std::move(entry)});
  inode.set_trashed_link_count(inode.trashed_link_count() + 1);
  return {};
}

Result<void> plan_trash_operation(const NamespaceView& store, const proto::SessionRequest& request,
                                  OperationPlan& plan) {
  const TrashOperation& operation = request.trash();
  const bool is_erasure = operation.action() == TrashOperation::ERASE;
  CAPFS_RETURN_IF_ERROR(get_directory(store, operation.parent_id()));
  std::optional<proto::DirectoryEntry> entry =
      store.find_entry(operation.parent_id(), operation.name());
  if (!entry || (!is_erasure && !entry->has_trash())) {
    return make_error(ErrorCode::kNotFound, "parent_id={} has no trash entry with name=\"{}\"",
                      operation.parent_id(), escape_bytes(operation.name()));
  }
  plan.inode_id = entry->inode_id();
  if (is_erasure) return plan_erasure(store, operation.parent_id(), *entry, plan);
  if (operation.action() == TrashOperation::RESTORE) {
    return plan_restore(store, operation, *entry, plan);
  }
  return plan_state_change(request, *std::move(entry), plan);
}

}  // namespace capfs::files
