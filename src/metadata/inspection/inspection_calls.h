#pragma once

// The administrator's side of protocol/inspection.proto. Names and paths are unescaped bytes.

#include "metadata/administration/administrator.h"
#include "protocol/inspection.pb.h"

namespace capfs {

inline constexpr uint32_t kMaxInspectionRowCount = 1000;
// With the wait for the clients' answers, this is below the timeout of one call.
inline constexpr Duration kMaxSampleInterval = 3s;

struct ClusterActivity {
  struct Rate {
    std::string name;  // Of a client, or a path.
    double requests_per_second = 0;
  };
  struct ContendedFile {
    std::string path;
    proto::SampleActivityResponse::ContendedFile waiters;
  };

  double requests_per_second = 0;
  uint64_t waiting_request_count = 0;
  std::vector<Rate> clients;  // The busiest first.
  std::vector<Rate> files;
  std::vector<ContendedFile> contended_files;  // The longest wait first.
  // The other fields omit these shards.
  std::vector<ShardId> unanswered_shard_ids;
};

// Samples all shards at once. A path starts with "<inode ID>" if that inode's name is unknown.
Task<ClusterActivity> sample_cluster_activity(Administrator* administrator, Duration interval,
                                              uint32_t row_count);

struct UnsavedFile {
  std::string path;
  std::string client_name;
  uint64_t size = 0;
};

// Returns the largest files whose buffered writes wait for space on the data servers, the largest
// first. Omits the shards and clients that do not answer.
Task<std::vector<UnsavedFile>> list_unsaved_files(Administrator* administrator, uint32_t row_count);

// Inspects the inode at `path` below the directory `base_id`. Follows no symbolic link.
Task<Result<proto::InspectInodeResponse>> inspect_path(Administrator* administrator,
                                                       InodeId base_id, std::string path,
                                                       uint32_t row_count);

}  // namespace capfs
