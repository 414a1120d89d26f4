#pragma once

#include "client/fill_token.h"
#include "client/inode_table.h"
#include "protocol/name_filter.pb.h"

namespace capfs {

// Fetches the name filters of directories in which lookups fail, in the background. The size that
// it accepts grows with the count of those lookups, so a filter never costs much more than they
// did.
class NameFilterFetcher {
 public:
  NameFilterFetcher(EventLoop& loop, InodeTable& inodes, Metrics& metrics,
                    const ClientOptions& options);

  // Returns LookupOperation::max_filter_bytes for a lookup in `directory`.
  uint32_t get_max_reply_bytes(const CachedInode& directory) const;
  // Call while a reply with a filter is processed.
  void install_filter(CachedInode& directory, const proto::VersionedNameFilter& received);
  // Call after a failed lookup in `directory` that needed the authority. Waits, for a bounded time,
  // only if several such lookups have overtaken a running fetch.
  Task<> handle_miss(InodePointer directory, Duration lookup_duration);

 private:
  // A query takes no credit from the window. So one at a time goes to each shard, and a slow one
  // delays the next.
  struct QueryThrottle {
    explicit QueryThrottle(EventLoop& loop) : lock(loop, 1) {}

    Semaphore lock;
    TimePoint next_query_time;
  };

  Task<> fetch_filter(FillToken token, Duration delay);
  // After an error it returns an empty response. Lookups still go to the shard, and report it.
  Task<proto::ReadNameFilterResponse> send_query(FillToken token,
                                                 proto::ReadNameFilterRequest request);

  EventLoop& loop_;
  InodeTable& inodes_;
  const ClientOptions& options_;
  Counter& query_count_;
  Counter& discarded_fill_count_;
  std::map<ShardId, QueryThrottle> throttles_;
  TaskScope fetches_;
};

}  // namespace capfs
