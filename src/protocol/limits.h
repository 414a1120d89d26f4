#pragma once

#include "base/units.h"
#include "protocol/chunk.h"

namespace capfs {

inline constexpr uint64_t kMaxFileSize = uint64_t{1} << 50;
inline constexpr size_t kMaxNameLength = 255;
inline constexpr size_t kMaxSymlinkLength = 4095;
inline constexpr uint32_t kMaxLinkCount = 65000;
// The names and values of one inode's extended attributes, together.
inline constexpr size_t kMaxExtendedAttributeBytes = 4 * kKiB;
// Both count locked ranges and waiting lock requests.
inline constexpr size_t kMaxFileLocks = 16384;
inline constexpr size_t kMaxSessionLocks = 16384;

// A file is divided into aligned segments, and its extent map into pages of segments.
inline constexpr uint64_t kSegmentSize = kMaxChunkSize;
inline constexpr uint64_t kExtentPageSpan = 64 * kSegmentSize;
// A commit that would leave a segment above either limit is refused; the client compacts first.
inline constexpr size_t kMaxSegmentExtents = 64;
inline constexpr size_t kMaxSegmentInlineBytes = 32 * kKiB;
inline constexpr size_t kMaxReportedPageBytes = 40 * kKiB;

// The serialized size of one SessionRequest, and the size at which a batch of requests or events
// is closed.
inline constexpr size_t kMaxRequestBytes = kMiB;
// Marks the sequence of a SessionRequest that is outside the request stream.
inline constexpr uint64_t kUnsequencedFlag = uint64_t{1} << 63;
// Ranges in an intent, and in the lost ranges of a commit.
inline constexpr size_t kMaxIntentRanges = 16;
// A file with more incomplete ranges has the closest ones merged.
inline constexpr size_t kMaxIncompleteRanges = 64;
// In one CloseSessionRequest.
inline constexpr size_t kMaxSyncedFiles = 8192;
// The inode IDs that a session reserves at a time, for batched creates.
inline constexpr uint64_t kReservedInodeIdCount = 4096;
inline constexpr size_t kMaxReleaseItems = 4096;
// Requests of one session that await a reply. Further ones are answered with kOverloaded, except
// commits, which never wait.
inline constexpr size_t kMaxWaitingRequests = 1024;
inline constexpr size_t kMaxDirectoryPageEntries = 1024;
// A lookup lists at most this many siblings, and grants those of at most this size.
inline constexpr size_t kMaxSiblingCount = 256;
inline constexpr uint64_t kMaxSiblingFileSize = kSegmentSize;

// How long a directory counts as contended after a change.
inline constexpr Duration kContendedDirectoryPeriod = 1s;
// The period grows to this while several sessions keep changing the directory.
inline constexpr Duration kMaxContendedDirectoryPeriod = 30s;

// The modification time of a recovered file, so that build tools rebuild it. Some of them take 0
// for a missing file.
inline constexpr int64_t kRecoveredFileSeconds = 1;

// Larger reads and writes of a file in the mixed state take a capability.
inline constexpr size_t kMaxMixedReadBytes = kSegmentSize;
inline constexpr size_t kMaxMixedWriteBytes = 4 * kKiB;
inline constexpr Duration kMixedStateTimeout = 1s;

// The size of Attributes::moved_ancestor_ids.
inline constexpr size_t kMaxMovedAncestorCount = 16;

}  // namespace capfs
