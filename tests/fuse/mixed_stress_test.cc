// Path and data operations on a few contended names, from four mounts, with no fault.
// CAPFS_STRESS_OPERATION_COUNT sets the length of the run.

#include <dirent.h>

#include <map>

#include "base/mutex.h"
#include "fuse/stress_threads.h"
#include "support/mount_fixture.h"

namespace capfs {
namespace {

constexpr size_t kMountCount = 4;
constexpr size_t kThreadsPerMount = 4;
constexpr size_t kDirectoryCount = 4;
constexpr size_t kNamesPerDirectory = 8;
constexpr size_t kLogCount = 8;
// Every written byte has this value, and no operation makes a hole.
constexpr char kFillByte = 'x';

class MixedStressTest : public MountedClusterTest {
 public:
  // A file that only grows.
  struct Log {
    std::atomic<uint64_t> min_size = 1;
    std::array<FileDescriptor, kMountCount> readers;
  };

  void SetUp() override {
    ASSERT_OK(cluster.start(
        {fmt::format("--mounts={}", kMountCount), "--metadata-servers=1", "--data-servers=1"}));
    for (size_t index = 0; index < kDirectoryCount; ++index) {
      std::filesystem::create_directory(get_path(0, std::to_string(index)));
    }
    for (size_t index = 0; index < kLogCount; ++index) {
      write_file(get_log_path(0, index), std::string(1, kFillByte));
      for (size_t mount_index = 0; mount_index < kMountCount; ++mount_index) {
        logs[index].readers[mount_index] = open_file(get_log_path(mount_index, index), O_RDONLY);
      }
    }
  }

  std::string get_log_path(size_t mount_index, size_t index) const {
    return get_path(mount_index, fmt::format("{}/log-{}", index % kDirectoryCount, index));
  }

  std::string select_path(size_t mount_index, std::string_view prefix = "file") const {
    return get_path(mount_index, fmt::format("{}/{}-{}", generate_random(kDirectoryCount), prefix,
                                             generate_random(kNamesPerDirectory)));
  }

  void record_failure(std::string_view operation, std::string_view outcome) {
    const MutexLock lock(mutex);
    ++failure_counts[fmt::format("{}: {}", operation, outcome)];
  }

  // Returns true if the call has succeeded. `race_errnos` are those of a local file system.
  bool check_call(std::string_view operation, ssize_t result,
                  std::initializer_list<int> race_errnos = {}) {
    const int error_number = get_errno(result);
    if (result < 0 && std::ranges::count(race_errnos, error_number) == 0) {
      record_failure(operation, strerrorname_np(error_number));
    }
    return result >= 0;
  }

  void check_data(std::string_view operation, const ReadOutcome& data, size_t min_size) {
    if (!data) return record_failure(operation, strerrorname_np(data.error()));
    if (data->size() < min_size) record_failure(operation, "short result");
    if (data->find_first_not_of(kFillByte) != std::string::npos) {
      record_failure(operation, "wrong bytes");
    }
  }

  // Returns the number of bytes written.
  size_t write_random_size(const std::string& path, int flags, size_t max_size) {
    const FileDescriptor file =
        open_file(path, flags | (generate_random(2) == 0 ? O_WRONLY : O_RDWR));
    if (!check_call("open for writing", file.get())) return 0;
    const std::string data(1 + generate_random(max_size), kFillByte);
    const ssize_t size = write(file.get(), data.data(), data.size());
    return check_call("write", size) ? size : 0;
  }

  void change_name(size_t mount_index) {
    const std::string path = select_path(mount_index);
    const std::string other_path = select_path(mount_index);
    const std::string directory = select_path(mount_index, "directory");
    switch (generate_random(8)) {
      case 0:
        check_call("unlink", unlink(path.c_str()), {ENOENT});
        break;
      case 1:
        check_call("rename", rename(path.c_str(), other_path.c_str()), {ENOENT});
        break;
      case 2:
        check_call("link", link(path.c_str(), other_path.c_str()), {ENOENT, EEXIST});
        break;
      case 3:
        check_call("mkdir", mkdir(directory.c_str(), 0755), {EEXIST});
        break;
      case 4:
        check_call("rmdir", rmdir(directory.c_str()), {ENOENT});
        break;
      case 5:
        check_call("chmod", chmod(path.c_str(), 0600 | generate_random(8)), {ENOENT});
        break;
      default:
        write_random_size(path, O_CREAT | O_TRUNC, 3 * kPageSize);
    }
  }

