// RocksDB on a disk that is cold, slow, full or failing.

#include <fcntl.h>
#include <linux/magic.h>
#include <pthread.h>
#include <rocksdb/system_clock.h>
#include <spdlog/spdlog.h>
#include <sys/vfs.h>

#include <atomic>

#include "metadata/store/table_file_system.h"
#include "replica/store_fixture.h"

namespace capfs {
namespace {

using rocksdb::IODebugContext;
using rocksdb::IOOptions;
using rocksdb::IOStatus;

// Runs before each write and sync of RocksDB, on any thread.
using WriteHook = std::function<IOStatus(rocksdb::Env::IOPriority)>;

class HookedFile final : public rocksdb::FSWritableFileOwnerWrapper {
 public:
  HookedFile(std::unique_ptr<FSWritableFile> file, WriteHook hook)
      : FSWritableFileOwnerWrapper(std::move(file)), hook_(std::move(hook)) {}

  using FSWritableFileOwnerWrapper::Append;
  IOStatus Append(const rocksdb::Slice& data, const IOOptions& options,
                  IODebugContext* context) override {
    const IOStatus status = hook_(GetIOPriority());
    return status.ok() ? target()->Append(data, options, context) : status;
  }
  IOStatus Sync(const IOOptions& /*options*/, IODebugContext* /*context*/) override {
    return hook_(GetIOPriority());
  }

 private:
  WriteHook hook_;
};

class HookedFileSystem final : public rocksdb::FileSystemWrapper {
 public:
  explicit HookedFileSystem(WriteHook hook)
      : FileSystemWrapper(Default()), hook_(std::move(hook)) {}

  const char* Name() const override { return "HookedFileSystem"; }
  IOStatus NewWritableFile(const std::string& path, const rocksdb::FileOptions& options,
                           std::unique_ptr<rocksdb::FSWritableFile>* file,
                           IODebugContext* context) override {
    IOStatus status = target()->NewWritableFile(path, options, file, context);
    if (status.ok()) *file = std::make_unique<HookedFile>(std::move(*file), hook_);
    return status;
  }

 private:
  WriteHook hook_;
};

// RocksDB sleeps for a second after each background error.
class ShortSleepClock final : public rocksdb::SystemClockWrapper {
 public:
  ShortSleepClock() : SystemClockWrapper(Default()) {}

  const char* Name() const override { return "ShortSleepClock"; }
  void SleepForMicroseconds(int microseconds) override {
    target_->SleepForMicroseconds(std::min(microseconds, 1000));
  }
};

class HookedEnvironment final : public rocksdb::EnvWrapper {
 public:
  explicit HookedEnvironment(WriteHook hook) : EnvWrapper(Default()) {
    file_system_ = create_table_file_system(std::make_shared<HookedFileSystem>(std::move(hook)));
    system_clock_ = std::make_shared<ShortSleepClock>();
  }
};

constexpr rocksdb::Env::IOPriority kFlushPriority = rocksdb::Env::IO_HIGH;
// The priority of a flush that starts while writes are already delayed or stopped.
constexpr rocksdb::Env::IOPriority kStalledFlushPriority = rocksdb::Env::IO_USER;
constexpr rocksdb::Env::IOPriority kCompactionPriority = rocksdb::Env::IO_LOW;

// While writes are delayed, flushes and compactions have the same priority.
bool is_compaction_thread() {
  std::array<char, 16> name{};
  pthread_getname_np(pthread_self(), name.data(), name.size());
  return std::string_view(name.data()).starts_with("rocksdb:low");
}

class RocksDbFaultTest : public StoreFixture {
 protected:
  void SetUp() override { spdlog::set_level(spdlog::level::off); }
  // The hooks use the members of this class.
  void TearDown() override { close_store(); }

