#pragma once

#include <array>
#include <atomic>

#include "base/cluster_config.h"
#include "base/ids.h"
#include "base/units.h"

namespace capfs {

// What a client keeps for the next client of the same mount, in memory that outlasts its process
// and needs no disk. It stays consistent if the process is killed at any instruction. Initially
// zero.
struct ClientRecords {
  struct SessionFileCopy {
    size_t size;
    std::array<char, kMiB> bytes;
  };

  struct FileUse {
    InodeId inode_id;
    TimePoint time;
  };

  // See InodeTable::take_unreported_loss().
  std::atomic<bool> has_unreported_loss;

  // By shard. In another incarnation, the kernel's inode IDs would name other files or versions.
  std::array<std::atomic<uint64_t>, kMaxShardCount> incarnations;

  // Each change of the proto::SessionFile fills the other copy, and then increases the count.
  std::atomic<uint64_t> session_change_count;
  std::array<SessionFileCopy, 2> session_files;

  // A ring with the uses since the UseReporter last had none to send.
  std::atomic<uint64_t> use_count;
  std::array<FileUse, size_t{1} << 18> uses;
};

}  // namespace capfs
