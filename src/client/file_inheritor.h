#pragma once

#include <map>

#include "client/file_locks.h"
#include "client/inode_table.h"

namespace capfs {

// Gives a new client the open files of its predecessor on the same mount, and takes their pins and
// locks from the predecessor's sessions before those are closed.
class FileInheritor {
 public:
  FileInheritor(InodeTable& inodes, FileLocks& locks) : inodes_(inodes), locks_(locks) {}

  // Call before the loop starts. The file counts as having lost the locks of `restored` until the
  // shard has moved them.
  Result<std::shared_ptr<OpenFile>> restore_file(const RestoredHandle& restored);
  // See SessionListener.
  Task<Result<void>> inherit_files(Session* session,
                                   std::vector<proto::SessionHandle> predecessors);

 private:
  struct Item {
    std::shared_ptr<OpenFile> file;
    std::optional<LockOwner> lock_owner;
  };

  Task<> inherit_items(Session* session, proto::SessionHandle predecessor,
                       std::span<const Item> items);
  void apply_reply(std::span<const Item> items, const proto::OperationReply& reply);

  InodeTable& inodes_;
  FileLocks& locks_;
  std::map<ShardId, std::vector<Item>> items_;
};

}  // namespace capfs
