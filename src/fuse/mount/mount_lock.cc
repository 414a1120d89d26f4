#include "fuse/mount/mount_lock.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/file.h>
#include <sys/random.h>

#include <fstream>
#include <thread>

#include "base/text.h"
#include "fuse/caller/process_inspection.h"
#include "fuse/mount/mount_point.h"
#include "fuse/mount/page_eviction.h"

namespace capfs::fuse {
namespace {

constexpr const char* kFileName = "watchdog.lock";

std::optional<MountRecord> read_record(const std::filesystem::path& path,
                                       const std::string& instance_id) {
  std::string recorded_instance_id;  // Differs after a reboot.
  MountRecord record;
  std::ifstream(path) >> recorded_instance_id >> record.device_number >> record.daemon_id >>
      record.socket_key;
  if (recorded_instance_id != instance_id) return std::nullopt;
  return record;
}

std::string format_synced_files(const std::vector<SyncedFile>& files) {
  std::string text;
  for (const SyncedFile& file : files)
    text += fmt::format(" {} {}", file.inode_id, file.session_id);
  return text + " end\n";
}

// A record without its end was cut short by a full disk.
std::vector<SyncedFile> read_synced_files(const std::filesystem::path& path,
                                          const std::string& instance_id) {
  std::ifstream record(path);
  std::string word;
  if (!(record >> word)) return {};
  if (word == instance_id) {
    MountRecord mount;
    record >> mount.device_number >> mount.daemon_id >> mount.socket_key >> word;
    if (!record || word != "synced") return {};
  } else if (word != "-" + instance_id) {
    return {};
  }
  std::vector<SyncedFile> files;
  for (SyncedFile file; record >> file.inode_id >> file.session_id;) files.push_back(file);
  record.clear();
  if (!(record >> word) || word != "end") return {};
  return files;
}

bool wait_for_lock(const FileDescriptor& file, Duration timeout) {
  constexpr Duration kPollInterval = 10ms;
  for (Duration elapsed{0}; flock(file.get(), LOCK_EX | LOCK_NB) != 0; elapsed += kPollInterval) {
    if (elapsed >= timeout) return false;
    std::this_thread::sleep_for(kPollInterval);
  }
  return true;
}

// A killed thread can wait in an invalidation for the page lock of an unanswered request. It keeps
// /dev/fuse open, so the kernel never fails that request.
bool abort_mount_of_killed_daemon(const std::filesystem::path& mount_point,
                                  const std::optional<MountRecord>& record) {
  return record &&
         read_thread_file(record->daemon_id, "status").find("\nState:\tZ") != std::string::npos &&
         abort_mount(mount_point, record->device_number);
}

}  // namespace

MountLock MountLock::adopt(const std::filesystem::path& cache_directory, std::string instance_id,
                           FileDescriptor file) {
  MountLock lock;
  lock.path_ = cache_directory / kFileName;
  lock.instance_id_ = std::move(instance_id);
  lock.file_ = std::move(file);
  return lock;
}

std::optional<MountRecord> MountLock::find_mount(const std::filesystem::path& cache_directory,
                                                 const std::string& instance_id) {
  return read_record(cache_directory / kFileName, instance_id);
}

Result<MountLock> MountLock::acquire(const std::filesystem::path& cache_directory,
                                     const std::filesystem::path& mount_point,
                                     std::string instance_id, Duration lease_duration) {
  MountLock lock = adopt(cache_directory, std::move(instance_id), {});
  lock.file_ =
      FileDescriptor(open(lock.path_.c_str(), O_RDWR | O_CREAT | O_CLOEXEC, S_IRUSR | S_IWUSR));
  CAPFS_RETURN_IF_ERROR(check_system_call(lock.file_.get(), "open", lock.path_));
  const Duration timeout = lease_duration + 2s;
  bool is_locked = wait_for_lock(lock.file_, timeout);
  if (!is_locked &&
      abort_mount_of_killed_daemon(mount_point, read_record(lock.path_, lock.instance_id_))) {
    is_locked = wait_for_lock(lock.file_, timeout);
  }
  if (!is_locked) {
    return make_error(ErrorCode::kBusy,
                      "cache directory \"{}\" is in use by another mount or its watchdog",
                      escape_bytes(cache_directory.native()));
  }

  if (const auto record = read_record(lock.path_, lock.instance_id_)) {
    spdlog::warn(
        "waiting for one lease, because the previous mount has left the kernel's caches valid");
    evict_cached_pages(record->device_number);
    std::this_thread::sleep_for(lease_duration);
  }
  lock.load_synced_files();
  // On a full or broken disk, record_mount() would fail only after the mount has appeared.
  CAPFS_RETURN_IF_ERROR(
      check_system_call(pwrite(lock.file_.get(), "-", 1, 0), "write", lock.path_));
  return lock;
}

void MountLock::load_synced_files() { synced_files_ = read_synced_files(path_, instance_id_); }

Result<void> MountLock::check_write_access(const std::filesystem::path& cache_directory) {
  const std::filesystem::path path = cache_directory / kFileName;
  const FileDescriptor file(open(path.c_str(), O_WRONLY | O_CLOEXEC));
  return check_system_call(file.get(), "open", path);
}

Result<void> MountLock::record_mount(dev_t device_number) {
  mount_ = {device_number, static_cast<uint32_t>(getpid())};
  if (getrandom(&mount_.socket_key, sizeof(mount_.socket_key), 0) < 0) {
    return make_system_error(errno, "getrandom");
  }
  const std::string text =
      fmt::format("{} {} {} {} synced{}", instance_id_, device_number, mount_.daemon_id,
                  mount_.socket_key, format_synced_files(retained_files_));
  return check_system_call(pwrite(file_.get(), text.data(), text.size(), 0), "write", path_);
}

// Keeps the file's block, so that the next mount also starts on a full disk. After an error, that
// mount only waits needlessly.
std::vector<SyncedFile> MountLock::record_invalidation(std::vector<SyncedFile> synced_files) const {
  synced_files.insert(synced_files.end(), retained_files_.begin(), retained_files_.end());
  const std::string text = "-" + instance_id_ + format_synced_files(synced_files);
  std::ignore = pwrite(file_.get(), text.data(), text.size(), 0);
  return synced_files;
}

}  // namespace capfs::fuse