  // The memtables have 64 KiB.
  void set_write_hook(WriteHook hook) {
    factory = create_rocksdb_store_factory(
        directory.get_path(),
        {.cache_bytes = 16 * kKiB,
         .environment = std::make_shared<HookedEnvironment>(std::move(hook))});
  }

  void write_records(uint64_t count, uint64_t key_count) {
    for (; count > 0; --count) {
      const std::string key = format_key(world.get_random().generate_below(key_count));
      store.put(key, expected[key] = world.get_random().generate_bytes(500));
    }
  }

  Result<void> write_checkpoint(const std::string& name) {
    CheckpointStore::CheckpointWriter writer;
    CAPFS_RETURN_IF_ERROR(run_job([&] { writer = store.begin_checkpoint(); }));
    return writer(name);
  }

  void expect_checkpoint_content(const std::string& name) {
    ASSERT_OK(open_store(name));
    EXPECT_OK(run_job([&] { EXPECT_EQ(read_all_entries(store), expected); }));
  }

  void drop_cached_pages() {
    const auto path = directory.get_path() / fmt::format("store-{}", store_count - 1);
    for (const auto& entry : std::filesystem::directory_iterator(path)) {
      const FileDescriptor descriptor(open(entry.path().c_str(), O_RDONLY | O_CLOEXEC));
      posix_fadvise(descriptor.get(), 0, 0, POSIX_FADV_DONTNEED);
    }
  }

