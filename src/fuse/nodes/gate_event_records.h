#pragma once

#include <array>
#include <atomic>

#include "base/ids.h"

namespace capfs::fuse {

// The events of the ReadGate that the daemon has received and not answered. The kernel cannot queue
// them again, but any process with the fanotify group can answer them. Empty if all its bytes are
// zero.
struct GateEventRecords {
  struct Event {
    std::atomic<InodeId> inode_id;  // 0 unless the record is valid.
    std::atomic<uint32_t> thread_id;
  };

  // An event with a higher number has no record.
  static constexpr int kCapacity = 1 << 16;

  bool has_event(int number) const { return number < kCapacity && events[number].inode_id != 0; }

  // True once an event has had no record.
  std::atomic<bool> has_overflowed;
  // By the number of the event's descriptor.
  std::array<Event, kCapacity> events;
};

}  // namespace capfs::fuse
