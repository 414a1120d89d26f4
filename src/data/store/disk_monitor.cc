#include "data/store/disk_monitor.h"

#include <spdlog/spdlog.h>

#include <array>

#include "data/store/segment_file.h"

namespace capfs {
namespace {

constexpr size_t kFailingErrorCount = 2;
constexpr Duration kMinFailingDuration = 5s;
constexpr Duration kStuckOperationTimeout = 30s;
constexpr Duration kSyncProbeInterval = 2s;
constexpr Duration kWriteProbeInterval = 1s;

// Makes the same system calls as the first append to a segment.
Result<void> write_probe_file(Disk& disk) {
  static constexpr std::array<char, kRecordAlignment> kContent{};
  const std::string path = fmt::format("{}/probe", kSegmentDirectory);
  CAPFS_ASSIGN_OR_RETURN(const auto file, disk.open_file(path, OpenMode::kCreateEmpty));
  Result<void> result =
      file->write(0, std::array{std::string_view(kContent.data(), kContent.size())});
  if (result) result = file->sync();
  CAPFS_RETURN_IF_ERROR(disk.remove(path));
  return result ? disk.sync_directory(kSegmentDirectory) : result;
}

}  // namespace

void DiskMonitor::record_append(const Result<void>& result) {
  if (result) {
    consecutive_failure_count_ = 0;
  } else if (!has_error(result, ErrorCode::kNoSpace)) {
    record_failure();
  }
}

void DiskMonitor::record_failure() {
  ++consecutive_failure_count_;
  failure_time_ = loop_.get_time();
}

void DiskMonitor::request_probe() {
  const Duration interval =
      consecutive_failure_count_ == 0 ? kSyncProbeInterval : kWriteProbeInterval;
  if (is_probing_ || loop_.get_time() - probe_time_ < interval) return;
  is_probing_ = true;
  probe_time_ = loop_.get_time();
  tasks_.spawn(run_probe());
}

bool DiskMonitor::is_failing() const {
  return consecutive_failure_count_ >= kFailingErrorCount || (is_probing_ && is_stuck(probe_time_));
}

bool DiskMonitor::is_stuck(TimePoint start_time) const {
  return loop_.get_time() - start_time > kStuckOperationTimeout;
}

Task<> DiskMonitor::run_probe() {
  const bool should_write = consecutive_failure_count_ != 0;
  const Result<void> result =
      co_await run_offloaded(loop_, WorkKind::kDisk, [&disk = disk_, should_write] {
        return should_write ? write_probe_file(disk) : disk.sync_directory("");
      });
  is_probing_ = false;
  if (!result && !has_error(result, ErrorCode::kNoSpace)) {
    if (!is_failing()) spdlog::warn("the disk probe failed: {}", result.error().message);
    record_failure();
  } else if (should_write && loop_.get_time() - failure_time_ >= kMinFailingDuration) {
    consecutive_failure_count_ = 0;
  }
}

}  // namespace capfs
