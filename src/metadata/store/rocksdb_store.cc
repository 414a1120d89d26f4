#include <rocksdb/cache.h>
#include <rocksdb/db.h>
#include <rocksdb/filter_policy.h>
#include <rocksdb/perf_context.h>
#include <rocksdb/table.h>
#include <rocksdb/utilities/checkpoint.h>
#include <rocksdb/utilities/table_properties_collectors.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <cstdlib>
#include <limits>
#include <mutex>
#include <thread>

#include "base/text.h"
#include "metadata/store/empty_range_cache.h"
#include "metadata/store/record_cache.h"
#include "metadata/store/store_factories.h"

namespace capfs {
namespace {

namespace fs = std::filesystem;

constexpr Duration kFlushPollInterval = 1ms;
// A seek that passes more tombstones than this is recorded in the EmptyRangeCache.
constexpr uint64_t kMaxSkippedTombstones = 32;
// One is active, and the others wait for a flush.
constexpr int kMaxMemtableCount = 3;

// The size of each memtable of a store, and of its record cache.
uint64_t get_buffer_bytes(const RocksDbOptions& options) {
  return std::clamp(options.cache_bytes / options.store_count / (kMaxMemtableCount + 1), 64 * kKiB,
                    32 * kMiB);
}

bool is_table_file(std::string_view name) { return name.ends_with(".sst"); }

Result<void> convert_status(const rocksdb::Status& status, std::string_view operation,
                            const fs::path& path) {
  if (status.ok()) return {};
  ErrorCode code = ErrorCode::kIoError;
  if (status.IsCorruption()) code = ErrorCode::kCorrupt;
  if (status.IsNoSpace()) code = ErrorCode::kNoSpace;
  return make_error(code, "RocksDB {} in {}: {}", operation, escape_bytes(path.native()),
                    escape_bytes(status.ToString()));
}

rocksdb::Options make_database_options(const RocksDbOptions& store_options) {
  rocksdb::BlockBasedTableOptions table_options;
  table_options.block_cache = rocksdb::NewLRUCache(store_options.cache_bytes);
  table_options.filter_policy.reset(rocksdb::NewBloomFilterPolicy(/*bits_per_key=*/10));
  table_options.cache_index_and_filter_blocks = true;
  // The filter of a whole table has megabytes, and a read would load it again after each eviction.
  table_options.index_type = rocksdb::BlockBasedTableOptions::kTwoLevelIndexSearch;
  table_options.partition_filters = true;

  rocksdb::Options options;
  options.table_factory.reset(rocksdb::NewBlockBasedTableFactory(table_options));
  options.compression = rocksdb::kLZ4Compression;
  options.write_buffer_size = get_buffer_bytes(store_options);
  options.memtable_whole_key_filtering = true;
  options.memtable_prefix_bloom_size_ratio = 0.02;
  options.allow_concurrent_memtable_write = false;
  options.level_compaction_dynamic_level_bytes = true;
  options.max_background_jobs = 8;
  options.max_open_files = 1024;
  // A write stall blocks the event loop, so these limits are above the defaults.
  options.max_write_buffer_number = kMaxMemtableCount;
  options.level0_slowdown_writes_trigger = 40;
  options.level0_stop_writes_trigger = 64;
  options.table_properties_collector_factories.push_back(
      rocksdb::NewCompactOnDeletionCollectorFactory(/*sliding_window_size=*/8192,
                                                    /*deletion_trigger=*/4096));
  // Each checkpoint copies the MANIFEST file.
  options.max_manifest_file_size = 4 * kMiB;
  options.avoid_flush_during_shutdown = true;
  options.avoid_unnecessary_blocking_io = true;
  options.info_log_level = rocksdb::WARN_LEVEL;
  options.max_log_file_size = kMiB;
  options.keep_log_file_num = 2;
  options.stats_dump_period_sec = 0;
  return options;
}

// An open database, shared by the store and its checkpoint writers.
class Database {
 public:
  explicit Database(fs::path directory) : directory_(std::move(directory)) {
    write_options_.disableWAL = true;
  }
  Database(const Database&) = delete;
  Database& operator=(const Database&) = delete;
  ~Database() {
    handle_.reset();
    std::error_code ignored_error;
    fs::remove_all(directory_, ignored_error);
  }

