#pragma once

#include <cstdint>

namespace capfs {

// A set of the bits below, held by one session on one inode.
using CapabilityBits = uint32_t;

// Fetching the file's data.
inline constexpr CapabilityBits kRead = 1;
// Serving attributes, extent map and data with no message, from any cache, the kernel's included.
// On a directory it does not cover the modification time, change time and data_version.
inline constexpr CapabilityBits kCache = 2;
// Committing.
inline constexpr CapabilityBits kWrite = 4;
// Returning from write() before the commit.
inline constexpr CapabilityBits kBuffer = 8;
// Caching the directory entries that name this inode. Independent of the other bits.
inline constexpr CapabilityBits kName = 16;
// Caching a directory's listing, absent names, times and data_version. Not granted within
// kContendedDirectoryPeriod of another session's change to the entries.
inline constexpr CapabilityBits kList = 32;
// Returning from the create of a regular file in this directory before it is logged. No other
// session has a bit other than kName. If the session ends with it, the directory is incomplete.
inline constexpr CapabilityBits kCreate = 64;
// Fetching the chunks of a StageGrant, caching them by digest and passing them to peers. It permits
// no answer to an application or to the kernel, and conflicts with nothing. It belongs to a waiting
// request and ends with it, so no holder has it, and it is not in kAllBits.
inline constexpr CapabilityBits kStage = 128;
// The holder ran the file as a program at its last acknowledgement or release. It permits nothing
// and conflicts only with a write. It is never sent to a client, and is not in kAllBits.
inline constexpr CapabilityBits kExecute = 256;
// The holder had a writable handle at its last acknowledgement or release. Like kExecute, but it
// conflicts only with an AcquireOperation that has `is_for_execution`.
inline constexpr CapabilityBits kOpenWriter = 512;

inline constexpr CapabilityBits kSharedBits = kRead | kCache;
inline constexpr CapabilityBits kWriteBits = kWrite | kBuffer;
// Conflicts with every bit of another session except kName.
inline constexpr CapabilityBits kExclusiveBits = kSharedBits | kWriteBits;
inline constexpr CapabilityBits kAllBits = kExclusiveBits | kName | kList | kCreate;
// The bits that a holder declares about its handles.
inline constexpr CapabilityBits kHandleBits = kExecute | kOpenWriter;

constexpr bool has_bits(CapabilityBits held_bits, CapabilityBits required_bits) {
  return (held_bits & required_bits) == required_bits;
}

}  // namespace capfs
