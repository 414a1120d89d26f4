#include "metadata/files/namespace/operation_plan.h"

#include <sys/stat.h>

#include <algorithm>
#include <array>

#include "base/text.h"
#include "metadata/files/namespace/ancestry.h"
#include "metadata/files/namespace/file_content.h"
#include "metadata/files/namespace/link_record.h"
#include "metadata/files/namespace/permission_check.h"
#include "metadata/files/namespace/quota_inheritance.h"
#include "metadata/files/namespace/retention_inheritance.h"
#include "metadata/files/namespace/trash_plan.h"
#include "protocol/entry_name.h"
#include "protocol/extended_attributes.h"
#include "protocol/limits.h"
#include "protocol/new_inode.h"
#include "protocol/set_id_bits.h"
#include "protocol/trash.h"
#include "protocol/write_once.h"

namespace capfs::files {
namespace {

using proto::Attributes;

bool is_directory(const Attributes& inode) { return S_ISDIR(inode.mode()); }

Result<void> validate_new_inode(const proto::CreateOperation& create) {
  constexpr std::array<uint32_t, 7> kTypes{S_IFREG,  S_IFDIR, S_IFLNK, S_IFIFO,
                                           S_IFSOCK, S_IFCHR, S_IFBLK};
  if (std::ranges::count(kTypes, create.mode() & ~uint32_t{ALLPERMS}) == 0) {
    return make_error(ErrorCode::kInvalidArgument, "mode={:#o} has no valid type", create.mode());
  }
  const std::string& target = create.symlink_target();
  if (target.size() > kMaxSymlinkLength) {
    return make_error(ErrorCode::kNameTooLong, "symlink_target has length={}, above {}",
                      target.size(), kMaxSymlinkLength);
  }
  if (S_ISLNK(create.mode()) == target.empty() || target.find('\0') != std::string::npos) {
    return make_error(ErrorCode::kInvalidArgument,
                      "symlink_target=\"{}\" is invalid for mode={:#o}", escape_bytes(target),
                      create.mode());
  }
  return {};
}

// A name in a directory, with the inode that it refers to.
struct Location {
  tl::unexpected<Error> make_failure(ErrorCode code, std::string_view problem) const {
    return make_error(code, "name=\"{}\" in parent_id={} {}", escape_bytes(name), parent.inode_id(),
                      problem);
  }
  Result<void> require_present() const {
    if (!child) return make_failure(ErrorCode::kNotFound, "does not exist");
    return {};
  }
  // 0 permits any state.
  Result<void> require_inode(InodeId expected_id) const {
    if (expected_id == 0 || (entry && entry->inode_id() == expected_id)) return {};
    return make_failure(ErrorCode::kBusy, fmt::format("does not have expected_id={}", expected_id));
  }
  Result<void> require_absent() const {
    if (entry) return make_failure(ErrorCode::kAlreadyExists, "already exists");
    return {};
  }

  Attributes parent;
  std::string_view name;
  std::optional<proto::DirectoryEntry> entry;
  std::optional<Attributes> child;
};

// Adds `parent_id` to the linked_parent_ids of a moved `inode`, or clears a full record.
void record_linked_parent(InodeId parent_id, Attributes& inode) {
  constexpr int kMaxLinkedParentCount = 8;
  const auto& parent_ids = inode.linked_parent_ids();
  if (inode.moved_parent_id() == 0 || std::ranges::count(parent_ids, parent_id) > 0) return;
  if (parent_ids.size() < kMaxLinkedParentCount) {
    inode.add_linked_parent_ids(parent_id);
    return;
  }
  inode.clear_moved_parent_id();
  inode.clear_linked_parent_ids();
}

// Builds one plan.
class Planner {
 public:
  Planner(const NamespaceView& store, const proto::FileTime& time) : store_(store), time_(time) {}

  Result<void> add_operation(const proto::SessionRequest& request) {
    using Request = proto::SessionRequest;
    switch (request.operation_case()) {
      case Request::kLookup:
        return add_lookup(request.lookup());
      case Request::kGetAttributes:
        return add_get_attributes(request.get_attributes());
      case Request::kAcquire:
        return add_acquire(request.acquire());
      case Request::kSetAttributes:
        return add_set_attributes(request.set_attributes());
      case Request::kCreate:
        return add_create(request.create(), request.squashes_root());
      case Request::kLink:
        return add_link(request);
      case Request::kRemove:
        return add_remove(request);
      case Request::kRename:
        return add_rename(request);
      case Request::kTrash:
        return plan_trash_operation(store_, request, plan_);
      case Request::kRecover:
        return add_recover(request.recover());
      default:
        return make_error(ErrorCode::kNotSupported, "operation={} has no plan",
                          static_cast<int>(request.operation_case()));
    }
  }

