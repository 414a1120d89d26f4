#pragma once

#include <map>

#include "base/ids.h"
#include "metadata/files/files.pb.h"

namespace capfs::files {

// Decides which files are in the mixed state, in which the shard executes small reads and writes
// and grants no data bits unasked. It is only a policy: the capability rules hold in either state.
// `time_ns` is the log's monotonic time. See journal/mixed-state.md.
class MixedFiles {
 public:
  // An alternation is a small write that has to revoke another session's bits. This many of them,
  // each within kMixedStateTimeout of the previous one, start the mixed state.
  static constexpr uint32_t kEntryAlternationCount = 4;
  // The state ends after this many writes of one session with no other session's read or write
  // between them, or after kMixedStateTimeout without a write.
  static constexpr uint32_t kExitWriteCount = 32;

  bool is_mixed(InodeId inode_id, uint64_t time_ns) const;
  void record_alternation(InodeId inode_id, uint64_t time_ns);
  // Both require a file in the mixed state.
  void record_read(InodeId inode_id, SessionId session_id);
  void record_write(InodeId inode_id, SessionId session_id, uint64_t time_ns);

  void save(proto::SavedFileState& state) const;
  // Requires a new object.
  void load(const proto::SavedFileState& state);

 private:
  std::map<InodeId, proto::SavedMixedFile> files_;
};

}  // namespace capfs::files
