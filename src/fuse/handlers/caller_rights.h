#pragma once

// The kernel checks ownership against the owner that it has cached, and before the change waits at
// its shard. These functions name the caller, so that the shard repeats the check.

#include "client/client.h"
#include "fuse/channel/request.h"

namespace capfs::fuse {

class CallerRights {
 public:
  // `request` must outlive the tasks.
  CallerRights(EventLoop& loop, Client& client, const Request& request)
      : loop_(loop), client_(client), header_(request.get_header()) {}

  // With accepts_writer in `operation`, CAP_DAC_OVERRIDE suffices too.
  Task<Result<AttributesResult>> set_attributes(proto::SetAttributesOperation operation) const;
  // For a change that always requires the owner or CAP_FOWNER.
  Task<Result<AttributesResult>> set_attributes_as_owner(
      proto::SetAttributesOperation operation) const;
  Task<Result<void>> remove_entry(proto::RemoveOperation operation) const;
  Task<Result<void>> rename_entry(proto::RenameOperation operation) const;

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
  template <typename Operation, typename Value>
  Task<Result<Value>> execute_change(Task<Result<Value>> (Client::*execute)(Operation),
                                     Operation operation, uint64_t capability_mask) const;

  EventLoop& loop_;
  Client& client_;
  const fuse_in_header& header_;
};

}  // namespace capfs::fuse
