#pragma once

#include "backup/file_restorer.h"

namespace capfs {

// As set_quota_limits().
using QuotaSetter = std::function<Task<Result<void>>(InodeId, proto::QuotaLimits)>;

// Recreates a tree of a backup through a client, many entries at a time, and continues the work of
// an interrupted restore. Nobody else may use the tree. The constructor's arguments must outlive
// it.
class TreeRestorer {
 public:
  TreeRestorer(EventLoop& loop, CatalogReader& catalog, Client& client, FileRestorer& files,
               const QuotaSetter& set_quota, BackupProgress& progress)
      : loop_(loop),
        catalog_(catalog),
        client_(client),
        files_(files),
        set_quota_(set_quota),
        progress_(progress) {}

  // Restores the backup's inode `saved_id` as `name` in `parent`. `path` is its final path.
  Task<Result<void>> restore_tree(proto::Attributes parent, std::string name, InodeId saved_id,
                                  std::string path);
  // The limits of the restored directories. They are not set, because they would refuse the restore
  // of a full directory.
  const std::map<InodeId, proto::QuotaLimits>& get_quotas() const { return quotas_; }

 private:
  struct SavedEntry {
    std::string name;
    InodeId inode_id = 0;
    std::string path;
  };
  struct Directory {
    InodeId inode_id = 0;
    proto::Attributes saved;
    std::string path;
    bool is_new = false;
    bool is_write_once = false;  // The present policy, which new files take.
    size_t job_count = 0;
    std::vector<SavedEntry> deferred_files;  // They need the other policy.
  };
  using DirectoryPointer = std::shared_ptr<Directory>;
  struct Job {
    DirectoryPointer directory;
    std::optional<SavedEntry> entry{};  // If it is unset, the job lists a page of the directory.
    std::optional<int> page_index{};
  };
  // An inode with several links.
  struct LinkedInode {
    explicit LinkedInode(EventLoop& loop) : lock(loop, 1) {}
    Semaphore lock;
    InodeId restored_id = 0;
  };

  void add_job(Job job);
  Task<> run_worker();
  Task<Result<void>> run_job(Job job);
  Task<Result<void>> list_entries(DirectoryPointer directory, std::optional<int> page_index);
  Task<Result<void>> restore_entry(DirectoryPointer directory, SavedEntry entry);
  Task<Result<void>> start_directory(EntryLocation location, proto::Attributes saved,
                                     std::string path, bool may_exist);
  Task<Result<void>> restore_link(EntryLocation location, proto::Attributes saved, bool may_exist);
  Task<Result<void>> set_policy(DirectoryPointer directory, bool is_write_once);
  Task<Result<void>> finish_directory(DirectoryPointer directory);

  EventLoop& loop_;
  CatalogReader& catalog_;
  Client& client_;
  FileRestorer& files_;
  const QuotaSetter& set_quota_;
  BackupProgress& progress_;
  std::vector<Job> jobs_;  // A stack, which keeps few directories unfinished.
  size_t worker_count_ = 0;
  Condition workers_finished_{loop_};
  std::map<InodeId, LinkedInode> linked_inodes_;
  std::map<InodeId, proto::QuotaLimits> quotas_;
  Result<void> result_;  // The first error.
  TaskScope workers_;
};

}  // namespace capfs
