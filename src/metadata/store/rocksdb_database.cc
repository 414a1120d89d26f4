#include "metadata/store/rocksdb_database.h"

#include <rocksdb/convenience.h>
#include <rocksdb/utilities/checkpoint.h>
#include <spdlog/spdlog.h>
#include <sys/stat.h>

#include <atomic>
#include <boost/endian/conversion.hpp>
#include <limits>
#include <set>
#include <thread>

#include "base/check.h"
#include "base/text.h"
#include "base/units.h"
#include "base/whole_file.h"

namespace capfs {
namespace {

namespace fs = std::filesystem;
using Properties = rocksdb::DB::Properties;

constexpr Duration kPollInterval = 1ms;
// Of compactions that lack space, while one write is stalled.
constexpr int kMaxStalledRetryCount = 8;
// The lowest max_open_files that RocksDB accepts.
constexpr int kMinOpenFileCount = 20;

// RocksDB's own logger writes to a file, at times under the database's mutex, and fails an
// assertion after ENOSPC. Errors reach the server's log as results, or through ErrorListener.
class NullLogger final : public rocksdb::Logger {
 public:
  using Logger::Logv;
  void Logv(const char* /*format*/, va_list /*arguments*/) override {}
};

// RocksDB computes the checksum of a table while it writes the table, and keeps it in the MANIFEST.
rocksdb::Status verify_table(const rocksdb::Options& options, const fs::path& path,
                             const rocksdb::LiveFileMetaData& table, uint32_t crc32c) {
  // The tables of releases before 0.4.0 have only the checksums of their blocks.
  if (table.file_checksum.size() != sizeof(crc32c)) {
    return rocksdb::VerifySstFileChecksum(options, rocksdb::EnvOptions(), path);
  }
  const uint32_t expected_crc32c = boost::endian::load_big_u32(
      reinterpret_cast<const unsigned char*>(table.file_checksum.data()));
  if (crc32c == expected_crc32c) return rocksdb::Status::OK();
  return rocksdb::Status::Corruption(fmt::format("{} has crc32c={:#x}, but was written with {:#x}",
                                                 table.relative_filename, crc32c, expected_crc32c));
}

rocksdb::Status verify_tables(rocksdb::Env& environment, const fs::path& directory,
                              const CheckpointStore::FileChecksums& checksums) {
  rocksdb::Options options;
  options.env = &environment;
  options.info_log = std::make_shared<NullLogger>();
  // The opening is to read the MANIFEST, and not every table.
  options.max_open_files = kMinOpenFileCount;
  options.max_file_opening_threads = 1;
  options.skip_stats_update_on_db_open = true;
  rocksdb::DB* pointer = nullptr;
  rocksdb::Status status = rocksdb::DB::OpenForReadOnly(options, directory, &pointer);
  const std::unique_ptr<rocksdb::DB> handle(pointer);
  if (!status.ok()) return status;
  std::vector<rocksdb::LiveFileMetaData> tables;
  handle->GetLiveFilesMetaData(&tables);
  std::set<std::string> table_names;
  for (const rocksdb::LiveFileMetaData& table : tables) {
    table_names.insert(table.relative_filename);
    const auto checksum = checksums.find(table.relative_filename);
    if (checksum == checksums.end()) continue;
    status = verify_table(options, directory / table.relative_filename, table, checksum->second);
    if (!status.ok()) return status;
  }
  // RocksDB takes a damaged length in the MANIFEST for a torn write, and omits the later records.
  std::vector<std::string> names;
  status = environment.GetChildren(directory, &names);
  for (const std::string& name : names) {
    if (is_table_file(name) && !table_names.contains(name)) {
      return rocksdb::Status::Corruption(fmt::format("the MANIFEST does not list {}", name));
    }
  }
  return status;
}

}  // namespace

Result<void> verify_rocksdb_checkpoint(rocksdb::Env& environment, const fs::path& directory,
                                       const CheckpointStore::FileChecksums& checksums) {
  const rocksdb::Status status = verify_tables(environment, directory, checksums);
  if (status.ok()) return {};
  const bool is_transient = status.IsIOError() && !status.IsPathNotFound();
  return make_error(is_transient ? ErrorCode::kIoError : ErrorCode::kCorrupt,
                    "RocksDB checkpoint {}: {}", escape_bytes(directory.native()),
                    escape_bytes(status.ToString()));
}

class RocksDbDatabase::ErrorListener final : public rocksdb::EventListener {
 public:
  void OnBackgroundError(rocksdb::BackgroundErrorReason reason, rocksdb::Status* status) override {
    spdlog::warn("a RocksDB background job failed: {}", escape_bytes(status->ToString()));
    if (reason == rocksdb::BackgroundErrorReason::kCompaction && status->IsNoSpace() &&
        (!is_write_stalled_ || ++stalled_retry_count_ <= kMaxStalledRetryCount)) {
      // RocksDB deletes the output, and repeats the compaction after a second.
      *status = rocksdb::Status::OK();
      return;
    }
    std::call_once(first_error_flag_, [&] {
      first_error_ = *status;
      has_error_ = true;
    });
  }

