#include "fuse/mount/dirty_page_limit.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <charconv>

#include "base/result.h"
#include "fuse/mount/backing_device.h"

namespace capfs::fuse {
namespace {

// A daemon has a tenth of the lease, and writes single pages back at 50 to 100 MiB per second.
constexpr uint64_t kDirtyBytesPerLeaseSecond = 4 * kMiB;
constexpr Duration kRefreshInterval = 1s;
constexpr uint64_t kRatioScale = 1'000'000;
// The kernel's default for FUSE.
constexpr uint64_t kMaxRatio = kRatioScale / 100;

// Returns 0 if it is unknown.
uint64_t read_dirty_threshold_bytes(const FileDescriptor& statistics_file) {
  constexpr std::string_view kLabel = "\nnr_dirty_threshold ";
  std::array<char, 16 * kKiB> buffer{};
  size_t size = 0;
  while (true) {
    const ssize_t read_size = pread(statistics_file.get(), buffer.data() + size,
                                    buffer.size() - size, static_cast<off_t>(size));
    if (read_size <= 0) break;
    size += read_size;
  }
  const size_t offset = std::string_view(buffer.data(), size).find(kLabel);
  if (offset == std::string_view::npos) return 0;
  uint64_t page_count = 0;
  std::from_chars(buffer.data() + offset + kLabel.size(), buffer.data() + size, page_count);
  return page_count * getpagesize();
}

}  // namespace

DirtyPageLimit::DirtyPageLimit(dev_t device_number, Duration lease_duration)
    : max_dirty_bytes_(lease_duration / 1ms * kDirtyBytesPerLeaseSecond / 1000),
      statistics_file_(open("/proc/vmstat", O_RDONLY | O_CLOEXEC)) {
  const std::string path = get_backing_device_path(device_number, "max_ratio_fine");
  ratio_file_ = FileDescriptor(open(path.c_str(), O_WRONLY | O_CLOEXEC));
  if (const Result<void> result = check_system_call(ratio_file_.get(), "open", path); !result) {
    spdlog::warn("cannot limit the dirty pages of mappings, which may then outlast a lease: {}",
                 result.error().message);
  }
}

void DirtyPageLimit::refresh_limit(TimePoint now) {
  if (!ratio_file_.is_open() || now < next_refresh_time_) return;
  next_refresh_time_ = now + kRefreshInterval;
  const uint64_t threshold_bytes =
      std::max<uint64_t>(read_dirty_threshold_bytes(statistics_file_), 1);
  write_ratio(std::clamp<uint64_t>(max_dirty_bytes_ * kRatioScale / threshold_bytes, 1, kMaxRatio));
}

void DirtyPageLimit::throttle_stores() {
  write_ratio(1);
  next_refresh_time_ = {};
}

void DirtyPageLimit::write_ratio(uint64_t parts_per_million) const {
  const std::string text = std::to_string(parts_per_million);
  std::ignore = pwrite(ratio_file_.get(), text.data(), text.size(), 0);
}

}  // namespace capfs::fuse