  OperationPlan take_plan() { return std::move(plan_); }

 private:
  Result<void> add_lookup(const proto::LookupOperation& lookup) {
    CAPFS_ASSIGN_OR_RETURN(Location location, resolve_entry(lookup.parent_id(), lookup.name()));
    plan_.inodes.push_back(
        {.attributes = location.parent, .optional_bits = get_shared_bits(S_IFDIR)});
    if (location.entry && location.entry->name_id() != 0) {
      plan_.inodes.push_back(
          {.attributes = make_name_attributes(*location.entry), .optional_bits = kName});
      plan_.inode_id = location.entry->inode_id();
      return {};
    }
    CAPFS_RETURN_IF_ERROR(read_child(location));
    if (const Result<void> presence = location.require_present(); !presence) {
      plan_.error = presence.error();
      return {};
    }
    add_found_inode(*location.child);
    return {};
  }

  void add_found_inode(const Attributes& inode) {
    add_subject({.attributes = inode, .optional_bits = get_shared_bits(inode.mode()) | kName});
  }

  Result<void> add_get_attributes(const proto::GetAttributesOperation& operation) {
    CAPFS_ASSIGN_OR_RETURN(const Attributes inode, store_.get_inode(operation.inode_id()));
    if (operation.completes_lookup()) {
      add_found_inode(inode);
      if (operation.awaits_changes()) plan_.inodes.back().access = Access::kReadData;
    } else if (operation.revokes_writer() && is_write_once(inode) && !is_sealed(inode)) {
      add_subject({.attributes = inode, .access = Access::kChangeAttributes});
    } else if (!operation.announced_name().empty()) {
      CAPFS_RETURN_IF_ERROR(validate_name(operation.announced_name()));
      add_subject({.attributes = inode, .access = Access::kChangeAttributes});
    } else {
      add_subject({.attributes = inode,
                   .access = Access::kAttributeQuery,
                   .optional_bits = get_shared_bits(inode.mode())});
    }
    return {};
  }

  Result<void> add_acquire(const proto::AcquireOperation& acquire) {
    CAPFS_ASSIGN_OR_RETURN(Attributes inode, get_regular_file(store_, acquire.inode_id()));
    add_subject({.attributes = std::move(inode),
                 .access = acquire.is_exclusive() ? Access::kWriteData : Access::kReadData});
    return {};
  }

  Result<void> add_set_attributes(const proto::SetAttributesOperation& operation) {
    CAPFS_ASSIGN_OR_RETURN(Attributes inode, store_.get_inode(operation.inode_id()));
    if (operation.marks_synced()) {
      inode.set_is_synced(true);
      accept_holes(inode);
      add_subject({.attributes = std::move(inode), .is_modified = true});
      return {};
    }
    if (operation.mode() > ALLPERMS) {
      return make_error(ErrorCode::kInvalidArgument, "mode={:#o} has more than permission bits",
                        operation.mode());
    }
    if (operation.has_mode()) inode.set_mode((inode.mode() & S_IFMT) | operation.mode());
    if (operation.clears_set_id_bits()) inode.set_mode(clear_set_id_bits(inode.mode()));
    if (operation.clears_set_group_id()) inode.set_mode(inode.mode() & ~uint32_t{S_ISGID});
    const std::pair old_owner(inode.uid(), inode.gid());
    if (operation.has_uid()) inode.set_uid(operation.uid());
    if (operation.has_gid()) inode.set_gid(operation.gid());
    if (operation.has_extended_attribute()) {
      CAPFS_RETURN_IF_ERROR(change_extended_attribute(operation.extended_attribute(), inode));
    }
    if (operation.has_is_write_once()) {
      CAPFS_RETURN_IF_ERROR(get_directory(store_, inode.inode_id()));
      inode.mutable_policy()->set_is_write_once(operation.is_write_once());
    }
    if (operation.has_trash_retention_seconds()) {
      CAPFS_RETURN_IF_ERROR(get_directory(store_, inode.inode_id()));
      inode.mutable_policy()->set_trash_retention_seconds(operation.trash_retention_seconds());
    }
    if (operation.has_access_time()) {
      CAPFS_ASSIGN_OR_RETURN(*inode.mutable_access_time(), validate_time(operation.access_time()));
    }
    if (operation.has_modification_time()) {
      CAPFS_ASSIGN_OR_RETURN(*inode.mutable_modification_time(),
                             validate_time(operation.modification_time()));
    }
    const bool revokes_name =
        operation.revokes_name() && old_owner != std::pair(inode.uid(), inode.gid());
    add_subject(make_change(std::move(inode),
                            revokes_name ? Access::kChangeLinks : Access::kChangeAttributes));
    return {};
  }

