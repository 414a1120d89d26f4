#include <fcntl.h>
#include <sys/stat.h>

#include <atomic>
#include <mutex>
#include <thread>
#include <vector>

#include "base/buffer.h"
#include "base/file_descriptor.h"
#include "base/text.h"
#include "base/thread_start.h"
#include "cli/commands.h"
#include "cli/mounted_files.h"
#include "cli/progress_bar.h"
#include "fuse/control.h"

namespace capfs {
namespace {

// Hides the round trips of small files. The client reads ahead within a large one.
constexpr size_t kThreadCount = 16;
constexpr size_t kReadSize = kMiB;
constexpr uint64_t kStatBlockSize = 512;

struct WarmOptions {
  std::filesystem::path path;
  bool should_follow = false;
};

struct ListedFile {
  std::filesystem::path path;
  uint64_t size = 0;
  uint64_t allocated_bytes = 0;
};

struct WarmTotals {
  std::atomic<uint64_t> file_count = 0;
  std::atomic<uint64_t> byte_count = 0;
  std::atomic<uint64_t> error_count = 0;
};

// The client skips a cache write if its queue is long, so the readers wait for the cache disk.
class CacheWritePacer {
 public:
  explicit CacheWritePacer(std::filesystem::path path) : path_(std::move(path)) {}

  // Blocks every caller while the queue is long.
  void add_bytes(uint64_t byte_count) {
    const std::scoped_lock lock(mutex_);
    unchecked_bytes_ += byte_count;
    if (unchecked_bytes_ < kCheckIntervalBytes) return;
    unchecked_bytes_ = 0;
    wait_for_queue();
  }

 private:
  static constexpr uint64_t kCheckIntervalBytes = 8 * kMiB;
  static constexpr double kMaxQueuedBytes = 16 * kMiB;

  // Other jobs can keep the queue long, and the disk can stall, so the wait is bounded.
  void wait_for_queue() const {
    const auto deadline = std::chrono::steady_clock::now() + 2s;
    while (read_mount_metric(path_, "capfs_cache_queued_bytes").value_or(0) > kMaxQueuedBytes &&
           std::chrono::steady_clock::now() < deadline) {
      std::this_thread::sleep_for(10ms);
    }
  }

  const std::filesystem::path path_;
  std::mutex mutex_;
  uint64_t unchecked_bytes_ = 0;
};

Result<void> list_file(const std::filesystem::path& path, std::vector<ListedFile>& files) {
  struct stat status{};
  if (stat(path.c_str(), &status) != 0) {
    // Another client has removed it since the listing.
    return errno == ENOENT ? Result<void>() : check_system_call(-1, "stat", path);
  }
  const auto size = static_cast<uint64_t>(status.st_size);
  files.push_back({path, size, std::min<uint64_t>(size, status.st_blocks * kStatBlockSize)});
  return {};
}

// Reads the data that `file` had when it was listed, and no hole.
Result<void> read_file(const ListedFile& file, Buffer& buffer, ProgressBar& progress,
                       CacheWritePacer& pacer, WarmTotals& totals) {
  // O_DIRECT keeps a page-cacheable file out of the kernel's page cache.
  const FileDescriptor descriptor(
      open(file.path.c_str(), O_RDONLY | O_DIRECT | O_NONBLOCK | O_CLOEXEC));
  if (!descriptor.is_open() && errno == ENOENT) return {};
  CAPFS_RETURN_IF_ERROR(check_system_call(descriptor.get(), "open", file.path));
  const auto size = static_cast<off_t>(file.size);
  off_t data_end = file.allocated_bytes < file.size ? 0 : size;
  for (off_t offset = 0; offset < size;) {
    if (offset >= data_end) {
      offset = lseek(descriptor.get(), offset, SEEK_DATA);
      data_end = offset < 0 ? offset : lseek(descriptor.get(), offset, SEEK_HOLE);
      if (data_end < 0 && errno == ENXIO) break;
      CAPFS_RETURN_IF_ERROR(check_system_call(data_end, "seek", file.path));
      continue;
    }
    const ssize_t count = pread(descriptor.get(), buffer.get_mutable_data(),
                                std::min<size_t>(buffer.size(), data_end - offset), offset);
    CAPFS_RETURN_IF_ERROR(check_system_call(count, "read", file.path));
    if (count == 0) break;
    offset += count;
    totals.byte_count += count;
    progress.add_bytes(count);
    pacer.add_bytes(count);
  }
  ++totals.file_count;
  return {};
}

void read_files(const std::vector<ListedFile>& files, uint64_t cache_bytes, CacheWritePacer& pacer,
                WarmTotals& totals) {
  uint64_t total_bytes = 0;
  for (const ListedFile& file : files) total_bytes += file.allocated_bytes;
  if (total_bytes > cache_bytes) {
    fmt::print(stderr, "capfs: warning: the files have {}, but --cache-size is {}\n",
               format_bytes(total_bytes), format_bytes(cache_bytes));
  }
  ProgressBar progress(total_bytes);
  std::atomic<size_t> next_index = 0;
  std::vector<std::jthread> threads(std::min(kThreadCount, files.size()));
  for (std::jthread& thread : threads) {
    thread = start_thread_with_retries<std::jthread>([&] {
      Buffer buffer = Buffer::allocate(kReadSize);
      for (size_t index = next_index++; index < files.size(); index = next_index++) {
        const Result<void> result = read_file(files[index], buffer, progress, pacer, totals);
        if (result) continue;
        ++totals.error_count;
        progress.print_line("capfs: " + result.error().message);
      }
    });
  }
}

Result<void> run_warm(const WarmOptions& options) {
  const std::filesystem::path& path = options.path;
  if (options.should_follow) {
    return follow_path(path, [&] {
      fmt::print("Following {}.\n", escape_bytes(path.native()));
      std::ignore = std::fflush(stdout);
    });
  }
  CAPFS_ASSIGN_OR_RETURN(const double cache_bytes,
                         read_mount_metric(path, "capfs_cache_disk_limit_bytes"));
  std::vector<ListedFile> files;
  Result<void> listing = visit_mounted_files(
      path, "listed", [&](const std::filesystem::path& file) { return list_file(file, files); },
      BusyTree::kAcceptMissedFiles);
  WarmTotals totals;
  const auto count_skipped_writes = [&path] {
    return read_mount_metric(path, "capfs_cache_skipped_writes_total").value_or(0);
  };
  const double initial_skipped_count = count_skipped_writes();
  CacheWritePacer pacer(path);
  read_files(files, static_cast<uint64_t>(cache_bytes), pacer, totals);
  if (const double skipped_count = count_skipped_writes() - initial_skipped_count;
      skipped_count > 0) {
    fmt::print(stderr,
               "capfs: warning: {} cache writes of this mount did not reach its disk, which is "
               "slow, full or failing\n",
               skipped_count);
  }
  fmt::print("Warmed {} {}, {}.\n", totals.file_count.load(),
             totals.file_count == 1 ? "file" : "files", format_bytes(totals.byte_count));

  if (totals.error_count == 0) return listing;
  return make_error(ErrorCode::kIoError, "paths that could not be warmed: {}",
                    totals.error_count.load());
}

}  // namespace

void add_warm_command(Command parent) {
  Command warm = parent.add_subcommand("warm", "Fetch the files below a path into the cache");
  WarmOptions& options = warm.set_action(run_warm);
  warm.add_path({"PATH", "A file or directory on a mount", /*is_required=*/true}, options.path);
  warm.add_flag({"--follow", "Run until stopped, and fetch each file while it is being written"},
                options.should_follow);
}

}  // namespace capfs
