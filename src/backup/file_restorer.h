#pragma once

#include "backup/catalog.h"
#include "backup/progress.h"
#include "client/client.h"

namespace capfs {

// A name in the cluster into which a backup is restored.
struct EntryLocation {
  InodeId parent_id = 0;
  std::string name;
};

// Returns nullopt if the name is absent. Only the inode ID and the type are certain.
Task<Result<std::optional<proto::Attributes>>> find_entry(Client* client, EntryLocation location);
// Gives the new inode the mode, owner, link target and device of `saved`.
Task<Result<proto::Attributes>> create_entry(Client* client, EntryLocation location,
                                             proto::Attributes saved);
Task<Result<void>> link_entry(Client* client, EntryLocation location, InodeId inode_id);
// Succeeds if the name is absent. Fails if it has another inode than a nonzero `expected_id`.
Task<Result<void>> remove_entry(Client* client, EntryLocation location, bool is_directory = false,
                                InodeId expected_id = 0);
// Sets the extended attributes and the policy, and then the owner, the mode and the times.
Task<Result<void>> restore_attributes(Client* client, InodeId inode_id, proto::Attributes saved);

// For the inodes of a backup.
bool has_lost_creates(const CatalogReader& catalog, const proto::Attributes& directory);
bool is_lost_creates_marker(std::string_view name, const proto::Attributes& inode);
// Makes the directory incomplete, unless it has the marker's name.
Task<Result<void>> mark_lost_creates(Client* client, InodeId directory_id, proto::Attributes saved);
bool has_saved_size_and_time(const proto::Attributes& file, const proto::Attributes& saved);

// Restores the inodes that are not directories. The constructor's arguments must outlive it.
class FileRestorer {
 public:
  FileRestorer(Repository& repository, BlobStore& blobs, CatalogReader& catalog, Client& client,
               BackupProgress& progress);

  // `handle` has the lock of the staging directory. Call it before any function below.
  void set_lock(InodeId inode_id, FileHandle handle) { lock_ = {inode_id, handle}; }
  // Succeeds only if the lock was held from the start of the restore until after this call began.
  Task<Result<void>> check_lock();
  // Removes an entry that an interrupted restore has left unfinished, and which had `inode_id`
  // before this call. Never removes what a later owner of the lock has built.
  Task<Result<void>> remove_unfinished_entry(EntryLocation location, InodeId inode_id);
  // With `may_exist`, keeps a file that an interrupted restore has finished, and replaces another.
  Task<Result<InodeId>> restore_file(EntryLocation location, proto::Attributes saved,
                                     bool may_exist);
  uint64_t get_incomplete_file_count() const { return incomplete_file_count_; }

 private:
  struct OutputFile {
    FileHandle handle = 0;
    uint64_t size = 0;
    RangeSet incomplete_ranges;
    bool has_lost_chunk = false;
  };

  Task<Result<bool>> is_restored(InodeId inode_id, const proto::Attributes* saved);
  Task<Result<void>> write_content(FileHandle handle, const proto::Attributes* saved);
  Task<Result<void>> write_extents(OutputFile* file, std::span<const proto::Extent> extents);
  // Leaves `data` empty for a chunk that the cluster had lost before the backup.
  Task<Result<void>> read_extent(const proto::Extent* extent, Buffer* data);

  Repository& repository_;
  BlobStore& blobs_;
  CatalogReader& catalog_;
  Client& client_;
  BackupProgress& progress_;
  Semaphore read_memory_;
  std::pair<InodeId, FileHandle> lock_;
  uint64_t incomplete_file_count_ = 0;
};

}  // namespace capfs