  Result<void> add_recover(const proto::RecoverOperation& recover) {
    CAPFS_ASSIGN_OR_RETURN(Attributes inode, store_.get_inode(recover.inode_id()));
    const SessionId session_id = recover.synced_session_id();
    if (inode.incomplete_ranges().empty() || is_directory(inode) ||
        (session_id != 0 && session_id != inode.lost_session_id())) {
      add_subject({.attributes = std::move(inode)});
    } else {
      if (recover.has_data_version() && recover.data_version() != inode.data_version()) {
        return make_error(ErrorCode::kBusy, "inode_id={} has data_version={}, expected {}",
                          inode.inode_id(), inode.data_version(), recover.data_version());
      }
      if (recover.has_truncate_size() &&
          (!inode.has_size_before_flush() || recover.truncate_size() < inode.size_before_flush() ||
           recover.truncate_size() > inode.size())) {
        return make_error(ErrorCode::kInvalidArgument,
                          "truncate_size={} is not within an unfinished flush of inode_id={}",
                          recover.truncate_size(), inode.inode_id());
      }
      inode.clear_incomplete_ranges();
      inode.clear_lost_session_id();
      inode.clear_unsynced_hole_offset();
      inode.clear_size_before_flush();
      add_subject(make_change(std::move(inode), Access::kChangeAttributes));
    }
    return {};
  }

  Result<void> add_create(const proto::CreateOperation& create, bool squashes_root) {
    CAPFS_RETURN_IF_ERROR(validate_new_inode(create));
    CAPFS_ASSIGN_OR_RETURN(const Location location,
                           resolve_entry(create.parent_id(), create.name()));
    CAPFS_RETURN_IF_ERROR(location.require_absent());
    const ShardId shard_id = S_ISDIR(create.mode()) && create.has_shard_id()
                                 ? create.shard_id()
                                 : get_shard_id(create.parent_id());
    InodeId inode_id = create.batched_inode_id();
    if (inode_id == 0) {
      CAPFS_ASSIGN_OR_RETURN(inode_id, store_.get_new_inode_id(shard_id));
    }
    Attributes parent = location.parent;
    if (squashes_root && parent.gid() == 0) parent.set_mode(parent.mode() & ~uint32_t{S_ISGID});
    Attributes inode = make_new_inode(inode_id, create, parent, time_);
    CAPFS_RETURN_IF_ERROR(set_entry(location, &inode));
    if (create.marks_lost_creates()) return add_lost_creates_marker(create, std::move(inode));
    const CapabilityBits bits =
        S_ISREG(inode.mode()) ? kExclusiveBits : get_shared_bits(inode.mode());
    add_subject({.attributes = inode, .is_modified = true, .optional_bits = bits | kName});
    return {};
  }

  // The plan has the parent and the entry.
  Result<void> add_lost_creates_marker(const proto::CreateOperation& create, Attributes marker) {
    if (create.name() != kLostCreatesName || !S_ISREG(create.mode()) || create.starts_batch() ||
        create.batched_inode_id() != 0) {
      return make_error(ErrorCode::kInvalidArgument,
                        "marks_lost_creates requires an unbatched regular file with name=\"{}\"",
                        kLostCreatesName);
    }
    RangeSet whole_file;
    whole_file.add(0, kUnboundedEnd);
    marker.set_parent_id(create.parent_id());
    add_incomplete_ranges(whole_file, marker);
    add_incomplete_ranges(whole_file, plan_.inodes.front().attributes);
    add_subject({.attributes = std::move(marker), .is_modified = true, .optional_bits = kName});
    return {};
  }

