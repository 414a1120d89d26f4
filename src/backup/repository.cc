#include "backup/repository.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <absl/strings/numbers.h>

#include <algorithm>

#include "base/checksum.h"

namespace capfs {
namespace {

struct IndexedWork {
  size_t count = 0;
  std::function<Task<Result<void>>(size_t)> run;
  size_t next_index = 0;
  Result<void> result;
};

Task<> run_worker(IndexedWork* work) {
  while (work->result && work->next_index < work->count) {
    Result<void> result = co_await work->run(work->next_index++);
    if (work->result) work->result = std::move(result);
  }
}

Result<void> check_lock_object(ObjectStore& store, const std::string& lock_path) {
  if (lock_path.empty()) return {};
  const Result<Buffer> content = store.read_object(lock_path, {});
  if (has_error(content, ErrorCode::kNotFound)) {
    return make_error(ErrorCode::kBusy, "another backup has taken over the lock of the target");
  }
  CAPFS_RETURN_IF_ERROR(content);
  return {};
}

}  // namespace

std::string get_object_path(std::string_view directory, std::string_view name) {
  return fmt::format("{}/{}", directory, name);
}

std::string get_content_name(std::string_view content) {
  const Sha256 hash = compute_sha256(content);
  return absl::BytesToHexString({hash.data(), hash.size()});
}

bool is_content_name(std::string_view name) {
  return name.size() == 2 * sizeof(Sha256) && std::ranges::all_of(name, absl::ascii_isxdigit);
}

Task<Result<void>> Repository::write_object(std::string name, std::string content,
                                            std::string lock_path) {
  return run_offloaded(loop_, WorkKind::kDisk,
                       [store = store_, name = std::move(name), content = std::move(content),
                        lock_path = std::move(lock_path)] {
                         return store->write_object(
                             name, content, [&] { return check_lock_object(*store, lock_path); });
                       });
}

Task<Result<Buffer>> Repository::read_object(std::string name, ObjectStore::Range range) {
  return run_offloaded(loop_, WorkKind::kDisk, [store = store_, name = std::move(name), range] {
    return store->read_object(name, range);
  });
}

Task<Result<std::vector<std::string>>> Repository::list_objects(std::string directory) {
  return run_offloaded(loop_, WorkKind::kDisk, [store = store_, directory = std::move(directory)] {
    return store->list_objects(directory);
  });
}

Task<Result<void>> Repository::remove_object(std::string name, std::string lock_path) {
  return run_offloaded(loop_, WorkKind::kDisk,
                       [store = store_, name = std::move(name), lock_path = std::move(lock_path)] {
                         return store->remove_object(
                             name, [&] { return check_lock_object(*store, lock_path); });
                       });
}

Task<Result<void>> Repository::check_lock(std::string lock_path) {
  return run_offloaded(loop_, WorkKind::kDisk, [store = store_, lock_path = std::move(lock_path)] {
    return check_lock_object(*store, lock_path);
  });
}

Task<> Repository::admit_transfer(uint64_t byte_count) {
  if (max_bytes_per_second_ == 0) co_return;
  const TimePoint now = loop_.get_time();
  admission_time_ = std::max(admission_time_, now) +
                    Duration(byte_count * Duration(1s).count() / max_bytes_per_second_);
  co_await sleep_for(loop_, admission_time_ - now);
}

template <typename Message>
Task<Result<Message>> Repository::read_message(std::string name) {
  CAPFS_CO_ASSIGN_OR_RETURN(const Buffer content, co_await read_object(name));
  Message message;
  if (!name.ends_with(get_content_name(content.get_view())) ||
      !message.ParseFromArray(content.data(), static_cast<int>(content.size()))) {
    co_return make_error(ErrorCode::kCorrupt, "{} is damaged: it does not match its SHA-256", name);
  }
  if (message.format_version() < kOldestRepositoryFormatVersion ||
      message.format_version() > kRepositoryFormatVersion) {
    co_return make_error(
        ErrorCode::kNotSupported, "{}: format_version={}, but this program reads {} to {}", name,
        message.format_version(), kOldestRepositoryFormatVersion, kRepositoryFormatVersion);
  }
  co_return message;
}

template Task<Result<proto::PackIndex>> Repository::read_message(std::string name);
template Task<Result<proto::DataBackupManifest>> Repository::read_message(std::string name);

Task<Result<std::vector<StoredBackup>>> Repository::list_backups() {
  CAPFS_CO_ASSIGN_OR_RETURN(const auto names, co_await list_objects(kManifestDirectory));
  CAPFS_CO_ASSIGN_OR_RETURN(const auto cancelled_names,
                            co_await list_objects(kCancellationDirectory));
  std::vector<StoredBackup> backups;
  for (const std::string& name : names) {
    const size_t separator_index = name.find('-');
    uint32_t number = 0;
    if (absl::SimpleAtoi(name.substr(0, separator_index), &number) &&
        is_content_name(name.substr(separator_index + 1)) &&
        !std::ranges::binary_search(cancelled_names, name)) {
      backups.push_back({number, get_object_path(kManifestDirectory, name)});
    }
  }
  std::ranges::sort(backups, {}, &StoredBackup::number);
  co_return backups;
}

Task<Result<StoredBackup>> Repository::find_backup(std::optional<uint32_t> number) {
  CAPFS_CO_ASSIGN_OR_RETURN(const auto backups, co_await list_backups());
  if (backups.empty()) {
    co_return make_error(ErrorCode::kNotFound, "the target has no finished backup");
  }
  const auto backup =
      std::ranges::find(backups, number.value_or(backups.back().number), &StoredBackup::number);
  if (backup != backups.end()) co_return *backup;
  co_return make_error(ErrorCode::kNotFound, "the target has no backup {}; see `capfs backup list`",
                       number.value_or(0));
}

Task<Result<void>> Repository::run_for_each(size_t count, size_t worker_count,
                                            std::function<Task<Result<void>>(size_t)> run) {
  IndexedWork work{.count = count, .run = std::move(run)};
  std::vector<Task<>> workers;
  while (workers.size() < std::min(count, worker_count)) workers.push_back(run_worker(&work));
  co_await wait_for_all(loop_, std::move(workers));
  co_return work.result;
}

}  // namespace capfs
