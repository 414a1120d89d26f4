#pragma once

#include "client/fill_token.h"
#include "client/inode_table.h"

namespace capfs {

// Fetches the name filters of directories in which lookups fail, in the background. The size that
// it accepts grows with the count of those lookups, so a filter never costs much more than they
// did.
class NameFilterFetcher {
 public:
  NameFilterFetcher(InodeTable& inodes, Metrics& metrics, const ClientOptions& options);

  // Call after a failed lookup in `directory` that needed the authority. Waits, for a bounded time,
  // only if several such lookups have overtaken a running fetch.
  Task<> handle_miss(InodePointer directory);

 private:
  Task<> fetch_filter(FillToken token);

  InodeTable& inodes_;
  const ClientOptions& options_;
  Counter& query_count_;
  Counter& discarded_fill_count_;
  TaskScope fetches_;
};

}  // namespace capfs
