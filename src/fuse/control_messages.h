#pragma once

// The ioctl() commands of a mount. A command's number includes the size of its argument, so a
// different layout is a different command.

#include <sys/ioctl.h>

#include <array>
#include <cerrno>
#include <climits>
#include <cstdint>

#include "client/cache/cache.h"
#include "protocol/limits.h"

namespace capfs::fuse {

// One part of the metrics text.
struct MetricsTextMessage {
  uint64_t snapshot_id;  // In: 0 takes a snapshot. Out: the snapshot that `data` is from.
  uint64_t offset;       // In.
  uint64_t total_size;   // Out.
  std::array<char, 16000> data;
};

struct MetricValueMessage {
  double value;  // Out.
  // In: the name, then each label's name and value, each followed by a null byte.
  uint32_t query_size;
  std::array<char, 1012> query;
};

// A RecoveryRequest for the descriptor's file, and its RecoveryResult.
struct RecoverMessage {
  uint64_t saved_size;
  uint32_t requires_synced_size;  // In.
  uint32_t is_removed;
  uint32_t is_refused;
  uint32_t lost_range_count;
  std::array<std::array<uint64_t, 2>, kMaxIncompleteRanges> lost_ranges;
};

inline constexpr uint32_t kUnchangedPolicy = UINT32_MAX;

// In a change, each field may be kUnchangedPolicy.
struct PolicyMessage {
  uint32_t is_write_once;
  uint32_t trash_retention_seconds;
};

struct PolicyChangeMessage {
  PolicyMessage policy;
  uint64_t write_token;
};

// The kernel passes an ioctl() through a read-only mount, and does not tell the daemon of the
// mount. So a command that changes a directory needs a token: a random uint64_t that its user has
// sent as the value of this attribute, in a setxattr() of that directory. Nothing is stored, and
// that call fails with EOPNOTSUPP. A command with an unknown or used token fails with EROFS.
inline constexpr const char* kWriteTokenAttributeName = "system.capfs.write_token";

// In: a serialized proto::TrashCommand. Out: a serialized proto::TrashCommandResult.
struct TrashMessage {
  uint32_t size;
  std::array<char, 16000> data;
};

// A serialized QuotaReport. It omits the outermost quotas if not all fit.
struct QuotasMessage {
  uint32_t size;
  std::array<char, 16000> data;
};

// The entry of the descriptor's directory to follow, or an empty name for the directory itself.
struct SubscribeMessage {
  std::array<char, NAME_MAX + 1> name;
};

struct EntryNameMessage {
  std::array<char, kMaxNameLength + 1> name;  // Ends with a null byte.
};

// Makes the next mkdir() of `name` in the descriptor's directory use the shard of `inode_id`.
struct PlacementMessage {
  uint64_t inode_id;
  std::array<char, kMaxNameLength + 1> name;
};

// Reports the success of an announced rmdir(). After the status 0, the kernel would free every
// cached dentry of the tree before the call returns, and keep the parent locked meanwhile.
inline constexpr int kTreeRemovedStatus = EINPROGRESS;

inline constexpr unsigned kControlType = 0xC9;
inline constexpr unsigned kReadMetricsTextCommand = _IOWR(kControlType, 1, MetricsTextMessage);
inline constexpr unsigned kReadMetricValueCommand = _IOWR(kControlType, 2, MetricValueMessage);
// Requires a writable descriptor.
inline constexpr unsigned kRecoverCommand = _IOWR(kControlType, 3, RecoverMessage);
// As fsync(), which could not tell a capfs mount from another file system.
inline constexpr unsigned kFlushCommand = _IO(kControlType, 4);
// Client::flush_unsealed_file() for a readable entry of the descriptor's directory. Returns its
// result.
inline constexpr unsigned kFlushUnsealedCommand = _IOW(kControlType, 34, EntryNameMessage);
// These two require a directory, and the second also its owner or CAP_FOWNER.
inline constexpr unsigned kGetPolicyCommand = _IOR(kControlType, 32, PolicyMessage);
inline constexpr unsigned kSetPolicyCommand = _IOW(kControlType, 33, PolicyChangeMessage);
// Requires a directory. Lasts until the descriptor is closed, and has no effect if it is repeated.
inline constexpr unsigned kSubscribeCommand = _IOW(kControlType, 48, SubscribeMessage);
// Requires write and search permission.
inline constexpr unsigned kSetPlacementCommand = _IOW(kControlType, 64, PlacementMessage);
// Commits the buffered writes or creates, and returns Attributes::data_version.
inline constexpr unsigned kGetDataVersionCommand = _IOR(kControlType, 65, uint64_t);
inline constexpr unsigned kGetQuotasCommand = _IOR(kControlType, 96, QuotasMessage);
// Requires a directory.
inline constexpr unsigned kTrashCommand = _IOWR(kControlType, 70, TrashMessage);
// These two require root or the daemon's user.
inline constexpr unsigned kVerifyCacheCommand = _IOR(kControlType, 16, CachePassResult);
inline constexpr unsigned kClearCacheCommand = _IOR(kControlType, 17, CachePassResult);

}  // namespace capfs::fuse
