#include "fuse/handlers/caller_rights.h"

#include <linux/capability.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <iterator>
#include <sstream>

#include "fuse/caller/process_inspection.h"
#include "fuse/entries/directory_follower.h"
#include "protocol/caller_access.h"
#include "protocol/extended_attributes.h"
#include "protocol/set_id_bits.h"
#include "protocol/subscription.pb.h"
#include "protocol/trash.h"

namespace capfs::fuse {
namespace {

// Returns /proc/TID/status, or nothing for a hidden caller.
std::string read_status(uint32_t thread_id) {
  return can_inspect_thread(thread_id, geteuid()) ? read_thread_file(thread_id, "status") : "";
}

// Returns the rest of the line of `status` that starts with `label`.
std::istringstream find_status_field(const std::string& status, std::string_view label) {
  std::istringstream lines(status);
  for (std::string line; std::getline(lines, line);) {
    if (line.starts_with(label)) return std::istringstream(line.substr(label.size()));
  }
  return {};
}

UserRanges read_mapped_users(uint32_t thread_id) {
  UserRanges ranges;
  const std::string map = read_thread_file(thread_id, "uid_map");
  // The second column has the reader's IDs, unless the thread is in the reader's namespace.
  const bool is_own_namespace = map == read_thread_file(get_own_procfs_thread_id(), "uid_map");
  std::istringstream fields(map);
  for (uint32_t inner_uid = 0, outer_uid = 0, count = 0;
       fields >> inner_uid >> outer_uid >> count;) {
    proto::Caller::UserRange& range = *ranges.Add();
    range.set_first_uid(is_own_namespace ? inner_uid : outer_uid);
    range.set_count(count);
  }
  return ranges;
}

struct Credentials {
  // A capability applies only to the owners that the thread's user namespace maps.
  UserRanges get_overridden_owners(uint64_t capability_mask) const {
    return (capabilities & capability_mask) != 0 ? mapped_users : UserRanges();
  }
  // The capability counts only in the initial user namespace.
  bool has_global_capability(int capability) const {
    const UserRanges owners = get_overridden_owners(CAP_TO_MASK(capability));
    return owners.size() == 1 && owners[0].count() == UINT32_MAX;
  }

