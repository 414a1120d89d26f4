#pragma once

#include <absl/container/flat_hash_map.h>

#include "metadata/files/tables/session_table.h"
#include "protocol/inspection.pb.h"

namespace capfs::files {

// The operations of each session and on each file, during one interval. The file counts are a
// Misra-Gries summary: each is low by at most 1 / kMaxFileCount of the sum of all counts.
class ActivitySample {
 public:
  static constexpr size_t kMaxFileCount = 1024;

  // Takes amortized constant time.
  void add_request(SessionId session_id, const proto::SessionRequest& request);

  // Sets `request_count`, `clients` and `files`, the busiest first. Returns, for each inode in
  // `files`, a session that has used it.
  std::map<InodeId, SessionId> summarize(const SessionTable& sessions, size_t file_count,
                                         proto::SampleActivityResponse& response) const;

 private:
  // An inode and "", or a directory and a name in it.
  using FileKey = std::pair<InodeId, std::string>;
  struct FileUse {
    uint64_t request_count = 0;
    SessionId last_session_id = 0;
  };

  void count_file(FileKey key, SessionId session_id);

  uint64_t request_count_ = 0;
  absl::flat_hash_map<SessionId, uint64_t> session_counts_;
  absl::flat_hash_map<FileKey, FileUse> file_uses_;
};

}  // namespace capfs::files