  Result<void> add_link(const proto::SessionRequest& request) {
    const proto::LinkOperation& link = request.link();
    CAPFS_ASSIGN_OR_RETURN(Attributes inode, store_.get_inode(link.inode_id()));
    CAPFS_ASSIGN_OR_RETURN(const Location location, resolve_entry(link.parent_id(), link.name()));
    CAPFS_RETURN_IF_ERROR(location.require_absent());
    const auto refuse_link = [&](ErrorCode code) {
      return make_error(code, "inode_id={} with mode={:#o} and link_count={} cannot be linked",
                        inode.inode_id(), inode.mode(), inode.link_count());
    };
    if (is_directory(inode)) return refuse_link(ErrorCode::kNotPermitted);
    if (count_visible_links(inode) == 0) return refuse_link(ErrorCode::kNotFound);
    // Before format version 7, the limit included the links in the trash.
    const uint32_t link_count =
        request.records_links() ? count_visible_links(inode) : inode.link_count();
    if (link_count >= kMaxLinkCount) return refuse_link(ErrorCode::kTooManyLinks);
    CAPFS_RETURN_IF_ERROR(set_entry(location, &inode));
    inode.set_link_count(inode.link_count() + 1);
    record_linked_parent(link.parent_id(), inode);
    add_subject(make_change(std::move(inode), Access::kChangeLinks));
    return {};
  }

  Result<void> add_remove(const proto::SessionRequest& request) {
    const proto::RemoveOperation& remove = request.remove();
    CAPFS_ASSIGN_OR_RETURN(const Location location, resolve(remove.parent_id(), remove.name()));
    CAPFS_RETURN_IF_ERROR(location.require_present());
    CAPFS_RETURN_IF_ERROR(location.require_inode(remove.expected_inode_id()));
    CAPFS_RETURN_IF_ERROR(check_required_path(store_, remove));
    const auto get_version = [](const proto::Attributes& inode) {
      return std::tuple(inode.inode_id(), inode.data_version(), inode.change_time().seconds(),
                        inode.change_time().nanoseconds());
    };
    if (remove.has_unchanged_inode() &&
        get_version(*location.child) != get_version(remove.unchanged_inode())) {
      return make_error(ErrorCode::kBusy, "inode_id={} has changed or was replaced",
                        remove.unchanged_inode().inode_id());
    }
    CAPFS_ASSIGN_OR_RETURN(PlannedInode removed,
                           make_unlinked(location, remove.is_directory(), request));
    CAPFS_RETURN_IF_ERROR(set_entry(location, nullptr));
    add_subject(std::move(removed));
    return {};
  }

  Result<void> add_rename(const proto::SessionRequest& request) {
    const proto::RenameOperation& rename = request.rename();
    using Rename = proto::RenameOperation;
    if (!Rename::Mode_IsValid(rename.mode())) {
      return make_error(ErrorCode::kInvalidArgument, "rename mode={} is unknown",
                        static_cast<int>(rename.mode()));
    }
    CAPFS_ASSIGN_OR_RETURN(const Location source,
                           resolve(rename.source_parent_id(), rename.source_name()));
    CAPFS_ASSIGN_OR_RETURN(const Location destination,
                           resolve(rename.destination_parent_id(), rename.destination_name()));
    CAPFS_RETURN_IF_ERROR(source.require_present());
    CAPFS_RETURN_IF_ERROR(destination.require_inode(rename.expected_destination_id()));
    const bool is_exchange = rename.mode() == Rename::EXCHANGE;
    if (is_exchange) CAPFS_RETURN_IF_ERROR(destination.require_present());
    if (rename.mode() == Rename::NO_REPLACE) CAPFS_RETURN_IF_ERROR(destination.require_absent());

    plan_.inode_id = source.child->inode_id();
    if (destination.child) plan_.replaced_inode_id = destination.child->inode_id();
    if (plan_.inode_id == plan_.replaced_inode_id) {
      add_inode_once({.attributes = source.parent});
      add_inode_once({.attributes = destination.parent});
      add_inode_once({.attributes = *source.child});
      return {};
    }

    if (!is_exchange) CAPFS_RETURN_IF_ERROR(set_entry(source, nullptr));
    CAPFS_RETURN_IF_ERROR(
        move_child(source, destination, rename, rename.destination_ancestor_ids()));
    if (is_exchange) {
      CAPFS_RETURN_IF_ERROR(move_child(destination, source, rename, rename.source_ancestor_ids()));
    }
    // A purge relies on it that no directory leaves or enters its tree.
    if (plan_.moves_directory && request.trash_time_ns() != 0) {
      CAPFS_RETURN_IF_ERROR(check_outside_trash(store_, source.parent));
      CAPFS_RETURN_IF_ERROR(check_outside_trash(store_, destination.parent));
    }
    if (is_exchange || !destination.child) return {};
    // As in Linux, this error takes precedence over a mismatch of the types.
    CAPFS_ASSIGN_OR_RETURN(const bool replaces_ancestor, is_below(source, *destination.child));
    if (replaces_ancestor) {
      return destination.make_failure(ErrorCode::kDirectoryNotEmpty, "contains the source");
    }
    CAPFS_ASSIGN_OR_RETURN(PlannedInode replaced,
                           make_unlinked(destination, is_directory(*source.child), request));
    plan_.inodes.push_back(std::move(replaced));
    return {};
  }

