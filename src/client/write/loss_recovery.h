#pragma once

#include "client/capability_releaser.h"
#include "client/namespace_operations.h"
#include "client/open_file.h"

namespace capfs {

// See Client::add_incomplete_ranges().
Task<Result<void>> commit_incomplete_ranges(std::shared_ptr<OpenFile> file, RangeSet ranges);

// Ends the incomplete state of files and directories. See journal/recovery-and-retries.md.
class LossRecovery {
 public:
  LossRecovery(InodeTable& inodes, MetadataFetcher& metadata, NamespaceOperations& names,
               CapabilityReleaser& releaser)
      : inodes_(inodes), metadata_(metadata), names_(names), releaser_(releaser) {}

  // See Client::recover().
  Task<Result<RecoveryResult>> recover_file(RecoveryRequest request);

  // Makes those of `files` complete again whose sessions had ended before this client could close
  // them.
  void start_recovery(SessionTable& sessions, std::vector<SyncedFile> files) {
    if (!files.empty()) tasks_.spawn(recover_synced_files(&sessions, std::move(files)));
  }

  // Also removes a directory whose only entry is the marker of lost creates.
  Task<Result<void>> remove_entry(proto::RemoveOperation operation);

 private:
  // Fails with kStaleFill or kBusy if the file has changed meanwhile.
  Task<Result<RecoveryResult>> recover_current_version(RecoveryRequest request);
  Task<> recover_synced_files(SessionTable* sessions, std::vector<SyncedFile> files);
  Task<Result<void>> recover_synced_file(SyncedFile file);
  Task<bool> has_only_marker(InodeId directory_id);
  // Succeeds if there is none.
  Task<Result<void>> remove_marker(InodeId directory_id);
  // Fails with kBusy or kNotFound unless the entry names `file`, and that has not changed.
  Task<Result<void>> remove_unchanged_file(InodeId parent_id, std::string name,
                                           proto::Attributes file);

  InodeTable& inodes_;
  MetadataFetcher& metadata_;
  NamespaceOperations& names_;
  CapabilityReleaser& releaser_;
  TaskScope tasks_;
};

}  // namespace capfs
