#pragma once

#include <rocksdb/db.h>

#include <filesystem>
#include <mutex>

#include "metadata/store/checkpoint_store.h"

namespace capfs {

inline bool is_table_file(std::string_view name) { return name.ends_with(".sst"); }

// As CheckpointStore::CheckpointVerifier.
Result<void> verify_rocksdb_checkpoint(rocksdb::Env& environment,
                                       const std::filesystem::path& directory,
                                       const CheckpointStore::FileChecksums& checksums);

// A RocksDB database without a write-ahead log, which is deleted when it is closed. A store shares
// it with its snapshots and checkpoint writers. Thread-safe once it is open.
//
// A compaction that lacks space is retried, but only a few times while one write is stalled. After
// that, or any other background error, every write and checkpoint fails.
class RocksDbDatabase {
 public:
  RocksDbDatabase(std::filesystem::path directory, std::shared_ptr<rocksdb::Env> environment);
  RocksDbDatabase(const RocksDbDatabase&) = delete;
  RocksDbDatabase& operator=(const RocksDbDatabase&) = delete;
  ~RocksDbDatabase();

  // Before open(): links the table files, and copies the files that RocksDB modifies.
  Result<void> restore_checkpoint(const std::filesystem::path& source);
  Result<void> open(rocksdb::Options options);

  // For reads.
  rocksdb::DB& get_handle() { return *handle_; }
  const std::shared_ptr<rocksdb::Env>& get_environment() const { return environment_; }
  Result<void> convert_status(const rocksdb::Status& status, std::string_view operation) const;

  // As CheckpointStore::write().
  Result<void> write(std::string_view key, std::optional<std::string_view> value, IoMode mode);
  // Starts a flush of everything written so far, and returns the sequence number of the last write.
  Result<uint64_t> seal_memtable();
  // Fails with kBusy if writes after `sequence` may have been flushed too.
  Result<void> write_checkpoint(uint64_t sequence, const std::filesystem::path& directory);

 private:
  class ErrorListener;

  uint64_t get_property(const std::string& name);
  Result<void> check_checkpoint_sequence(uint64_t sequence);

  std::filesystem::path directory_;
  std::shared_ptr<rocksdb::Env> environment_;
  std::shared_ptr<ErrorListener> error_listener_;
  std::unique_ptr<rocksdb::DB> handle_;
  // Makes the sequence number agree with the content of the active memtable.
  std::mutex write_mutex_;
};

}  // namespace capfs