  // Makes `destination` name the child of `source`.
  Result<void> move_child(const Location& source, const Location& destination,
                          const proto::RenameOperation& rename,
                          const google::protobuf::RepeatedField<InodeId>& ancestor_ids) {
    Attributes inode = *source.child;
    // A rename publishes a file, and its success tells the writer that the file is durable.
    if (!inode.incomplete_ranges().empty() && !rename.permits_incomplete_source()) {
      return source.make_failure(ErrorCode::kLostWrite, "is incomplete");
    }
    if (inode.has_untracked_writes() &&
        std::ranges::count(rename.saved_inode_ids(), inode.inode_id()) == 0) {
      return source.make_failure(ErrorCode::kWouldBlock, "is being spooled by another mount");
    }
    CAPFS_RETURN_IF_ERROR(set_entry(destination, &inode));
    if (is_directory(inode) && inode.parent_id() != destination.parent.inode_id()) {
      CAPFS_ASSIGN_OR_RETURN(const bool is_cycle, is_below(destination, inode));
      if (is_cycle) {
        return source.make_failure(ErrorCode::kInvalidArgument, "cannot move below itself");
      }
      inode.set_parent_id(destination.parent.inode_id());
      plan_.moves_directory = true;
    }
    if (!is_directory(inode) && source.parent.inode_id() != destination.parent.inode_id()) {
      if (inode.link_count() > 1) {
        record_linked_parent(destination.parent.inode_id(), inode);
      } else {
        inode.set_moved_parent_id(rename.records_parent() ? destination.parent.inode_id() : 0);
        inode.clear_linked_parent_ids();
        const int count = std::min<int>(ancestor_ids.size(), kMaxMovedAncestorCount);
        inode.mutable_moved_ancestor_ids()->Assign(ancestor_ids.begin(),
                                                   ancestor_ids.begin() + count);
      }
    }
    plan_.inodes.push_back(make_change(std::move(inode), Access::kChangeLinks));
    return {};
  }

  Result<bool> is_below(const Location& location, const Attributes& inode) const {
    if (!is_directory(inode)) return false;
    return is_in_subtree(store_, location.parent, inode.inode_id());
  }

  // Does not read the child, which may be on another shard.
  Result<Location> resolve_entry(InodeId parent_id, std::string_view name) const {
    CAPFS_RETURN_IF_ERROR(validate_name(name));
    Location location{.name = name};
    CAPFS_ASSIGN_OR_RETURN(location.parent, get_directory(store_, parent_id));
    location.entry = store_.find_entry(parent_id, name);
    if (!location.entry && !location.parent.incomplete_ranges().empty()) {
      return location.make_failure(ErrorCode::kLostWrite, "may have been created and lost");
    }
    return location;
  }

  Result<void> read_child(Location& location) const {
    if (!location.entry) return {};
    CAPFS_ASSIGN_OR_RETURN(location.child, store_.get_inode(location.entry->inode_id()));
    return {};
  }

  Result<Location> resolve(InodeId parent_id, std::string_view name) const {
    CAPFS_ASSIGN_OR_RETURN(Location location, resolve_entry(parent_id, name));
    CAPFS_RETURN_IF_ERROR(read_child(location));
    return location;
  }

  // Returns the child of `location` without that link, or with the link in the trash.
  Result<PlannedInode> make_unlinked(const Location& location, bool expects_directory,
                                     const proto::SessionRequest& request) {
    Attributes inode = *location.child;
    if (is_directory(inode) != expects_directory) {
      return expects_directory
                 ? location.make_failure(ErrorCode::kNotDirectory, "is not a directory")
                 : location.make_failure(ErrorCode::kIsDirectory, "is a directory");
    }
    if (expects_directory && !is_tree_removal(request) && store_.has_entries(inode.inode_id())) {
      return location.make_failure(ErrorCode::kDirectoryNotEmpty, "is not empty");
    }
    CAPFS_RETURN_IF_ERROR(
        plan_link_removal(store_, request, location.parent, location.name, inode, plan_));
    return make_change(std::move(inode), Access::kChangeLinks);
  }

