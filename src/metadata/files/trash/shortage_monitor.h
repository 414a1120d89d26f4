#pragma once

#include <deque>
#include <map>

#include "metadata/replica/forwarding_client.h"
#include "metadata/replica/replicated_service.h"
#include "protocol/trash.pb.h"

namespace capfs::files {

// Makes the shards purge their oldest trash entries without a --trash-retention, if the data
// servers stay short of space. It exists for one term of the root shard's leader, and `context`
// must outlive it. See docs/protocol/trash.md.
class ShortageMonitor {
 public:
  explicit ShortageMonitor(ReplicaContext& context);

 private:
  // The candidates of one shard that were listed and not yet selected.
  struct CandidateQueue {
    std::deque<proto::EarlyPurgeCandidate> candidates;
    std::string after_position;
    bool has_more_pages = true;
  };

  template <typename Response, typename Request>
  Task<Result<Response>> call_shard(ShardId shard_id, Request request, Duration timeout);
  Task<> watch_space();
  // Returns the bytes of files that a purge has to free. It is 0 if a purge would free nothing.
  Task<Result<uint64_t>> measure_shortage();
  // False if the trash is empty, or if a shard keeps the chunks of purged files.
  Task<Result<bool>> can_free_space();
  Task<Result<void>> purge_oldest_entries(uint64_t missing_bytes);

  ReplicaContext& context_;
  std::map<ShardId, ForwardingClient> leaders_;
  TaskScope tasks_;
};

}  // namespace capfs::files
