#pragma once

#include <condition_variable>
#include <mutex>
#include <set>

#include "base/byte_budget.h"
#include "base/file_descriptor.h"
#include "base/thread_pool.h"

namespace capfs {

// Decides which reads and writes of a cache directory bypass the kernel's page cache, and starts
// the write-back of the other writes on a thread of its own. See journal/cache-writes.md.
// Thread-safe.
class PageCacheLimiter {
 public:
  // A burst of `page_cache_bytes` may stay in the page cache. Paths are relative to `directory`.
  // With `vmstat_path`, the machine's dirty pages limit the burst too.
  PageCacheLimiter(FileDescriptor directory, uint64_t page_cache_bytes,
                   std::string vmstat_path = "");
  PageCacheLimiter(const PageCacheLimiter&) = delete;
  PageCacheLimiter& operator=(const PageCacheLimiter&) = delete;
  ~PageCacheLimiter();

  // Returns false if the range is small, or if the page cache has much of it.
  static bool admit_direct_read(const FileDescriptor& file, uint64_t offset, uint64_t size);
  // Returns false if the page cache should absorb the write, because the stream is fast or the disk
  // slow, and the budget has room.
  bool admit_direct_write(uint64_t size, TimePoint now);
  void record_direct_write(TimePoint start_time, TimePoint end_time);
  // The write-back of `path` starts once the writes pause, or at once beyond the budget.
  void record_buffered_write(const std::string& path, uint64_t size);

 private:
  // Requires `mutex_`.
  bool is_near_dirty_threshold(TimePoint now);
  void run_write_back();
  // Keeps one small write in the device's queue at a time, so that other I/O passes it.
  void write_back_file(const FileDescriptor& file, bool is_over_budget);

  FileDescriptor directory_;
  std::string vmstat_path_;
  bool absorbs_bursts_;
  ByteBudget page_cache_budget_;
  ByteBudget direct_budget_;
  std::mutex mutex_;
  std::condition_variable wakeup_;
  TimePoint buffering_expiry_;
  TimePoint dirty_sample_expiry_;
  bool is_near_dirty_threshold_ = false;
  std::set<std::string> dirty_paths_;
  // Written since the last write-back, and the part of that beyond the budget.
  uint64_t dirty_bytes_ = 0;
  uint64_t excess_bytes_ = 0;
  bool is_write_back_scheduled_ = false;
  bool is_stopping_ = false;
  ThreadPool write_back_thread_{"write-back", 1};
};

}  // namespace capfs
