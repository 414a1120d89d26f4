// Appends while a reader is preempted between its lookup of the last page and its load of the size.
// The parameter is the writer's mount; the readers use mount 0. CAPFS_SIZE_CHANGE_COUNT sets the
// length of the run.

#include <deque>

#include "base/whole_file.h"
#include "fuse/stress_threads.h"
#include "support/mount_fixture.h"

namespace capfs {
namespace {

// With this, the reader uses the page cache.
constexpr uint64_t kInitialSize = (128 * kKiB) + 1;
constexpr size_t kReadSize = 64;
// Each file is idle for long enough that its read gate opens.
constexpr size_t kFilesPerReader = 24;
// With the reader barrier, the size cannot grow during this time.
// The first appends and every hundredth use the long one, so that a slow machine also detects a
// missing barrier.
constexpr Duration kShortPreemptionDuration = 8ms;
constexpr Duration kLongPreemptionDuration = 250ms;
constexpr uint64_t kDefaultAppendCount = 80;
constexpr int kMaxPreemptionAttempts = 200;

struct GrowingFile {
  GrowingFile(const std::string& writer_path, const std::string& path, bool is_mapped)
      : reader_path(path),
        reader(open_file(path, O_RDONLY)),
        writer(open_file(writer_path, O_RDWR)) {
    if (is_mapped) mapping.emplace(reader, kGiB);
  }

  const std::string reader_path;
  const FileDescriptor reader;
  const FileDescriptor writer;
  std::optional<Mapping> mapping;
  std::atomic<uint64_t> size = kInitialSize;
};

void check_tail(const ReadOutcome& data) {
  ASSERT_TRUE(data) << "errno=" << data.error();
  ASSERT_FALSE(data->empty()) << "false end of file";
  ASSERT_EQ(data->find_first_not_of('x'), std::string::npos) << "zeros";
}

class PreemptedReaderTest : public MountTest, public testing::WithParamInterface<size_t> {
 public:
  enum class ReadMethod : uint8_t { kRead, kSplice, kSpliceFromWriter };

  // One reading thread, which has a core of its own.
  struct Reader {
    std::deque<GrowingFile> files;
    std::atomic<GrowingFile*> file = nullptr;
    std::atomic<ReadMethod> method = ReadMethod::kRead;
    std::atomic<pid_t> thread_id = 0;
    cpu_set_t core{};
  };

  static void read_tails(const std::stop_token& token, Reader* reader) {
    sched_setaffinity(0, sizeof(reader->core), &reader->core);
    reader->thread_id = gettid();
    while (!token.stop_requested()) {
      const GrowingFile& file = *reader->file;
      const ReadMethod method = reader->method;
      const FileDescriptor& source =
          method == ReadMethod::kSpliceFromWriter ? file.writer : file.reader;
      check_tail(
          (method == ReadMethod::kRead ? read_at : send_file_at)(source, file.size - 1, kReadSize));
    }
  }

  static void set_policy(const Reader& reader, int policy) {
    const sched_param parameters{};
    sched_setscheduler(reader.thread_id, policy, &parameters);
  }

  // Returns while this thread occupies the reader's core, and false if the reader is elsewhere.
  bool preempt_in_page_lookup(const Reader& reader) {
    sched_setaffinity(0, sizeof(reader.core), &reader.core);
    const sched_param priority{.sched_priority = 1};
    sched_setscheduler(0, SCHED_FIFO, &priority);
    // Some kernels preempt a system call only under this policy.
    set_policy(reader, SCHED_IDLE);
    const std::string stack_path = fmt::format("/proc/self/task/{}/stack", reader.thread_id.load());
    for (int attempt = 0; attempt < kMaxPreemptionAttempts; ++attempt) {
      std::this_thread::sleep_for(20us);
      const std::string stack = read_whole_file(stack_path).value_or("");
      if (stack.find("filemap_get_read_batch") == std::string::npos) continue;
      ++lookup_preemption_count;
      return true;
    }
    return false;
  }

  void append_during_preemption(const Reader& reader, GrowingFile& file) {
    std::atomic<bool> is_ready = false;
    const std::jthread occupant([&](const std::stop_token& token) {
      // With preempt=none, only a hypervisor can stop the reader there.
      const bool is_preempted =
          (lookup_preemption_count > 0 || append_count < 50) && preempt_in_page_lookup(reader);
      is_ready = true;
      is_ready.notify_one();
      const bool is_long = append_count < kDefaultAppendCount || generate_random(100) == 0;
      const auto end_time = std::chrono::steady_clock::now() +
                            (is_long ? kLongPreemptionDuration : kShortPreemptionDuration);
      while (is_preempted && !token.stop_requested() &&
             std::chrono::steady_clock::now() < end_time) {
      }
      set_policy(reader, SCHED_OTHER);
    });
    is_ready.wait(false);
    const size_t size = 1 + generate_random(40);
    write_at(file.writer, file.size, std::string(size, 'x'));
    file.size += size;
    check_tail(send_file_at(file.reader, file.size - 1, kReadSize));
  }

  void run_reader(size_t reader_index, cpu_set_t core, uint64_t required_count) {
    Reader reader{.core = core};
    for (size_t index = 0; index < kFilesPerReader; ++index) {
      const std::string name = fmt::format("{}-{}", reader_index, index);
      write_file(get_path(1, name), std::string(kInitialSize, 'x'));
      reader.file = &reader.files.emplace_back(get_path(GetParam(), name), get_path(0, name),
                                               /*is_mapped=*/index % 4 == 0);
    }
    const std::jthread thread(read_tails, &reader);
    ASSERT_TRUE(wait_until([&] { return reader.thread_id != 0; }));
    for (size_t index = 0; !HasFailure() && append_count < required_count; ++index) {
      GrowingFile& file = reader.files[index % kFilesPerReader];
      if (file.mapping) {
        ASSERT_EQ(file.mapping->load(get_status(file.reader).st_size - 1, 1), "x");
      }
      if (generate_random(100) == 0) {
        check_tail(send_file_at(open_file(file.reader_path, O_RDONLY), file.size - 1, kReadSize));
      }
      reader.method = static_cast<ReadMethod>(generate_random(GetParam() == 0 ? 3 : 2));
      reader.file = &file;
      append_during_preemption(reader, file);
      ++append_count;
    }
  }

  std::atomic<uint64_t> append_count = 0;
  std::atomic<uint64_t> lookup_preemption_count = 0;
};

TEST_P(PreemptedReaderTest, SeesNeitherPaddingNorOldEndOfFile) {
  const char* count_text = std::getenv("CAPFS_SIZE_CHANGE_COUNT");
  const uint64_t required_count =
      count_text == nullptr ? kDefaultAppendCount : std::stoull(count_text);
  const size_t reader_count = count_text == nullptr ? 1 : 3;
  const uint64_t core_index = generate_random(CPU_SETSIZE);
  {
    std::deque<std::jthread> threads;
    for (size_t index = 0; index < reader_count; ++index) {
      threads.emplace_back(
          [=, this] { run_reader(index, select_core(core_index + index), required_count); });
    }
  }
  fmt::print("append_count={} lookup_preemption_count={}\n", append_count.load(),
             lookup_preemption_count.load());
}

INSTANTIATE_TEST_SUITE_P(Writer, PreemptedReaderTest, testing::Values(0, 1),
                         [](const auto& test) { return test.param == 0 ? "Local" : "Remote"; });

}  // namespace
}  // namespace capfs