  void read_name(size_t mount_index) {
    const std::filesystem::path path = select_path(mount_index);
    const uint64_t choice = generate_random(3);
    if (choice == 0) {
      struct stat status{};
      check_call("stat", stat(path.c_str(), &status), {ENOENT});
    } else if (choice == 1) {
      const FileDescriptor file = open_file(path, O_RDONLY);
      if (check_call("open", file.get(), {ENOENT}))
        check_data("read", read_at(file, 0, 3 * kPageSize), 0);
    } else {
      const FileDescriptor directory = open_file(path.parent_path(), O_RDONLY);
      std::array<char, kPageSize> entries{};
      if (check_call("opendir", directory.get())) {
        check_call("getdents", getdents64(directory.get(), entries.data(), entries.size()));
      }
    }
  }

  void read_log_tail(size_t mount_index, size_t index) {
    const uint64_t min_size = logs[index].min_size;
    const size_t size = std::min<size_t>(min_size, 100);
    const uint64_t offset = min_size - size;
    FileDescriptor new_reader;
    if (generate_random(2) == 0) {
      new_reader = open_file(get_log_path(mount_index, index), O_RDONLY);
      if (!check_call("open of a log", new_reader.get())) return;
    }
    const FileDescriptor& file =
        new_reader.is_open() ? new_reader : logs[index].readers[mount_index];
    const uint64_t choice = generate_random(3);
    if (choice == 0) return check_data("read of a log", read_at(file, offset, kPageSize), size);
    if (choice == 1) return check_data("sendfile", send_file_at(file, min_size - 1, kPageSize), 1);
    struct stat status{};
    if (!check_call("fstat", fstat(file.get(), &status))) return;
    if (std::cmp_less(status.st_size, min_size)) return record_failure("fstat", "old size");
    check_data("load from a mapping", Mapping(file, min_size).load(offset, size), size);
  }

  void run_operation(size_t mount_index) {
    const size_t log_index = generate_random(kLogCount);
    const uint64_t choice = generate_random(10);
    if (choice == 0) {
      logs[log_index].min_size +=
          write_random_size(get_log_path(mount_index, log_index), O_APPEND, 300);
    } else if (choice < 3) {
      change_name(mount_index);
    } else if (choice < 7) {
      read_name(mount_index);
    } else {
      read_log_tail(mount_index, log_index);
    }
    ++operation_count;
  }

  std::array<Log, kLogCount> logs;
  std::atomic<uint64_t> operation_count = 0;
  Mutex mutex;
  std::map<std::string, uint64_t> failure_counts ABSL_GUARDED_BY(mutex);
};

TEST_F(MixedStressTest, ContendedOperationsFailOnlyAsOnLocalFileSystem) {
  const char* count_text = std::getenv("CAPFS_STRESS_OPERATION_COUNT");
  const uint64_t min_operation_count = count_text == nullptr ? 3'000 : std::stoull(count_text);
  {
    StressThreads threads;
    for (size_t mount_index = 0; mount_index < kMountCount; ++mount_index) {
      const auto operation = [this, mount_index] { run_operation(mount_index); };
      for (size_t index = 1; index < kThreadsPerMount; ++index) threads.add_thread(operation);
      threads.add_starved_thread(operation);
    }
    while (operation_count < min_operation_count) std::this_thread::sleep_for(10ms);
  }
  const MutexLock lock(mutex);
  EXPECT_TRUE(failure_counts.empty()) << testing::PrintToString(failure_counts);
}

}  // namespace
}  // namespace capfs
