#pragma once

#include <deque>

#include "client/read/sibling_prefetcher.h"

namespace capfs {

// A program that enters many cold directories waits for two or three round trips in each. This
// class then requests the entries of the neighboring directories concurrently, with their grants.
// See journal/tree-prefetch.md.
class TreePrefetcher {
 public:
  TreePrefetcher(EventLoop& loop, InodeTable& inodes, SiblingPrefetcher& siblings, Metrics& metrics,
                 const ClientOptions& options);

  // Call before a lookup in `directory`, or before its listing is read.
  void handle_use(CachedInode& directory, bool is_listing);
  // Call with each page of a listing that an application receives.
  void handle_listed_entries(const std::vector<proto::DirectoryEntry>& entries);

 private:
  void queue_sibling_directories(const CachedInode& directory);
  // Queues the directories among `entries`, before the others if `is_urgent`.
  template <typename Entries>
  void queue_directories(const Entries& entries, bool is_urgent);
  void start_requests();
  Task<> request_entries(InodePointer directory);
  // Returns false if the shard has refused to list the entries.
  bool apply_reply(CachedInode& directory, const proto::OperationReply& reply);

  EventLoop& loop_;
  InodeTable& inodes_;
  SiblingPrefetcher& siblings_;
  const ClientOptions& options_;
  Counter& prefetched_count_;
  Counter& used_count_;
  PrefetchBudget budget_;
  PeriodCounter cold_uses_;
  std::deque<InodeId> queued_ids_;
  // The queue and `permitted_count_` are discarded at this time, unless a use extends it.
  TimePoint queue_deadline_;
  TimePoint pause_end_time_;
  // The number of requests that the recent uses justify.
  uint32_t permitted_count_ = 0;
  uint32_t running_count_ = 0;
  uint32_t max_running_count_ = 1;
  // Programs such as find look up no file, and so need no grant of one.
  uint64_t last_file_lookup_count_ = 0;
  uint32_t remaining_file_grant_use_count_ = 0;
  TaskScope tasks_;
};

}  // namespace capfs
