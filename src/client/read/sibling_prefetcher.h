#pragma once

#include "client/inode_table.h"
#include "client/read/file_reader.h"
#include "client/read/prefetch_budget.h"

namespace capfs {

// Prefetches the capabilities and the data of the files next to those that are used, as long as
// enough of the earlier prefetches were used. See journal/sibling-prefetch.md.
class SiblingPrefetcher {
 public:
  SiblingPrefetcher(EventLoop& loop, InodeTable& inodes, FileReader& reader, Metrics& metrics,
                    const ClientOptions& options);

  // Call when `directory` is listed. Lookups of its entries usually follow.
  void handle_listing(CachedInode& directory);
  // Call before `lookup` is sent. Sets `lookup.siblings()` if the budget and the latency of
  // earlier such lookups allow it. The caller destroys the result when the reply has arrived.
  [[nodiscard]] std::shared_ptr<void> request_siblings(CachedInode& parent,
                                                       proto::LookupOperation& lookup);
  // Call while the successful `reply` to `lookup` is processed.
  void apply_siblings(CachedInode& parent, const proto::LookupOperation& lookup,
                      const proto::OperationReply& reply);
  // Call when a lookup of `child` is served from the cache.
  void handle_lookup_hit(const InodePointer& child);
  // Starts to fetch a small file, and possibly the next ones, at its first read-only open.
  void handle_open(const InodePointer& inode);

  // The rest is also for the TreePrefetcher.
  proto::LookupOperation::Siblings make_sibling_request() const;
  // Caches the siblings in `reply`, which follow `after_name`. Returns the newly granted ones.
  std::vector<const proto::DirectoryEntry*> apply_entries(CachedInode& parent,
                                                          const std::string& after_name,
                                                          const proto::OperationReply& reply);
  // Counts the first lookup of each regular file.
  uint64_t get_file_lookup_count() const { return file_lookup_count_; }

 private:
  // Starts to fetch a small file if an open has followed most such lookups.
  void handle_first_lookup(const InodePointer& inode);
  // For a sibling on another shard, usually a directory. The reply had only its entry.
  void start_remote_grant(InodeId inode_id);
  void prefetch_following_files(const CachedInode& inode, bool was_prefetched);
  // Returns false if `inode` is no small file that can be read at this moment.
  bool start_fetch(const InodePointer& inode);
  Task<> fetch_file(FillToken token, Semaphore::Permit permit);

  EventLoop& loop_;
  InodeTable& inodes_;
  FileReader& reader_;
  const ClientOptions& options_;
  Counter& granted_count_;
  Counter& used_grant_count_;
  Counter& fetched_count_;
  Counter& used_fetch_count_;
  PrefetchBudget grant_budget_;
  PrefetchBudget data_budget_;
  PrefetchBudget lookup_fetch_budget_;
  uint64_t file_lookup_count_ = 0;
  // The lookups that needed the authority, each of which decays with its age at `last_miss_time_`.
  double recent_miss_count_ = 0;
  TimePoint last_miss_time_{};
  // First lookups of a file since the last first open. Programs such as find open nothing.
  uint32_t unopened_count_ = 0;
  // Of the lookups with siblings. Shared with their callers, which may outlive the prefetcher.
  struct LookupTimes {
    std::multiset<TimePoint> running_start_times;
    TimePoint pause_end_time;
  };
  std::shared_ptr<LookupTimes> lookup_times_ = std::make_shared<LookupTimes>();
  Semaphore remote_grant_slots_;
  Semaphore fetch_slots_;
  TaskScope tasks_;
};

}  // namespace capfs