  bool is_hidden = false;
  std::vector<uint32_t> supplementary_gids;
  uint64_t capabilities = 0;
  UserRanges mapped_users;
};

// Of hidden callers, user 0 has every capability, and the others have none.
Credentials inspect_credentials(uint32_t thread_id, uint32_t uid) {
  const std::string status = read_status(thread_id);
  Credentials credentials{.is_hidden = status.empty()};
  if (credentials.is_hidden && uid == 0) {
    credentials.capabilities = UINT64_MAX;
    add_all_users(credentials.mapped_users);
    return credentials;
  }
  std::istringstream groups = find_status_field(status, "Groups:");
  credentials.supplementary_gids = {std::istream_iterator<uint32_t>(groups), {}};
  find_status_field(status, "CapEff:") >> std::hex >> credentials.capabilities;
  if (credentials.capabilities != 0) credentials.mapped_users = read_mapped_users(thread_id);
  return credentials;
}

Task<Credentials> read_credentials(EventLoop* loop, const fuse_in_header* header) {
  co_return co_await run_offloaded(*loop, WorkKind::kCompute,
                                   std::bind_front(inspect_credentials, header->pid, header->uid));
}

bool may_write_directory(const proto::Caller& caller, const Permissions& permissions) {
  proto::Attributes directory;
  directory.set_mode(permissions.mode);
  directory.set_uid(permissions.uid);
  directory.set_gid(permissions.gid);
  return check_caller_access(caller, directory, W_OK | X_OK).has_value();
}

// Gives a hidden `caller` the rights that it must have had, or may have, for `directory`.
void assume_rights(const Permissions& directory, proto::Caller& caller) {
  if ((directory.mode & (S_IWGRP | S_IXGRP)) == (S_IWGRP | S_IXGRP)) caller.add_gids(directory.gid);
  if (may_write_directory(caller, directory)) return;
  proto::Caller::UserRange& owner = *caller.add_writable_owners();
  owner.set_first_uid(directory.uid);
  owner.set_count(1);
}

}  // namespace

proto::Caller CallerRights::make_caller() const {
  proto::Caller caller;
  caller.set_uid(header_.uid);
  caller.add_gids(header_.gid);
  return caller;
}

Task<proto::Caller> CallerRights::read_caller(std::vector<Permissions> directories) const {
  Credentials credentials = co_await read_credentials(&loop_, &header_);
  proto::Caller caller = make_caller();
  *caller.mutable_overridden_owners() = credentials.get_overridden_owners(CAP_TO_MASK(CAP_FOWNER));
  *caller.mutable_writable_owners() =
      credentials.get_overridden_owners(CAP_TO_MASK(CAP_DAC_OVERRIDE));
  // The groups of the directories survive the truncation.
  std::vector<uint32_t>& gids = credentials.supplementary_gids;
  std::ranges::partition(gids, [&directories](uint32_t gid) {
    return std::ranges::count(directories, gid, &Permissions::gid) > 0;
  });
  gids.resize(std::min<size_t>(gids.size(), kMaxRemoverGroupCount));
  caller.mutable_gids()->Add(gids.begin(), gids.end());
  if (credentials.is_hidden) {
    for (const Permissions& directory : directories) assume_rights(directory, caller);
  }
  co_return caller;
}

template <typename Operation, typename Value>
Task<Result<Value>> CallerRights::execute_entry_change(
    Task<Result<Value>> (Client::*execute)(Operation), Operation operation,
    std::vector<Permissions> directories) const {
  const proto::Caller plain_caller = make_caller();
  std::optional<Result<Value>> result;
  if (std::ranges::all_of(directories, [&plain_caller](const Permissions& directory) {
        return may_write_directory(plain_caller, directory);
      })) {
    *operation.mutable_caller() = plain_caller;
    result = co_await (client_.*execute)(operation);
    if (!has_error(*result, ErrorCode::kNotPermitted) &&
        !has_error(*result, ErrorCode::kPermissionDenied)) {
      co_return *std::move(result);
    }
  }
  *operation.mutable_caller() = co_await read_caller(std::move(directories));
  if (result && operation.caller().SerializeAsString() == plain_caller.SerializeAsString()) {
    co_return *std::move(result);
  }
  co_return co_await (client_.*execute)(std::move(operation));
}

Task<Result<AttributesResult>> CallerRights::execute_attribute_change(
    proto::SetAttributesOperation operation, uint64_t capability_mask) const {
  if (header_.uid == 0) co_return co_await client_.set_attributes(std::move(operation));
  operation.mutable_caller()->set_uid(header_.uid);
  Result<AttributesResult> result = co_await client_.set_attributes(operation);
  if (!has_error(result, ErrorCode::kNotPermitted)) co_return result;
  const Credentials credentials = co_await read_credentials(&loop_, &header_);
  *operation.mutable_caller()->mutable_overridden_owners() =
      credentials.get_overridden_owners(capability_mask);
  if (operation.caller().overridden_owners().empty()) co_return result;
  co_return co_await client_.set_attributes(std::move(operation));
}

Task<Result<AttributesResult>> CallerRights::set_attributes(
    proto::SetAttributesOperation operation) const {
  const bool changes_owner = operation.has_uid() || operation.has_gid();
  const bool changes_time = operation.has_access_time() || operation.has_modification_time();
  if (!changes_owner && !changes_time && !operation.has_mode()) {
    return client_.set_attributes(std::move(operation));
  }
  uint64_t capability_mask = changes_owner ? CAP_TO_MASK(CAP_CHOWN) : CAP_TO_MASK(CAP_FOWNER);
  if (operation.accepts_writer()) capability_mask |= CAP_TO_MASK(CAP_DAC_OVERRIDE);
  if (operation.has_uid()) return change_owner(std::move(operation), capability_mask);
  return execute_attribute_change(std::move(operation), capability_mask);
}

Task<Result<AttributesResult>> CallerRights::change_owner(proto::SetAttributesOperation operation,
                                                          uint64_t capability_mask) const {
  const InodeId inode_id = operation.inode_id();
  CAPFS_CO_ASSIGN_OR_RETURN(
      const AttributesResult previous,
      co_await client_.get_attributes(inode_id, /*needs_directory_times=*/false));
  const bool has_new_owner = previous.attributes.uid() != operation.uid();
  Result<AttributesResult> result =
      co_await execute_attribute_change(std::move(operation), capability_mask);
  if (!result || !has_new_owner) co_return result;
  co_await client_.announce_move(inode_id, std::string(kOwnerAnnouncementName));
  // A result is valid only until the next wait. The change has taken effect, so no error fails it.
  Result<AttributesResult> current = co_await client_.get_attributes(inode_id);
  co_return current ? std::move(current) : std::move(result);
}

Task<std::optional<proto::SetAttributesOperation>> CallerRights::plan_privilege_clearing(
    proto::Attributes file, std::optional<bool> keeps_set_id_bits) const {
  const uint32_t mode = file.mode();
  bool clears_bits = (mode & (S_ISUID | S_ISGID)) != 0 && !keeps_set_id_bits.value_or(false);
  if (clears_bits && !keeps_set_id_bits) {
    const Credentials credentials = co_await read_credentials(&loop_, &header_);
    clears_bits = !credentials.has_global_capability(CAP_FSETID);
  }
  proto::SetAttributesOperation operation;
  operation.set_inode_id(file.inode_id());
  if (clears_bits && (clear_set_id_bits(mode) & S_ISGID) != 0) {
    const bool is_member = co_await is_group_member(file.gid());
    operation.set_clears_set_group_id(!is_member);
  }
  operation.set_clears_set_id_bits(
      clears_bits && (clear_set_id_bits(mode) != mode || operation.clears_set_group_id()));
  if (find_extended_attribute(file, kFileCapabilitiesName) != nullptr) {
    operation.mutable_extended_attribute()->set_name(std::string(kFileCapabilitiesName));
  }
  if (!operation.clears_set_id_bits() && !operation.has_extended_attribute())
    co_return std::nullopt;
  co_return operation;
}

Task<Result<void>> CallerRights::clear_privileges(InodeId inode_id,
                                                  std::optional<bool> keeps_set_id_bits) const {
  CAPFS_CO_ASSIGN_OR_RETURN(AttributesResult file, co_await client_.get_attributes(inode_id));
  auto operation = co_await plan_privilege_clearing(std::move(file.attributes), keeps_set_id_bits);
  if (operation) CAPFS_CO_RETURN_IF_ERROR(co_await client_.set_attributes(*std::move(operation)));
  co_return {};
}

Task<Result<AttributesResult>> CallerRights::set_attributes_as_owner(
    proto::SetAttributesOperation operation) const {
  *operation.mutable_caller() = co_await read_caller(std::vector<Permissions>());
  co_return co_await client_.set_attributes(std::move(operation));
}

Task<Result<EntryResult>> CallerRights::create_entry(proto::CreateOperation operation,
                                                     Permissions parent) const {
  return execute_entry_change(&Client::create, std::move(operation), {parent});
}

Task<Result<EntryResult>> CallerRights::link_entry(proto::LinkOperation operation,
                                                   Permissions parent) const {
  return execute_entry_change(&Client::link, std::move(operation), {parent});
}

Task<Result<void>> CallerRights::remove_entry(proto::RemoveOperation operation,
                                              Permissions parent) const {
  return execute_entry_change(&Client::remove, std::move(operation), {parent});
}

Task<Result<void>> CallerRights::rename_entry(proto::RenameOperation operation,
                                              std::vector<Permissions> directories) const {
  return execute_entry_change(&Client::rename, std::move(operation), std::move(directories));
}

Task<Result<void>> CallerRights::check_access(proto::Attributes inode, uint32_t access_mode) const {
  const Credentials credentials = co_await read_credentials(&loop_, &header_);
  if (credentials.is_hidden) co_return {};
  proto::Caller caller = make_caller();
  caller.mutable_gids()->Add(credentials.supplementary_gids.begin(),
                             credentials.supplementary_gids.end());
  uint64_t capability_mask = CAP_TO_MASK(CAP_DAC_OVERRIDE);
  if ((access_mode & W_OK) == 0) capability_mask |= CAP_TO_MASK(CAP_DAC_READ_SEARCH);
  *caller.mutable_writable_owners() = credentials.get_overridden_owners(capability_mask);
  co_return check_caller_access(caller, inode, access_mode);
}

Task<Result<void>> CallerRights::check_access(InodeId directory_id, uint32_t access_mode) const {
  CAPFS_CO_ASSIGN_OR_RETURN(
      AttributesResult directory,
      co_await client_.get_attributes(directory_id, /*needs_directory_times=*/false));
  co_return co_await check_access(std::move(directory.attributes), access_mode);
}

Task<bool> CallerRights::is_group_member(uint32_t gid) const {
  if (gid == header_.gid) co_return true;
  const proto::Subscriber caller = co_await read_subscriber();
  co_return std::ranges::count(caller.gids(), gid) > 0;
}

Task<proto::Subscriber> CallerRights::read_subscriber() const {
  const Credentials credentials = co_await read_credentials(&loop_, &header_);
  const std::vector<uint32_t>& gids = credentials.supplementary_gids;
  proto::Subscriber subscriber;
  subscriber.set_uid(header_.uid);
  subscriber.add_gids(header_.gid);
  subscriber.mutable_gids()->Add(gids.begin(), gids.end());
  co_return subscriber;
}

Task<proto::Remover> CallerRights::read_remover() const {
  const proto::Subscriber caller = co_await read_subscriber();
  proto::Remover remover;
  remover.set_uid(caller.uid());
  *remover.mutable_gids() = caller.gids();
  remover.mutable_gids()->Truncate(std::min(caller.gids_size(), kMaxRemoverGroupCount));
  const Credentials credentials = co_await read_credentials(&loop_, &header_);
  remover.set_is_privileged(credentials.has_global_capability(CAP_DAC_OVERRIDE));
  co_return remover;
}

}  // namespace capfs::fuse
