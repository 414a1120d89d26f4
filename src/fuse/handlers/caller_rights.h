#pragma once

// The kernel checks permissions against the attributes that it has cached, and before the change
// waits at its shard. These functions name the caller, so that the shard repeats the check.

#include "client/client.h"
#include "fuse/channel/request.h"
#include "fuse/nodes/node_state.h"

namespace capfs::fuse {

class CallerRights {
 public:
  // `request` must outlive the tasks.
  CallerRights(EventLoop& loop, Client& client, const Request& request)
      : loop_(loop), client_(client), header_(request.get_header()) {}

  // With accepts_writer in `operation`, CAP_DAC_OVERRIDE suffices too.
  Task<Result<AttributesResult>> set_attributes(proto::SetAttributesOperation operation) const;
  // For a change that always requires the owner or CAP_FOWNER, also of user 0.
  Task<Result<AttributesResult>> set_attributes_as_owner(
      proto::SetAttributesOperation operation) const;

  // `parent` and `directories` are what the kernel was told about the directories that the change
  // writes. A hidden caller is assumed to have the rights that they require.
  Task<Result<EntryResult>> create_entry(proto::CreateOperation operation,
                                         Permissions parent) const;
  Task<Result<EntryResult>> link_entry(proto::LinkOperation operation, Permissions parent) const;
  Task<Result<void>> remove_entry(proto::RemoveOperation operation, Permissions parent) const;
  Task<Result<void>> rename_entry(proto::RenameOperation operation,
                                  std::vector<Permissions> directories) const;
  // As access(), for a command that the kernel does not check. Succeeds for a hidden caller.
  Task<Result<void>> check_access(proto::Attributes inode, uint32_t access_mode) const;
  Task<Result<void>> check_access(InodeId directory_id, uint32_t access_mode) const;

  // The kernel leaves the removal of set-ID bits and file capabilities to the daemon. For a change
  // of the content, these do what Linux does. `keeps_set_id_bits` means that the caller has
  // CAP_FSETID; without a value, /proc decides.
  Task<Result<void>> clear_privileges(InodeId inode_id,
                                      std::optional<bool> keeps_set_id_bits) const;
  // Returns nullopt if `file` has nothing to clear.
  Task<std::optional<proto::SetAttributesOperation>> plan_privilege_clearing(
      proto::Attributes file, std::optional<bool> keeps_set_id_bits) const;

  // False for a supplementary group of a hidden caller.
  Task<bool> is_group_member(uint32_t gid) const;
  // Without the supplementary groups of a hidden caller.
  Task<proto::Subscriber> read_subscriber() const;
  Task<proto::Remover> read_remover() const;

 private:
  // Resumes when the other mounts that use the inode have given their kernels the new owner.
  Task<Result<AttributesResult>> change_owner(proto::SetAttributesOperation operation,
                                              uint64_t capability_mask) const;
  // Reads the caller's capabilities only after a refusal, and repeats the change if it has one of
  // `capability_mask`.
  Task<Result<AttributesResult>> execute_attribute_change(proto::SetAttributesOperation operation,
                                                          uint64_t capability_mask) const;
  // Reads the caller's groups and capabilities only if `directories` or a refusal require them.
  template <typename Operation, typename Value>
  Task<Result<Value>> execute_entry_change(Task<Result<Value>> (Client::*execute)(Operation),
                                           Operation operation,
                                           std::vector<Permissions> directories) const;
  // With the user and the primary group only.
  proto::Caller make_caller() const;
  Task<proto::Caller> read_caller(std::vector<Permissions> directories) const;

  EventLoop& loop_;
  Client& client_;
  const fuse_in_header& header_;
};

}  // namespace capfs::fuse
