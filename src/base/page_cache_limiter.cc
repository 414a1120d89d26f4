#include "base/page_cache_limiter.h"

#include <fcntl.h>

#include <fstream>

#include "base/page_counts.h"

namespace capfs {
namespace {

// Direct writes take a burst of 32 MiB, and then 256 MiB/s.
constexpr uint64_t kDirectBurstBytes = 32 * kMiB;
constexpr Duration kDirectRefillDuration = 125ms;
constexpr Duration kPageCacheRefillDuration = 1min;
constexpr Duration kSlowWriteDuration = 5ms;
constexpr Duration kDirtySampleLifetime = 100ms;
constexpr Duration kBufferingDuration = 1s;
// A smaller page cache adds little to the cache's own write queue, and its fresh pages cost more
// CPU time than direct writes.
constexpr uint64_t kMinAbsorbedBytes = 512 * kMiB;
constexpr uint64_t kMinDirectReadSize = 16 * kKiB;

// The kernel's own write-back handles less than kMinWriteBackBytes, and further files.
constexpr uint64_t kMinWriteBackBytes = 4 * kMiB;
constexpr size_t kMaxDirtyPathCount = 1024;
constexpr uint64_t kMaxDirtyBytes = kGiB;
constexpr Duration kIdleDuration = 200ms;
constexpr off_t kWriteBackStepBytes = 2 * kMiB;
// Within the budget, a pause of this many times its duration follows each step.
constexpr int kWriteBackPauseFactor = 3;

}  // namespace

PageCacheLimiter::PageCacheLimiter(FileDescriptor directory, uint64_t page_cache_bytes,
                                   std::string vmstat_path)
    : directory_(std::move(directory)),
      vmstat_path_(std::move(vmstat_path)),
      absorbs_bursts_(page_cache_bytes >= kMinAbsorbedBytes),
      page_cache_budget_(page_cache_bytes, kPageCacheRefillDuration),
      direct_budget_(kDirectBurstBytes, kDirectRefillDuration) {}

PageCacheLimiter::~PageCacheLimiter() {
  const std::scoped_lock lock(mutex_);
  is_stopping_ = true;
  wakeup_.notify_one();
}

bool PageCacheLimiter::admit_direct_read(const FileDescriptor& file, uint64_t offset,
                                         uint64_t size) {
  if (size < kMinDirectReadSize) return false;
  const std::optional<PageCounts> pages = read_page_counts(file.get(), offset, size);
  return pages && pages->dirty_count == 0 && pages->cached_count * getpagesize() < size / 2;
}

bool PageCacheLimiter::admit_direct_write(uint64_t size, TimePoint now) {
  if (!absorbs_bursts_) return true;
  const std::scoped_lock lock(mutex_);
  if (!direct_budget_.take_bytes(size, now)) buffering_expiry_ = now + kBufferingDuration;
  return now >= buffering_expiry_ || !page_cache_budget_.has_bytes(size, now) ||
         is_near_dirty_threshold(now);
}

// Above its threshold, the kernel fills the disk's queue, and every sync waits for seconds.
bool PageCacheLimiter::is_near_dirty_threshold(TimePoint now) {
  if (now < dirty_sample_expiry_) return is_near_dirty_threshold_;
  dirty_sample_expiry_ = now + kDirtySampleLifetime;
  uint64_t dirty_page_count = 0;
  uint64_t threshold_page_count = 0;
  std::ifstream vmstat(vmstat_path_);
  std::string name;
  for (uint64_t value = 0; vmstat >> name >> value;) {
    if (name == "nr_dirty") dirty_page_count = value;
    if (name == "nr_dirty_background_threshold") threshold_page_count = value;
  }
  is_near_dirty_threshold_ = dirty_page_count > threshold_page_count / 4 * 3;
  return is_near_dirty_threshold_;
}

void PageCacheLimiter::record_direct_write(TimePoint start_time, TimePoint end_time) {
  if (end_time - start_time < kSlowWriteDuration) return;
  const std::scoped_lock lock(mutex_);
  buffering_expiry_ = end_time + kBufferingDuration;
}

void PageCacheLimiter::record_buffered_write(const std::string& path, uint64_t size) {
  const std::scoped_lock lock(mutex_);
  if (dirty_paths_.size() < kMaxDirtyPathCount) dirty_paths_.insert(path);
  dirty_bytes_ += size;
  if (!page_cache_budget_.take_bytes(size, std::chrono::steady_clock::now())) excess_bytes_ += size;
  if (dirty_bytes_ >= kMinWriteBackBytes && !std::exchange(is_write_back_scheduled_, true)) {
    write_back_thread_.submit([this] { run_write_back(); });
  }
}

void PageCacheLimiter::write_back_file(const FileDescriptor& file, bool is_over_budget) {
  const off_t file_size = lseek(file.get(), 0, SEEK_END);
  for (off_t offset = 0; offset < file_size; offset += kWriteBackStepBytes) {
    const TimePoint start_time = std::chrono::steady_clock::now();
    sync_file_range(file.get(), offset, kWriteBackStepBytes,
                    SYNC_FILE_RANGE_WRITE | SYNC_FILE_RANGE_WAIT_AFTER);
    const Duration step_duration = std::chrono::steady_clock::now() - start_time;
    std::unique_lock lock(mutex_);
    if (is_stopping_) return;
    if (!is_over_budget && excess_bytes_ == 0)
      wakeup_.wait_for(lock, kWriteBackPauseFactor * step_duration);
  }
  if (is_over_budget) posix_fadvise(file.get(), 0, 0, POSIX_FADV_DONTNEED);
}

void PageCacheLimiter::run_write_back() {
  std::unique_lock lock(mutex_);
  for (uint64_t previous_bytes = 0;
       dirty_bytes_ != previous_bytes && dirty_bytes_ < kMaxDirtyBytes && excess_bytes_ == 0;) {
    previous_bytes = dirty_bytes_;
    if (wakeup_.wait_for(lock, kIdleDuration, [this] { return is_stopping_; })) return;
  }
  const std::set<std::string> paths = std::exchange(dirty_paths_, {});
  const bool is_over_budget = std::exchange(excess_bytes_, 0) > 0;
  dirty_bytes_ = 0;
  is_write_back_scheduled_ = false;
  for (auto path = paths.begin(); path != paths.end() && !is_stopping_; ++path) {
    lock.unlock();
    // The file may have been evicted. After any error, the kernel's own write-back remains.
    if (const FileDescriptor file(openat(directory_.get(), path->c_str(), O_RDONLY | O_CLOEXEC));
        file.get() >= 0) {
      write_back_file(file, is_over_budget);
    }
    lock.lock();
  }
}

}  // namespace capfs
