#include "fuse/mount/backing_device.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/sysmacros.h>
#include <unistd.h>

#include <algorithm>

namespace capfs::fuse {
namespace {

// See journal/page-cache-for-large-files.md.
constexpr std::string_view kLargeReadAheadKib = "2048";
constexpr size_t kMaxSettingBytes = 32;

}  // namespace

std::string get_backing_device_path(dev_t device_number, std::string_view setting_name) {
  return fmt::format("/sys/class/bdi/{}:{}{}/{}", major(device_number), minor(device_number),
                     major(device_number) == 0 ? "" : "-fuseblk", setting_name);
}

KernelReadAhead::KernelReadAhead(dev_t device_number)
    : setting_file_(open(get_backing_device_path(device_number, "read_ahead_kb").c_str(),
                         O_RDWR | O_CLOEXEC)) {}

void KernelReadAhead::select_size(bool is_large) {
  if (!setting_file_.is_open() || is_large == saved_setting_.has_value()) return;
  std::string setting(kLargeReadAheadKib);
  if (saved_setting_) {
    setting = *saved_setting_;
    saved_setting_.reset();
  } else {
    std::string& text = saved_setting_.emplace(kMaxSettingBytes, '\0');
    text.resize(std::max<ssize_t>(pread(setting_file_.get(), text.data(), text.size(), 0), 0));
  }
  std::ignore = pwrite(setting_file_.get(), setting.data(), setting.size(), 0);
}

}  // namespace capfs::fuse
