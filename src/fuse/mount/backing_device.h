#pragma once

#include <sys/types.h>

#include <optional>
#include <string>
#include <string_view>

#include "base/file_descriptor.h"

namespace capfs::fuse {

// Returns the path of one setting of a mount in /sys/class/bdi.
std::string get_backing_device_path(dev_t device_number, std::string_view setting_name);

// The kernel copies a mount's read-ahead size to each descriptor after the reply to its OPEN. So a
// change before that reply selects the size for one descriptor, and for any that is opened
// concurrently. It has no effect without write access to /sys/class/bdi. Not thread-safe.
class KernelReadAhead {
 public:
  explicit KernelReadAhead(dev_t device_number);

  // The large size also applies to the faults of a mapping, which then fetch more than they need.
  void select_size(bool is_large);

 private:
  const FileDescriptor setting_file_;
  // The setting that the large size has replaced.
  std::optional<std::string> saved_setting_;
};

}  // namespace capfs::fuse
