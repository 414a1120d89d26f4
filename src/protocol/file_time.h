#pragma once

#include <chrono>

#include "base/units.h"
#include "protocol/types.pb.h"

namespace capfs {

// Converts a reading of EventLoop::get_wall_time_ns().
inline proto::FileTime make_file_time(int64_t wall_time_ns) {
  const Duration wall_time(wall_time_ns);
  const auto seconds = std::chrono::floor<std::chrono::seconds>(wall_time);
  proto::FileTime time;
  time.set_seconds(seconds.count());
  time.set_nanoseconds(static_cast<uint32_t>((wall_time - seconds).count()));
  return time;
}

}  // namespace capfs
