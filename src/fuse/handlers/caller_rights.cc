#include "fuse/handlers/caller_rights.h"

#include <linux/capability.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <iterator>
#include <sstream>

#include "fuse/caller/process_inspection.h"
#include "fuse/entries/directory_follower.h"
#include "protocol/extended_attributes.h"
#include "protocol/set_id_bits.h"
#include "protocol/subscription.pb.h"
#include "protocol/trash.h"

namespace capfs::fuse {
namespace {

// Returns the rest of the line of /proc/TID/status that starts with `label`.
std::istringstream read_status_field(uint32_t thread_id, std::string_view label) {
  if (!can_inspect_thread(thread_id, geteuid())) return {};
  std::istringstream status(read_thread_file(thread_id, "status"));
  for (std::string line; std::getline(status, line);) {
    if (line.starts_with(label)) return std::istringstream(line.substr(label.size()));
  }
  return {};
}

// A capability applies only to the owners that the thread's user namespace maps.
proto::Caller read_overridden_owners(uint32_t thread_id, uint64_t capability_mask) {
  proto::Caller caller;
  uint64_t capabilities = 0;
  read_status_field(thread_id, "CapEff:") >> std::hex >> capabilities;
  if ((capabilities & capability_mask) == 0) return caller;
  const std::string map = read_thread_file(thread_id, "uid_map");
  // The second column has the reader's IDs, unless the thread is in the reader's namespace.
  const bool is_own_namespace = map == read_thread_file(get_own_procfs_thread_id(), "uid_map");
  std::istringstream fields(map);
  for (uint32_t inner_uid = 0, outer_uid = 0, count = 0;
       fields >> inner_uid >> outer_uid >> count;) {
    proto::Caller::UserRange& range = *caller.add_overridden_owners();
    range.set_first_uid(is_own_namespace ? inner_uid : outer_uid);
    range.set_count(count);
  }
  return caller;
}

std::vector<uint32_t> read_supplementary_groups(uint32_t thread_id) {
  std::istringstream groups = read_status_field(thread_id, "Groups:");
  return {std::istream_iterator<uint32_t>(groups), {}};
}

// The capability counts only in the initial user namespace. Of hidden callers, user 0 has it.
bool has_global_capability(uint32_t thread_id, uint32_t uid, int capability) {
  if (!can_inspect_thread(thread_id, geteuid())) return uid == 0;
  const proto::Caller caller = read_overridden_owners(thread_id, CAP_TO_MASK(capability));
  return caller.overridden_owners_size() == 1 && caller.overridden_owners(0).count() == UINT32_MAX;
}

}  // namespace

template <typename Operation, typename Value>
Task<Result<Value>> CallerRights::execute_change(Task<Result<Value>> (Client::*execute)(Operation),
                                                 Operation operation,
                                                 uint64_t capability_mask) const {
  if (header_.uid == 0) co_return co_await (client_.*execute)(std::move(operation));
  operation.mutable_caller()->set_uid(header_.uid);
  Result<Value> result = co_await (client_.*execute)(operation);
  if (!has_error(result, ErrorCode::kNotPermitted)) co_return result;
  const proto::Caller privileges =
      co_await run_offloaded(loop_, WorkKind::kCompute,
                             std::bind_front(read_overridden_owners, header_.pid, capability_mask));
  if (privileges.overridden_owners().empty()) co_return result;
  operation.mutable_caller()->MergeFrom(privileges);
  co_return co_await (client_.*execute)(std::move(operation));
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
  return execute_change(&Client::set_attributes, std::move(operation), capability_mask);
}

Task<Result<AttributesResult>> CallerRights::change_owner(proto::SetAttributesOperation operation,
                                                          uint64_t capability_mask) const {
  const InodeId inode_id = operation.inode_id();
  CAPFS_CO_ASSIGN_OR_RETURN(
      const AttributesResult previous,
      co_await client_.get_attributes(inode_id, /*needs_directory_times=*/false));
  const bool has_new_owner = previous.attributes.uid() != operation.uid();
  Result<AttributesResult> result =
      co_await execute_change(&Client::set_attributes, std::move(operation), capability_mask);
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
    clears_bits = !co_await run_offloaded(
        loop_, WorkKind::kCompute,
        std::bind_front(has_global_capability, header_.pid, header_.uid, CAP_FSETID));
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
  return execute_change(&Client::set_attributes, std::move(operation), CAP_TO_MASK(CAP_FOWNER));
}

Task<Result<void>> CallerRights::remove_entry(proto::RemoveOperation operation) const {
  return execute_change(&Client::remove, std::move(operation), CAP_TO_MASK(CAP_FOWNER));
}

Task<Result<void>> CallerRights::rename_entry(proto::RenameOperation operation) const {
  return execute_change(&Client::rename, std::move(operation), CAP_TO_MASK(CAP_FOWNER));
}

Task<bool> CallerRights::is_group_member(uint32_t gid) const {
  if (gid == header_.gid) co_return true;
  const proto::Subscriber caller = co_await read_subscriber();
  co_return std::ranges::count(caller.gids(), gid) > 0;
}

Task<proto::Subscriber> CallerRights::read_subscriber() const {
  const std::vector<uint32_t> gids = co_await run_offloaded(
      loop_, WorkKind::kCompute, std::bind_front(read_supplementary_groups, header_.pid));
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
  remover.set_is_privileged(co_await run_offloaded(
      loop_, WorkKind::kCompute,
      std::bind_front(has_global_capability, header_.pid, header_.uid, CAP_DAC_OVERRIDE)));
  co_return remover;
}

}  // namespace capfs::fuse