  Entries expected;
  std::atomic<int> operations_until_fault = -1;
  std::atomic<bool> is_stalled = false;
};

TEST_F(RocksDbFaultTest, ErrorAtEachWriteIsReportedAndLeavesNoFiles) {
  for (const IOStatus& error : {IOStatus::NoSpace(), IOStatus::IOError()}) {
    set_write_hook(
        [this, error](auto) { return --operations_until_fault < 0 ? error : IOStatus::OK(); });
    int failure_count = 0;
    for (bool has_succeeded = false; !has_succeeded;) {
      SCOPED_TRACE(failure_count);
      std::filesystem::remove_all(directory.get_path() / "checkpoint");
      ASSERT_EQ(disk->list_directory("").value(), std::vector<std::string>());
      expected.clear();
      operations_until_fault = failure_count;
      Result<void> result = open_store();
      if (result) result = run_job([&] { write_records(600, 100); });
      if (result) result = write_checkpoint("checkpoint");
      close_store();
      has_succeeded = result.has_value();
      if (!has_succeeded) ++failure_count;
    }
    EXPECT_GT(failure_count, 20);
    operations_until_fault = INT_MAX;
    expect_checkpoint_content("checkpoint");
    close_store();
  }
}

TEST_F(RocksDbFaultTest, CheckpointsContinueAfterACompactionLackedSpace) {
  operations_until_fault = 0;
  set_write_hook([this](auto priority) {
    const bool fails = priority == kCompactionPriority && operations_until_fault-- == 0;
    return fails ? IOStatus::NoSpace() : IOStatus::OK();
  });
  ASSERT_OK(open_store());
  // Ends once a later compaction has written.
  while (operations_until_fault > -2) ASSERT_OK(run_job([&] { write_records(200, 100); }));
  ASSERT_OK(write_checkpoint("checkpoint"));
  expect_checkpoint_content("checkpoint");
}

TEST_F(RocksDbFaultTest, StalledWriteFailsIfEveryCompactionLacksSpace) {
  set_write_hook([](auto priority) {
    // Only tables have a priority. An error of the MANIFEST file would fail the store at once.
    const bool fails = priority != rocksdb::Env::IO_TOTAL && is_compaction_thread();
    return fails ? IOStatus::NoSpace() : IOStatus::OK();
  });
  ASSERT_OK(open_store());
  const Result<void> result = run_job([&] {
    // Each flush adds a table to level 0, until RocksDB stops the writes.
    for (int flush_index = 0; flush_index < 1000; ++flush_index) {
      write_records(1, 1);
      store.begin_checkpoint();
    }
  });
  EXPECT_TRUE(has_error(result, ErrorCode::kNoSpace));
}

TEST_F(RocksDbFaultTest, WriteStallSuspendsTheJob) {
  set_write_hook([this](auto priority) {
    if (priority == kFlushPriority || priority == kStalledFlushPriority) is_stalled.wait(true);
    return IOStatus::OK();
  });
  ASSERT_OK(open_store());
  is_stalled = true;
  const auto job = process.start_task(store.run_job([&] { write_records(600, 100); }));
  EXPECT_TRUE(world.run_until([&] { return store.get_wait_duration() > 20ms; }));
  EXPECT_FALSE(job.is_complete());
  is_stalled = false;
  is_stalled.notify_all();
  ASSERT_TRUE(world.run_until_complete(job));
  ASSERT_OK(write_checkpoint("checkpoint"));
  expect_checkpoint_content("checkpoint");
}

TEST_F(RocksDbFaultTest, OnlyABlockingReadReportsTheEndOfAFile) {
  struct statfs status{};
  ASSERT_EQ(statfs(directory.get_path().c_str(), &status), 0);
  if (status.f_type == TMPFS_MAGIC) GTEST_SKIP() << "reads on tmpfs do not use RWF_NOWAIT";
  ASSERT_OK(disk->open_file("table", OpenMode::kCreateEmpty));
  std::unique_ptr<rocksdb::FSRandomAccessFile> file;
  ASSERT_TRUE(create_table_file_system(rocksdb::FileSystem::Default())
                  ->NewRandomAccessFile(directory.get_path() / "table", {}, &file, nullptr)
                  .ok());
  for (const IoMode mode : {IoMode::kNonBlocking, IoMode::kBlocking}) {
    const TableReadScope scope(mode);
    char byte = 0;
    rocksdb::Slice bytes;
    EXPECT_EQ(file->Read(0, 1, {}, &bytes, &byte, nullptr).ok(), mode == IoMode::kBlocking);
    EXPECT_EQ(scope.has_refused_read(), mode == IoMode::kNonBlocking);
  }
}

TEST_F(RocksDbFaultTest, OnlyReadsThatMissThePageCacheSuspendTheJob) {
  struct statfs status{};
  ASSERT_EQ(statfs(directory.get_path().c_str(), &status), 0);
  if (status.f_type != EXT4_SUPER_MAGIC && status.f_type != XFS_SUPER_MAGIC) {
    GTEST_SKIP() << "the temporary directory is not on ext4 or XFS";
  }
  factory = create_rocksdb_store_factory(directory.get_path(), {.cache_bytes = 16 * kKiB});
  ASSERT_OK(open_store());
  ASSERT_OK(run_job([&] { write_records(3000, 2000); }));
  ASSERT_OK(write_checkpoint("checkpoint"));
  ASSERT_OK(open_store("checkpoint"));

  const auto count_waits_of_reads = [&](bool drops_pages) {
    const double initial_count = get_wait_count();
    EXPECT_OK(run_job([&] {
      for (uint64_t number = 0; number < 2000; number += 10) {
        const std::string key = format_key(number);
        const std::string end = format_key(number + 100);
        if (drops_pages) drop_cached_pages();
        ASSERT_EQ(store.get(key),
                  expected.contains(key) ? std::optional(expected[key]) : std::nullopt);
        ASSERT_EQ(scan_entries(store, key, end),
                  Entries(expected.lower_bound(key), expected.lower_bound(end)));
      }
    }));
    return get_wait_count() - initial_count;
  };
  const double warm_wait_count = count_waits_of_reads(/*drops_pages=*/false);
  // The kernel may evict a few pages by itself.
  EXPECT_LT(warm_wait_count, 100);
  EXPECT_GT(count_waits_of_reads(/*drops_pages=*/true), 100);
}

}  // namespace
}  // namespace capfs