  // A null `inode` removes the entry.
  Result<void> set_entry(const Location& location, const Attributes* inode) {
    if (count_visible_links(location.parent) == 0) {
      return location.make_failure(ErrorCode::kNotFound, "is in a removed directory");
    }
    PlannedEntry& planned = plan_.entries.emplace_back();
    planned.parent_id = location.parent.inode_id();
    planned.entry.set_name(std::string(location.name));
    if (inode != nullptr) {
      planned.entry.set_inode_id(inode->inode_id());
      planned.entry.set_type(inode->mode() & S_IFMT);
    }
    Attributes parent = location.parent;
    record_entry_change(location.name, time_, parent);
    add_inode_once(make_change(std::move(parent), Access::kChangeEntries));
    return {};
  }

  PlannedInode make_change(Attributes inode, Access access) const {
    *inode.mutable_change_time() = time_;
    return {.attributes = std::move(inode), .access = access, .is_modified = true};
  }

  void add_inode_once(PlannedInode inode) {
    const auto get_id = [](const PlannedInode& other) { return other.attributes.inode_id(); };
    if (std::ranges::count(plan_.inodes, get_id(inode), get_id) == 0) {
      plan_.inodes.push_back(std::move(inode));
    }
  }

  // Adds the inode that OperationReply::inode_id names.
  void add_subject(PlannedInode inode) {
    plan_.inode_id = inode.attributes.inode_id();
    plan_.inodes.push_back(std::move(inode));
  }

  const NamespaceView& store_;
  const proto::FileTime& time_;
  OperationPlan plan_;
};

}  // namespace

Result<OperationPlan> plan_operation(const NamespaceView& store,
                                     const proto::SessionRequest& request,
                                     const proto::FileTime& time) {
  Planner planner(store, time);
  CAPFS_RETURN_IF_ERROR(planner.add_operation(request));
  OperationPlan plan = planner.take_plan();
  CAPFS_RETURN_IF_ERROR(check_permissions(store, request, plan));
  // Only the leader plans a TrashOperation, so no old command depends on its result.
  if (request.records_links() || request.has_trash()) update_link_records(store, request, plan);
  CAPFS_RETURN_IF_ERROR(apply_retention_rules(store, request, plan));
  CAPFS_RETURN_IF_ERROR(apply_quota_rules(store, request, plan));
  return plan;
}

Attributes* find_planned_inode(OperationPlan& plan, InodeId inode_id) {
  for (PlannedInode& inode : plan.inodes) {
    if (inode.attributes.inode_id() == inode_id) return &inode.attributes;
  }
  return nullptr;
}

void record_entry_change(std::string_view name, const proto::FileTime& time, Attributes& parent) {
  parent.set_data_version(parent.data_version() + 1);
  *parent.mutable_modification_time() = time;
  if (name == kLostCreatesName) parent.clear_incomplete_ranges();
}

CapabilityBits get_shared_bits(uint32_t mode) {
  return S_ISDIR(mode) ? kCache | kList : kSharedBits;
}

proto::OperationReply make_error_reply(const Error& error) {
  proto::OperationReply reply;
  reply.set_error_code(static_cast<uint32_t>(error.code));
  reply.set_error_message(error.message);
  return reply;
}

Attributes make_name_attributes(const proto::DirectoryEntry& entry) {
  Attributes attributes;
  attributes.set_inode_id(entry.name_id());
  attributes.set_mode(entry.type());
  attributes.set_link_count(1);
  attributes.set_named_inode_id(entry.inode_id());
  return attributes;
}

Result<Attributes> get_directory(const NamespaceView& store, InodeId inode_id) {
  CAPFS_ASSIGN_OR_RETURN(Attributes inode, store.get_inode(inode_id));
  if (is_directory(inode)) return inode;
  return make_error(ErrorCode::kNotDirectory, "inode_id={} with mode={:#o} is not a directory",
                    inode_id, inode.mode());
}

Result<Attributes> get_regular_file(const NamespaceView& store, InodeId inode_id) {
  CAPFS_ASSIGN_OR_RETURN(Attributes inode, store.get_inode(inode_id));
  if (S_ISREG(inode.mode())) return inode;
  return make_error(is_directory(inode) ? ErrorCode::kIsDirectory : ErrorCode::kInvalidArgument,
                    "inode_id={} with mode={:#o} is not a regular file", inode_id, inode.mode());
}

}  // namespace capfs::files
