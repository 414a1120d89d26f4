#pragma once

#include "client/namespace_operations.h"
#include "client/write/file_writer.h"

namespace capfs {

// Makes a rename publish only durable data: it first commits this client's buffered writes and
// batched creates in the source, at any depth. See journal/durable-renames.md.
class RenamePublisher {
 public:
  using OpenFiles = std::map<FileHandle, std::shared_ptr<OpenFile>>;

  RenamePublisher(EventLoop& loop, SessionTable& sessions, const OpenFiles& open_files,
                  InodeTable& inodes, NamespaceOperations& names, CreateBatcher& batcher,
                  const FileWriter& writer, Flusher& flusher, CapabilityReleaser& releaser,
                  const ClientOptions& options)
      : loop_(loop),
        sessions_(sessions),
        open_files_(open_files),
        inodes_(inodes),
        names_(names),
        batcher_(batcher),
        writer_(writer),
        flusher_(flusher),
        releaser_(releaser),
        options_(options) {}

  // Fails without an effect with kNoSpace, or with kLostWrite if such a write or create is lost.
  Task<Result<void>> rename(proto::RenameOperation operation);
  // True while an inode is incomplete after a loss of this client or of its mount's earlier ones.
  Task<Result<bool>> has_remaining_loss();
  // NamespaceOperations::record_sync() for the files without an extent or an unsaved write that
  // this client writes or has recently written, and that may be in that directory or its tree.
  Task<Result<void>> record_syncs(InodeId directory_id, bool is_recursive = true);

 private:
  Task<> record_sync(InodePointer file, Result<void>* combined_result);
  // has_remaining_loss() for this process alone.
  Task<Result<bool>> has_own_loss();
  // For the source of `following_rename`, it may return before a commit's reply, and makes that
  // operation depend on the commit.
  Task<Result<void>> save_entry(InodeId parent_id, std::string name,
                                proto::RenameOperation* following_rename);
  Task<Result<void>> save_directory(InodeId directory_id);
  Task<Result<void>> save_file(InodePointer file);
  Task<> save_mapped_pages(InodePointer file);
  // Returns false only if the held capabilities prove that no name of `file` is in that tree.
  bool may_be_below(const CachedInode& file, InodeId directory_id) const;
  // Fails if the tree has an inode that is incomplete after a loss of this mount, or one of
  // `recent_ids`, which have lost writes during the call.
  Task<Result<void>> check_losses(InodeId directory_id, std::set<InodeId> recent_ids);
  // Forgets the loss and returns false if the inode was since removed, recovered or rewritten.
  Task<Result<bool>> confirm_loss(InodeId inode_id);

  EventLoop& loop_;
  SessionTable& sessions_;
  const OpenFiles& open_files_;
  InodeTable& inodes_;
  NamespaceOperations& names_;
  CreateBatcher& batcher_;
  const FileWriter& writer_;
  Flusher& flusher_;
  CapabilityReleaser& releaser_;
  const ClientOptions& options_;
};

}  // namespace capfs
