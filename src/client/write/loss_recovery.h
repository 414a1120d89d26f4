#pragma once

#include "client/namespace_operations.h"
#include "client/surrender.h"

namespace capfs {

// Ends the incomplete state of files and directories. See journal/recovery-and-retries.md.
class LossRecovery {
 public:
  LossRecovery(InodeTable& inodes, NamespaceOperations& names, CapabilitySurrender& surrender)
      : inodes_(inodes), names_(names), surrender_(surrender) {}

  // See Client::recover().
  Task<Result<RecoveryResult>> recover_file(RecoveryRequest request);

  // Runs `add_name`, which returns the task that adds an entry to `parent_id`. If that directory is
  // incomplete but was cleaned, a job is being repeated there, so this removes the marker and runs
  // the task again.
  template <typename AddName>
  std::invoke_result_t<AddName> add_entry(InodeId parent_id, AddName add_name) {
    auto result = co_await add_name();
    if (has_error(result, ErrorCode::kLostWrite) && co_await is_directory_cleaned(parent_id)) {
      CAPFS_CO_RETURN_IF_ERROR(co_await remove_marker(parent_id));
      result = co_await add_name();
    }
    co_return result;
  }

  // Also removes a directory whose only entry is the marker of lost creates.
  Task<Result<void>> remove_entry(proto::RemoveOperation operation);

 private:
  // True if an entry was removed since the loss, or none is left to remove.
  Task<bool> is_directory_cleaned(InodeId directory_id);
  Task<bool> has_only_marker(InodeId directory_id);
  // Succeeds if there is none.
  Task<Result<void>> remove_marker(InodeId directory_id);
  // Fails with kBusy or kNotFound unless the entry names `file`, and that has not changed.
  Task<Result<void>> remove_unchanged_file(InodeId parent_id, std::string name,
                                           proto::Attributes file);

  InodeTable& inodes_;
  NamespaceOperations& names_;
  CapabilitySurrender& surrender_;
};

}  // namespace capfs
