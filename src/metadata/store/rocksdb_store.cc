#include <rocksdb/cache.h>
#include <rocksdb/file_checksum.h>
#include <rocksdb/filter_policy.h>
#include <rocksdb/perf_context.h>
#include <rocksdb/snapshot.h>
#include <rocksdb/table.h>
#include <rocksdb/utilities/table_properties_collectors.h>

#include <algorithm>

#include "metadata/store/empty_range_cache.h"
#include "metadata/store/record_cache.h"
#include "metadata/store/rocksdb_database.h"
#include "metadata/store/store_factories.h"
#include "metadata/store/table_file_system.h"

namespace capfs {
namespace {

namespace fs = std::filesystem;

// A seek that passes more tombstones than this is recorded in the EmptyRangeCache.
constexpr uint64_t kMaxSkippedTombstones = 32;
// One is active, and the others wait for a flush.
constexpr int kMaxMemtableCount = 3;

// The size of each memtable of a store, and of its record cache.
uint64_t get_buffer_bytes(const RocksDbOptions& options) {
  return std::clamp(options.cache_bytes / options.store_count / (kMaxMemtableCount + 1), 64 * kKiB,
                    32 * kMiB);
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
  options.file_checksum_gen_factory = rocksdb::GetFileChecksumGenCrc32cFactory();
  options.write_buffer_size = get_buffer_bytes(store_options);
  options.memtable_whole_key_filtering = true;
  options.memtable_prefix_bloom_size_ratio = 0.02;
  options.allow_concurrent_memtable_write = false;
  options.level_compaction_dynamic_level_bytes = true;
  options.max_background_jobs = 8;
  // A non-blocking read cannot open a table.
  options.max_open_files = -1;
  options.max_file_opening_threads = 1;
  // A write stall delays every command of the shard, so these limits are above the defaults.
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
  options.stats_dump_period_sec = 0;
  return options;
}

Result<std::optional<std::string>> read_value(RocksDbDatabase& database,
                                              const rocksdb::Snapshot* snapshot,
                                              std::string_view key, IoMode mode) {
  rocksdb::ReadOptions options;
  options.snapshot = snapshot;
  std::string value;
  const TableReadScope scope(mode);
  const rocksdb::Status status = database.get_handle().Get(options, key, &value);
  if (scope.has_refused_read()) return make_would_block_error();
  if (status.IsNotFound()) return std::nullopt;
  CAPFS_RETURN_IF_ERROR(database.convert_status(status, "read"));
  return value;
}

// An iterator over the keys below `end`, which must outlive it.
class RangeCursor {
 public:
  RangeCursor(RocksDbDatabase& database, const rocksdb::Snapshot* snapshot, std::string_view end,
              IoMode mode)
      : database_(database), upper_bound_(end), mode_(mode) {
    rocksdb::ReadOptions options;
    options.snapshot = snapshot;
    // Without the bound, the iterator would pass all tombstones up to the next key of any range.
    options.iterate_upper_bound = &upper_bound_;
    options.ignore_range_deletions = true;  // The store writes none.
    iterator_.reset(database.get_handle().NewIterator(options));
  }

  Result<void> seek_key(std::string_view key) {
    return move_iterator([&] { iterator_->Seek(key); });
  }

  // Returns `end` after the last record.
  std::string get_key() const {
    return (iterator_->Valid() ? iterator_->key() : upper_bound_).ToString();
  }

  Result<void> visit_records(const KeyValueStore::Visitor& visitor) {
    while (iterator_->Valid() &&
           visitor(iterator_->key().ToStringView(), iterator_->value().ToStringView())) {
      CAPFS_RETURN_IF_ERROR(move_iterator([&] { iterator_->Next(); }));
    }
    return {};
  }

 private:
  // The scope excludes the visitor, which may suspend its fiber.
  Result<void> move_iterator(const auto& movement) {
    const TableReadScope scope(mode_);
    movement();
    if (scope.has_refused_read()) return make_would_block_error();
    return database_.convert_status(iterator_->status(), "scan");
  }

  RocksDbDatabase& database_;
  const rocksdb::Slice upper_bound_;
  IoMode mode_;
  std::unique_ptr<rocksdb::Iterator> iterator_;
};

class RocksDbSnapshot final : public StoreReader {
 public:
  explicit RocksDbSnapshot(std::shared_ptr<RocksDbDatabase> database)
      : database_(std::move(database)), snapshot_(&database_->get_handle()) {}

