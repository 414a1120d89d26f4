#pragma once

#include <sys/types.h>

#include "base/file_descriptor.h"
#include "base/units.h"

namespace capfs::fuse {

// Limits the dirty pages of one mount through its backing device in /sys/class/bdi. The kernel then
// delays the stores to mappings until the pages are written back, and removes no page. Without
// write access to that directory, the kernel's default of 1% of its dirty threshold stays.
class DirtyPageLimit {
 public:
  // The limit is what a daemon can write back in a fraction of `lease_duration`.
  DirtyPageLimit(dev_t device_number, Duration lease_duration);

  // The kernel stores the limit as a fraction of a threshold that changes with the available
  // memory, so call this repeatedly. It also ends throttle_stores().
  void refresh_limit(TimePoint now);
  // Delays each thread after a few stores. Otherwise it could keep making pages dirty in front of
  // an invalidation, which writes each of them back with its own synchronous request.
  void throttle_stores();

 private:
  void write_ratio(uint64_t parts_per_million) const;

  const uint64_t max_dirty_bytes_;
  // Stays open, so that only the first refresh allocates memory.
  const FileDescriptor statistics_file_;
  FileDescriptor ratio_file_;
  TimePoint next_refresh_time_;
};

}  // namespace capfs::fuse
