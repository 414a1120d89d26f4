#pragma once

#include "base/async.h"
#include "client/client.h"
#include "client/link_finder.h"
#include "protocol/trash.pb.h"

namespace capfs {

// One command of one user on the trash of a directory that the user may read. A user sees only the
// entries that it has removed or owns, unless it is privileged, and needs write and search
// permission on the directory to change them. `client` must outlive it.
class TrashManager {
 public:
  TrashManager(EventLoop& loop, Client& client, proto::Remover user, InodeId directory_id);

  // The serialized result has at most about `max_bytes`.
  Task<Result<proto::TrashCommandResult>> list_entries(std::string after_name, size_t max_bytes);
  // A directory becomes visible only after its content, so a repetition resumes an interrupted
  // call. An entry that a shard refuses stays in the trash. The result's `entries` are the first of
  // those, and the name of each is its path below the directory.
  Task<Result<proto::TrashCommandResult>> restore_entries(proto::TrashCommand::Restores restores);
  // Ends the retention. The servers purge the entries later.
  Task<Result<void>> expire_entries(proto::TrashCommand::Purges purges);

 private:
  // Runs tasks concurrently while `slots` has a free unit, and otherwise in the caller.
  class TaskGroup;

  bool is_visible(const proto::DirectoryEntry& entry) const;
  Task<Result<void>> check_write_access();
  // Fails with kNotFound unless the entry is visible.
  Task<Result<proto::DirectoryEntry>> find_entry(std::string trash_name);
  Task<Result<void>> restore_named_entry(proto::TrashCommand::Restore restore);
  Task<Result<void>> restore_entry(InodeId parent_id, proto::DirectoryEntry entry, std::string name,
                                   std::string parent_path);
  // Skips an entry whose name is in use.
  Task<Result<void>> restore_child(InodeId parent_id, proto::DirectoryEntry entry,
                                   std::string parent_path);
  // Restores what the process that removed the trash entry `directory` took from it before.
  Task<Result<void>> restore_children(proto::DirectoryEntry directory, std::string path);
  Task<Result<void>> expire_entry(std::string trash_name);

  EventLoop& loop_;
  Client& client_;
  const proto::Remover user_;
  const InodeId directory_id_;
  Semaphore slots_;
  LinkFinder link_finder_;
  std::vector<std::string> refused_paths_;
  uint64_t earliest_removal_ns_ = 0;
  bool includes_other_processes_ = false;
  uint64_t restored_count_ = 0;
  uint64_t skipped_count_ = 0;
};

}  // namespace capfs