  Result<std::optional<std::string>> get(std::string_view key, IoMode mode) override {
    return read_value(*database_, snapshot_.snapshot(), key, mode);
  }

  Result<void> scan(std::string_view begin, std::string_view end, IoMode mode,
                    const KeyValueStore::Visitor& visitor) override {
    RangeCursor cursor(*database_, snapshot_.snapshot(), end, mode);
    CAPFS_RETURN_IF_ERROR(cursor.seek_key(begin));
    return cursor.visit_records(visitor);
  }

 private:
  std::shared_ptr<RocksDbDatabase> database_;
  rocksdb::ManagedSnapshot snapshot_;
};

class RocksDbStore final : public CheckpointStore {
 public:
  RocksDbStore(fs::path disk_directory, std::shared_ptr<RocksDbDatabase> database,
               size_t record_cache_bytes)
      : disk_directory_(std::move(disk_directory)),
        database_(std::move(database)),
        records_(record_cache_bytes) {}

  Result<std::optional<std::string>> get(std::string_view key, IoMode mode) override {
    if (RecordCache::Value cached; records_.find_record(key, cached)) {
      return std::optional<std::string>(cached);
    }
    auto value = read_value(*database_, /*snapshot=*/nullptr, key, mode);
    if (value) records_.put_record(key, *value);
    return value;
  }

  Result<void> write(std::string_view key, std::optional<std::string_view> value,
                     IoMode mode) override {
    CAPFS_RETURN_IF_ERROR(database_->write(key, value, mode));
    if (value) empty_ranges_.exclude_key(key);
    records_.put_record(key, value);
    return {};
  }

  Result<void> scan(std::string_view begin, std::string_view end, IoMode mode,
                    const KeyValueStore::Visitor& visitor) override {
    const std::string_view first_key = empty_ranges_.skip_empty_range(begin);
    if (first_key >= end) return {};
    RangeCursor cursor(*database_, /*snapshot=*/nullptr, end, mode);
    const uint64_t& tombstone_count = rocksdb::get_perf_context()->internal_delete_skipped_count;
    const uint64_t initial_tombstone_count = tombstone_count;
    CAPFS_RETURN_IF_ERROR(cursor.seek_key(first_key));
    if (tombstone_count - initial_tombstone_count > kMaxSkippedTombstones) {
      empty_ranges_.add_range(std::string(begin), cursor.get_key());
    }
    return cursor.visit_records(visitor);
  }

  std::unique_ptr<StoreReader> create_snapshot() override {
    return std::make_unique<RocksDbSnapshot>(database_);
  }

  Result<CheckpointWriter> begin_checkpoint(IoMode mode) override {
    // RocksDB does not promise that starting a flush needs no I/O.
    if (mode == IoMode::kNonBlocking) return make_would_block_error();
    CAPFS_ASSIGN_OR_RETURN(const uint64_t sequence, database_->seal_memtable());
    return CheckpointWriter([database = database_, sequence,
                             disk_directory = disk_directory_](const std::string& directory) {
      return database->write_checkpoint(sequence, disk_directory / directory);
    });
  }

  bool is_immutable_file(std::string_view name) const override { return is_table_file(name); }

  CheckpointVerifier get_checkpoint_verifier() const override {
    return [environment = database_->get_environment(), disk_directory = disk_directory_](
               const std::string& directory, const FileChecksums& checksums) {
      return verify_rocksdb_checkpoint(*environment, disk_directory / directory, checksums);
    };
  }

 private:
  fs::path disk_directory_;
  std::shared_ptr<RocksDbDatabase> database_;
  EmptyRangeCache empty_ranges_;
  RecordCache records_;
};

}  // namespace

StoreFactory create_rocksdb_store_factory(fs::path disk_directory, const RocksDbOptions& options) {
  std::shared_ptr<rocksdb::Env> environment = options.environment;
  if (!environment) {
    environment =
        rocksdb::NewCompositeEnv(create_table_file_system(rocksdb::FileSystem::Default()));
  }
  return [disk_directory = std::move(disk_directory), environment,
          shared_options = make_database_options(options),
          record_cache_bytes = get_buffer_bytes(options)](
             Disk& /*disk*/,
             const StoreLocation& location) -> Result<std::unique_ptr<CheckpointStore>> {
    auto database =
        std::make_shared<RocksDbDatabase>(disk_directory / location.working_directory, environment);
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