  // Links the table files, and copies the files that RocksDB modifies.
  Result<void> restore_checkpoint(const fs::path& source) {
    std::error_code error;
    fs::create_directory(directory_, error);
    fs::directory_iterator entry;
    if (!error) entry = fs::directory_iterator(source, error);
    while (!error && entry != fs::directory_iterator()) {
      const std::string name = entry->path().filename();
      if (is_table_file(name)) {
        fs::create_hard_link(entry->path(), directory_ / name, error);
      } else if (name == "CURRENT" || name.starts_with("MANIFEST-")) {
        fs::copy_file(entry->path(), directory_ / name, error);
      }
      if (!error) entry.increment(error);
    }
    if (!error) return {};
    return make_system_error(error.value(),
                             fmt::format("restore checkpoint {}", escape_bytes(source.native())));
  }

  Result<void> open(const rocksdb::Options& options) {
    rocksdb::DB* handle = nullptr;
    const rocksdb::Status status = rocksdb::DB::Open(options, directory_, &handle);
    handle_.reset(handle);
    return convert_status(status, "open", directory_);
  }

  rocksdb::DB& get_handle() { return *handle_; }

  void write(std::string_view key, std::optional<std::string_view> value) {
    const std::scoped_lock lock(write_mutex_);
    exit_on_error(
        value ? handle_->Put(write_options_, key, *value) : handle_->Delete(write_options_, key),
        "write");
  }

  // Starts a flush of everything written so far, and returns the sequence number of the last write.
  uint64_t seal_memtable() {
    rocksdb::FlushOptions options;
    options.wait = false;
    options.allow_write_stall = true;
    const std::scoped_lock lock(write_mutex_);
    exit_on_error(handle_->Flush(options), "flush");
    return handle_->GetLatestSequenceNumber();
  }

  // Without a write-ahead log, a checkpoint holds exactly the flushed memtables. So it ends at
  // `sequence` if it is taken after the flush of seal_memtable() and before the next one.
  Result<void> write_checkpoint(uint64_t sequence, const fs::path& directory) {
    while (get_property(rocksdb::DB::Properties::kNumImmutableMemTable) > 0) {
      CAPFS_RETURN_IF_ERROR(check_checkpoint_sequence(sequence));
      std::this_thread::sleep_for(kFlushPollInterval);
    }
    rocksdb::Checkpoint* pointer = nullptr;
    rocksdb::Status status = rocksdb::Checkpoint::Create(handle_.get(), &pointer);
    if (const std::unique_ptr<rocksdb::Checkpoint> checkpoint(pointer); status.ok()) {
      status = checkpoint->CreateCheckpoint(
          directory, /*log_size_for_flush=*/std::numeric_limits<uint64_t>::max());
    }
    CAPFS_RETURN_IF_ERROR(convert_status(status, "checkpoint", directory));
    return check_checkpoint_sequence(sequence);
  }

  void exit_on_error(const rocksdb::Status& status, std::string_view operation) const {
    const Result<void> result = convert_status(status, operation, directory_);
    if (result) return;
    spdlog::critical("stopping, because a replica cannot skip a command: {}",
                     result.error().message);
    spdlog::default_logger()->flush();
    std::_Exit(EXIT_FAILURE);
  }

 private:
  uint64_t get_property(const std::string& name) {
    uint64_t value = 0;
    if (!handle_->GetIntProperty(name, &value)) {
      exit_on_error(rocksdb::Status::NotSupported(name), "property query");
    }
    return value;
  }

  // Succeeds if every write after `sequence` is still in the active memtable.
  Result<void> check_checkpoint_sequence(uint64_t sequence) {
    if (const uint64_t error_count = get_property(rocksdb::DB::Properties::kBackgroundErrors)) {
      return make_error(ErrorCode::kIoError, "RocksDB in {}: background_error_count={}",
                        escape_bytes(directory_.native()), error_count);
    }
    const std::scoped_lock lock(write_mutex_);
    const uint64_t write_count = handle_->GetLatestSequenceNumber() - sequence;
    if (get_property(rocksdb::DB::Properties::kNumEntriesActiveMemTable) == write_count) return {};
    return make_error(ErrorCode::kBusy, "write_count={} filled a memtable during the checkpoint",
                      write_count);
  }

