#pragma once

#include "base/ids.h"
#include "protocol/capabilities.h"

namespace capfs::files {

// What an operation does to an inode. The values are part of the disk format.
enum class Access : uint8_t {
  kReadData = 1,
  kWriteData = 2,
  kChangeAttributes = 3,
  kChangeLinks = 4,
  kChangeEntries = 5,
  // Waits for an attribute query answer, and revokes nothing.
  kAttributeQuery = 6,
  // Waits for the release of a transaction's lock on the inode or on one of its entries, and is
  // then planned again. It is the waiter's only claim, and delays no other.
  kAwaitUnlock = 15,
  // The same for the creator's close of a write-once file.
  kAwaitClose = 16,
};

// True if a waiter with `access` waits for an event, and not for holders or other waiters.
constexpr bool is_event_wait(Access access) {
  return access == Access::kAwaitUnlock || access == Access::kAwaitClose;
}

// Returns the bits that no other session may hold.
constexpr CapabilityBits get_conflicting_bits(Access access) {
  switch (access) {
    case Access::kReadData:
      return kWriteBits;
    case Access::kWriteData:
      return (kAllBits & ~kName) | kExecute;
    case Access::kChangeAttributes:
      return kAllBits & ~kName;
    case Access::kChangeLinks:
      return kAllBits;
    case Access::kChangeEntries:
      return kList | kCreate;
    case Access::kAttributeQuery:
    case Access::kAwaitUnlock:
    case Access::kAwaitClose:
      return 0;
  }
  return 0;
}

// Returns the bits that the operation must grant.
constexpr CapabilityBits get_granted_bits(Access access) {
  if (access == Access::kReadData) return kSharedBits;
  return access == Access::kWriteData ? kExclusiveBits : 0;
}

struct Claim {
  InodeId inode_id = 0;
  Access access = Access::kReadData;
};

}  // namespace capfs::files
