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
  // Clears the set-ID bits as Linux does before a write by a caller without CAP_FSETID.
  Task<Result<void>> clear_privileges(InodeId inode_id) const;
  // False for a supplementary group of a hidden caller.
  Task<bool> is_group_member(uint32_t gid) const;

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

// Reads CAP_FSETID from /proc, so it may block. The capability counts only in the initial user
// namespace. Of hidden callers, user 0 has it.
bool can_keep_set_id_bits(uint32_t thread_id, uint32_t uid);

// For an allocation, the kernel clears only the set-ID bits of its cached mode. This
// clears those of the file, unless `caller` has CAP_FSETID.
Task<Result<void>> clear_uncached_set_id_bits(EventLoop* loop, Client* client, InodeId inode_id,
                                              fuse_in_header caller);

}  // namespace capfs::fuse
