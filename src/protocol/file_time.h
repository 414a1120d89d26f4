#pragma once

#include <algorithm>
#include <chrono>
#include <utility>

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

// The copy has no unknown fields.
inline proto::FileTime copy_time(const proto::FileTime& time) {
  proto::FileTime copy;
  copy.set_seconds(time.seconds());
  copy.set_nanoseconds(time.nanoseconds());
  return copy;
}

inline bool is_valid_time(const proto::FileTime& time) { return Duration(time.nanoseconds()) < 1s; }

inline bool is_earlier(const proto::FileTime& left, const proto::FileTime& right) {
  return std::pair(left.seconds(), left.nanoseconds()) <
         std::pair(right.seconds(), right.nanoseconds());
}

// The change time is that of the file's arrival, also if an archive gave it an older one.
inline proto::FileTime get_last_change_time(const proto::Attributes& inode) {
  return std::max(inode.change_time(), inode.modification_time(), is_earlier);
}

inline proto::FileTime get_last_use_time(const proto::Attributes& inode) {
  return std::max(get_last_change_time(inode), make_file_time(inode.use_time_ns()), is_earlier);
}

// Sets the modification time, and raises the change time to it.
inline void set_write_time(const proto::FileTime& time, proto::Attributes& inode) {
  *inode.mutable_modification_time() = time;
  if (is_earlier(inode.change_time(), time)) *inode.mutable_change_time() = time;
}

}  // namespace capfs
