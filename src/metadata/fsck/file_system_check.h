#pragma once

#include <string>
#include <vector>

#include "base/cluster_config.h"
#include "rpc/endpoint.h"

namespace capfs {

struct FileSystemReport {
  uint64_t inode_count = 0;
  uint64_t entry_count = 0;
  uint64_t chunk_count = 0;
  // One description for each orphan, cycle, wrong link count, bad entry and missing chunk.
  std::vector<std::string> faults;
};

// Checks a running cluster and changes nothing. Clients may work meanwhile: an inode that changes
// during the check is not reported. Its memory is proportional to the number of inodes. `endpoint`
// needs an administrator certificate. Fails if a shard, or a member of a copyset that must be asked
// for a chunk, does not answer within `timeout`. The arguments must outlive the task.
Task<Result<FileSystemReport>> check_file_system(EventLoop* loop, RpcEndpoint* endpoint,
                                                 const ClusterConfig* config, Duration timeout);

}  // namespace capfs
