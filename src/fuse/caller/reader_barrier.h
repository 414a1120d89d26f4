#pragma once

#include <sys/types.h>

#include <atomic>
#include <functional>
#include <map>
#include <optional>
#include <set>
#include <vector>

#include "base/ids.h"
#include "base/mutex.h"
#include "base/units.h"

namespace capfs::fuse {

// read() and splice() take a reference to a cached page and then load i_size, without a lock or a
// sleep in between. The barrier returns when no thread can still be between those steps: each
// runnable thread of each process that has the file open is preempted outside a read, or has slept,
// exited or run far longer than the steps take. So has each thread of any other process,
// unless its stack is outside a cached read. Thread-safe.
class ReaderBarrier {
 public:
  // Also checks the processes of the threads `opener_ids`: a descriptor may be closed during a
  // read, or be in a thread's own table.
  void wait_for_file(InodeId inode_id, const std::set<uint32_t>& opener_ids);
  // Returns false if a thread may still be between those steps after `timeout`.
  bool wait_for_file_system(dev_t device_number, std::optional<Duration> timeout = std::nullopt);
  // Makes all running and later waits return.
  void cancel_waits() { is_cancelled_ = true; }

 private:
  struct FileIdentity {
    dev_t device_number = 0;
    uint64_t inode_number = 0;
  };
  using FileFilter = std::function<bool(const FileIdentity&)>;
  // Valid until the process runs again.
  struct ProcessState {
    std::optional<Duration> cpu_time;
    std::vector<FileIdentity> open_files;
    bool may_read_any_file = false;
    // A descriptor may be in a thread's own table. Another thread, or a process that shares the
    // table, may close it during a read.
    bool may_hide_descriptor = false;
  };
  struct Candidates {
    std::vector<uint32_t> holder_ids;
    // Those with only `may_hide_descriptor`.
    std::vector<uint32_t> other_ids;
  };

  static ProcessState inspect_process(uint32_t process_id);
  void scan_processes() ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  // Concurrent callers share a scan that starts after their calls.
  Candidates find_reading_processes(const FileFilter& is_selected);
  bool wait_for_readers(const FileFilter& is_selected, const std::set<uint32_t>& opener_ids,
                        std::optional<Duration> timeout = std::nullopt);

  std::atomic<bool> is_cancelled_ = false;
  std::atomic<uint64_t> scan_count_ = 0;
  Mutex mutex_;
  std::map<uint32_t, ProcessState> processes_ ABSL_GUARDED_BY(mutex_);  // From the last scan.
};

}  // namespace capfs::fuse
