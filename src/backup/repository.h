#pragma once

#include <functional>
#include <optional>

#include "backup/object_store.h"
#include "backup/repository.pb.h"
#include "base/async.h"

namespace capfs {

// Follows the versions of backups without data.
inline constexpr uint32_t kOldestRepositoryFormatVersion = 3;
inline constexpr uint32_t kRepositoryFormatVersion = 4;
inline constexpr const char* kManifestDirectory = "manifests";
inline constexpr const char* kCancellationDirectory = "cancellations";

struct StoredBackup {
  uint32_t number = 0;  // From 1, in the order of creation.
  std::string object_name;
};

// The objects of a target that has backups with data; see docs/formats/backup-repository.md. Owned
// by `loop`, which it never blocks.
class Repository {
 public:
  // A `max_bytes_per_second` of 0 means no limit.
  Repository(EventLoop& loop, std::shared_ptr<ObjectStore> store, uint64_t max_bytes_per_second = 0)
      : loop_(loop), store_(std::move(store)), max_bytes_per_second_(max_bytes_per_second) {}

  EventLoop& get_loop() { return loop_; }

  // As in ObjectStore. With a `lock_path`, a change fails with kBusy once that object is absent.
  Task<Result<void>> write_object(std::string name, std::string content,
                                  std::string lock_path = "");
  Task<Result<Buffer>> read_object(std::string name, ObjectStore::Range range = {});
  Task<Result<std::vector<std::string>>> list_objects(std::string directory);
  Task<Result<void>> remove_object(std::string name, std::string lock_path = "");
  // Fails with kBusy if the object is absent.
  Task<Result<void>> check_lock(std::string lock_path);

  // Waits until the rate limit admits `byte_count` further bytes.
  Task<> admit_transfer(uint64_t byte_count);

  // For an object whose name ends with get_content_name() of its content. Fails with kCorrupt, or
  // with kNotSupported for another format version.
  template <typename Message>
  Task<Result<Message>> read_message(std::string name);

  // The oldest first. Omits cancelled manifests.
  Task<Result<std::vector<StoredBackup>>> list_backups();
  // By default the newest. Fails with kNotFound.
  Task<Result<StoredBackup>> find_backup(std::optional<uint32_t> number);
  Task<Result<proto::DataBackupManifest>> read_manifest(const StoredBackup& backup) {
    return read_message<proto::DataBackupManifest>(backup.object_name);
  }

  // Calls `run` for each index below `count`, at most `worker_count` at a time. Starts no further
  // call after an error.
  Task<Result<void>> run_for_each(size_t count, size_t worker_count,
                                  std::function<Task<Result<void>>(size_t)> run);

 private:
  EventLoop& loop_;
  std::shared_ptr<ObjectStore> store_;
  uint64_t max_bytes_per_second_;
  TimePoint admission_time_;
};

// Returns the SHA-256 of `content` in hexadecimal.
std::string get_content_name(std::string_view content);
bool is_content_name(std::string_view name);
std::string get_object_path(std::string_view directory, std::string_view name);

}  // namespace capfs
