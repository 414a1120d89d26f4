#include "base/page_cache_limiter.h"

#include <fcntl.h>

#include "base/page_counts.h"

namespace capfs {
namespace {

// Direct writes take a burst of 32 MiB, and then 256 MiB/s.
constexpr uint64_t kDirectBurstBytes = 32 * kMiB;
constexpr Duration kDirectRefillDuration = 125ms;
constexpr Duration kPageCacheRefillDuration = 1min;
constexpr Duration kSlowWriteDuration = 100ms;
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

}  // namespace

PageCacheLimiter::PageCacheLimiter(FileDescriptor directory, uint64_t page_cache_bytes)
    : directory_(std::move(directory)),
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
  return now >= buffering_expiry_ || !page_cache_budget_.has_bytes(size, now);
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

void PageCacheLimiter::run_write_back() {
  std::unique_lock lock(mutex_);
  for (uint64_t previous_bytes = 0;
       dirty_bytes_ != previous_bytes && dirty_bytes_ < kMaxDirtyBytes && excess_bytes_ == 0;) {
    previous_bytes = dirty_bytes_;
    if (wakeup_.wait_for(lock, kIdleDuration, [this] { return is_stopping_; })) return;
  }
  const std::set<std::string> paths = std::exchange(dirty_paths_, {});
  const bool drops_pages = std::exchange(excess_bytes_, 0) > 0;
  dirty_bytes_ = 0;
  is_write_back_scheduled_ = false;
  for (auto path = paths.begin(); path != paths.end() && !is_stopping_; ++path) {
    lock.unlock();
    // The file may have been evicted. After any error, the kernel's own write-back remains.
    if (const FileDescriptor file(openat(directory_.get(), path->c_str(), O_RDONLY | O_CLOEXEC));
        file.get() >= 0) {
      sync_file_range(file.get(), 0, 0, SYNC_FILE_RANGE_WRITE);
      if (drops_pages) posix_fadvise(file.get(), 0, 0, POSIX_FADV_DONTNEED);
    }
    lock.lock();
  }
}

}  // namespace capfs