  fs::path directory_;
  rocksdb::WriteOptions write_options_;
  std::unique_ptr<rocksdb::DB> handle_;
  std::mutex write_mutex_;
};

class RocksDbStore final : public CheckpointStore {
 public:
  RocksDbStore(fs::path disk_directory, std::shared_ptr<Database> database,
               size_t record_cache_bytes)
      : disk_directory_(std::move(disk_directory)),
        database_(std::move(database)),
        records_(record_cache_bytes) {}

  std::optional<std::string> get(std::string_view key) override {
    if (RecordCache::Value cached; records_.find_record(key, cached)) {
      return std::optional<std::string>(cached);
    }
    std::optional<std::string> value(std::in_place);
    const rocksdb::Status status = database_->get_handle().Get({}, key, &*value);
    if (status.IsNotFound()) {
      value.reset();
    } else {
      database_->exit_on_error(status, "read");
    }
    records_.put_record(key, value);
    return value;
  }

  void put(std::string_view key, std::string_view value) override {
    empty_ranges_.exclude_key(key);
    records_.put_record(key, value);
    database_->write(key, value);
  }

  void erase(std::string_view key) override {
    records_.put_record(key, std::nullopt);
    database_->write(key, std::nullopt);
  }

  void scan(std::string_view begin, std::string_view end, const Visitor& visitor) override {
    const std::string_view seek_key = empty_ranges_.skip_empty_range(begin);
    if (seek_key >= end) return;
    // Without the bound, the iterator would pass all tombstones up to the next key of any range.
    const rocksdb::Slice upper_bound(end);
    rocksdb::ReadOptions options;
    options.iterate_upper_bound = &upper_bound;
    const std::unique_ptr<rocksdb::Iterator> iterator(database_->get_handle().NewIterator(options));

    const uint64_t& tombstone_count = rocksdb::get_perf_context()->internal_delete_skipped_count;
    const uint64_t initial_tombstone_count = tombstone_count;
    iterator->Seek(seek_key);
    if (tombstone_count - initial_tombstone_count > kMaxSkippedTombstones) {
      empty_ranges_.add_range(std::string(begin),
                              iterator->Valid() ? iterator->key().ToString() : std::string(end));
    }
    while (iterator->Valid() &&
           visitor(iterator->key().ToStringView(), iterator->value().ToStringView())) {
      iterator->Next();
    }
    database_->exit_on_error(iterator->status(), "scan");
  }

  CheckpointWriter begin_checkpoint() override {
    return [database = database_, sequence = database_->seal_memtable(),
            disk_directory = disk_directory_](const std::string& directory) {
      return database->write_checkpoint(sequence, disk_directory / directory);
    };
  }

  bool is_immutable_file(std::string_view name) const override { return is_table_file(name); }

 private:
  fs::path disk_directory_;
  std::shared_ptr<Database> database_;
  EmptyRangeCache empty_ranges_;
  RecordCache records_;
};

}  // namespace

StoreFactory create_rocksdb_store_factory(fs::path disk_directory, const RocksDbOptions& options) {
  return [disk_directory = std::move(disk_directory),
          shared_options = make_database_options(options),
          record_cache_bytes = get_buffer_bytes(options)](
             Disk& /*disk*/,
             const StoreLocation& location) -> Result<std::unique_ptr<CheckpointStore>> {
    auto database = std::make_shared<Database>(disk_directory / location.working_directory);
    if (location.checkpoint_directory) {
      CAPFS_RETURN_IF_ERROR(
          database->restore_checkpoint(disk_directory / *location.checkpoint_directory));
    }
    rocksdb::Options database_options = shared_options;
    database_options.create_if_missing = !location.checkpoint_directory;
    CAPFS_RETURN_IF_ERROR(database->open(database_options));
    return std::make_unique<RocksDbStore>(disk_directory, std::move(database), record_cache_bytes);
  };
}

}  // namespace capfs