  // The replica recovers from its snapshot and log instead.
  void OnErrorRecoveryBegin(rocksdb::BackgroundErrorReason /*reason*/, rocksdb::Status /*status*/,
                            bool* should_recover) override {
    *should_recover = false;
  }

  rocksdb::Status get_status() const { return has_error_ ? first_error_ : rocksdb::Status::OK(); }

  // Only a completed background job or a background error ends a write that RocksDB has stopped.
  void set_write_stalled(bool is_stalled) {
    if (is_write_stalled_ == is_stalled) return;
    stalled_retry_count_ = 0;
    is_write_stalled_ = is_stalled;
  }

 private:
  std::atomic<bool> is_write_stalled_ = false;
  std::atomic<int> stalled_retry_count_ = 0;
  std::once_flag first_error_flag_;
  rocksdb::Status first_error_;  // Constant once `has_error_` is set.
  std::atomic<bool> has_error_ = false;
};

RocksDbDatabase::RocksDbDatabase(fs::path directory, std::shared_ptr<rocksdb::Env> environment)
    : directory_(std::move(directory)),
      environment_(std::move(environment)),
      error_listener_(std::make_shared<ErrorListener>()) {}

RocksDbDatabase::~RocksDbDatabase() {
  handle_.reset();
  std::error_code ignored_error;
  fs::remove_all(directory_, ignored_error);
}

Result<void> RocksDbDatabase::restore_checkpoint(const fs::path& source) {
  std::error_code error;
  fs::create_directory(directory_, error);
  fs::directory_iterator entry;
  if (!error) entry = fs::directory_iterator(source, error);
  while (!error && entry != fs::directory_iterator()) {
    const std::string name = entry->path().filename();
    if (is_table_file(name)) {
      fs::create_hard_link(entry->path(), directory_ / name, error);
    } else if (name == "CURRENT" || name.starts_with("MANIFEST-")) {
      // fs::copy_file() of libstdc++ 12 reports success after a short write to a full disk.
      CAPFS_ASSIGN_OR_RETURN(const std::string content, read_whole_file(entry->path(), kGiB));
      CAPFS_RETURN_IF_ERROR(write_whole_file(directory_ / name, content, S_IRUSR | S_IWUSR));
    }
    if (!error) entry.increment(error);
  }
  if (!error) return {};
  return make_system_error(error.value(),
                           fmt::format("restore checkpoint {}", escape_bytes(source.native())));
}

Result<void> RocksDbDatabase::open(rocksdb::Options options) {
  options.env = environment_.get();
  options.info_log = std::make_shared<NullLogger>();
  options.listeners.push_back(error_listener_);
  rocksdb::DB* handle = nullptr;
  const rocksdb::Status status = rocksdb::DB::Open(options, directory_, &handle);
  handle_.reset(handle);
  return convert_status(status, "open");
}

Result<void> RocksDbDatabase::convert_status(const rocksdb::Status& status,
                                             std::string_view operation) const {
  if (status.ok()) return {};
  ErrorCode code = ErrorCode::kIoError;
  if (status.IsCorruption()) code = ErrorCode::kCorrupt;
  if (status.IsNoSpace()) code = ErrorCode::kNoSpace;
  return make_error(code, "RocksDB {} in {}: {}", operation, escape_bytes(directory_.native()),
                    escape_bytes(status.ToString()));
}

Result<void> RocksDbDatabase::write(std::string_view key, std::optional<std::string_view> value,
                                    IoMode mode) {
  CAPFS_RETURN_IF_ERROR(convert_status(error_listener_->get_status(), "background job"));
  error_listener_->set_write_stalled(mode == IoMode::kBlocking);
  // A stop may last as long as a compaction, and a thread that waited would delay a shutdown.
  if (mode == IoMode::kBlocking && get_property(Properties::kIsWriteStopped) != 0) {
    std::this_thread::sleep_for(kPollInterval);
    return make_would_block_error();
  }
  rocksdb::WriteOptions options;
  options.disableWAL = true;
  options.no_slowdown = mode == IoMode::kNonBlocking;
  const std::scoped_lock lock(write_mutex_);
  const rocksdb::Status status =
      value ? handle_->Put(options, key, *value) : handle_->Delete(options, key);
  if (status.IsIncomplete()) return make_would_block_error();
  error_listener_->set_write_stalled(false);
  return convert_status(status, "write");
}

Result<uint64_t> RocksDbDatabase::seal_memtable() {
  CAPFS_RETURN_IF_ERROR(convert_status(error_listener_->get_status(), "background job"));
  rocksdb::FlushOptions options;
  options.wait = false;
  options.allow_write_stall = true;
  const std::scoped_lock lock(write_mutex_);
  CAPFS_RETURN_IF_ERROR(convert_status(handle_->Flush(options), "flush"));
  return handle_->GetLatestSequenceNumber();
}

// Without a write-ahead log, a checkpoint holds exactly the flushed memtables. So it ends at
// `sequence` if it is taken after the flush of seal_memtable() and before the next one.
Result<void> RocksDbDatabase::write_checkpoint(uint64_t sequence, const fs::path& directory) {
  while (get_property(Properties::kNumImmutableMemTable) > 0) {
    CAPFS_RETURN_IF_ERROR(check_checkpoint_sequence(sequence));
    std::this_thread::sleep_for(kPollInterval);
  }
  rocksdb::Checkpoint* pointer = nullptr;
  rocksdb::Status status = rocksdb::Checkpoint::Create(handle_.get(), &pointer);
  if (const std::unique_ptr<rocksdb::Checkpoint> checkpoint(pointer); status.ok()) {
    status = checkpoint->CreateCheckpoint(
        directory, /*log_size_for_flush=*/std::numeric_limits<uint64_t>::max());
  }
  CAPFS_RETURN_IF_ERROR(convert_status(status, "checkpoint"));
  return check_checkpoint_sequence(sequence);
}

uint64_t RocksDbDatabase::get_property(const std::string& name) {
  uint64_t value = 0;
  CAPFS_CHECK(handle_->GetIntProperty(name, &value), "RocksDB lacks the property name={}", name);
  return value;
}

// Succeeds if every write after `sequence` is still in the active memtable.
Result<void> RocksDbDatabase::check_checkpoint_sequence(uint64_t sequence) {
  CAPFS_RETURN_IF_ERROR(convert_status(error_listener_->get_status(), "background job"));
  const std::scoped_lock lock(write_mutex_);
  const uint64_t write_count = handle_->GetLatestSequenceNumber() - sequence;
  if (get_property(Properties::kNumEntriesActiveMemTable) == write_count) return {};
  return make_error(ErrorCode::kBusy, "write_count={} filled a memtable during the checkpoint",
                    write_count);
}

}  // namespace capfs
