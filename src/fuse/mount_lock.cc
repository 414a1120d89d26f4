#include "fuse/mount_lock.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/file.h>

#include <fstream>
#include <thread>

#include "base/text.h"
#include "fuse/page_eviction.h"

namespace capfs::fuse {

Result<MountLock> MountLock::acquire(const std::filesystem::path& cache_directory,
                                     std::string instance_id, Duration lease_duration) {
  constexpr Duration kPollInterval = 10ms;
  MountLock lock;
  lock.path_ = cache_directory / "watchdog.lock";
  lock.instance_id_ = std::move(instance_id);
  lock.file_ =
      FileDescriptor(open(lock.path_.c_str(), O_RDWR | O_CREAT | O_CLOEXEC, S_IRUSR | S_IWUSR));
  CAPFS_RETURN_IF_ERROR(check_system_call(lock.file_.get(), "open", lock.path_));
  for (Duration elapsed{0}; flock(lock.file_.get(), LOCK_EX | LOCK_NB) != 0;
       elapsed += kPollInterval) {
    if (elapsed >= lease_duration + 2s) {
      return make_error(ErrorCode::kBusy,
                        "cache directory \"{}\" is in use by another mount or its watchdog",
                        escape_bytes(cache_directory.native()));
    }
    std::this_thread::sleep_for(kPollInterval);
  }

  std::string recorded_instance_id;  // Differs after a reboot.
  dev_t device_number = 0;
  std::ifstream(lock.path_) >> recorded_instance_id >> device_number;
  if (recorded_instance_id == lock.instance_id_) {
    spdlog::warn(
        "waiting for one lease, because the previous mount has left the kernel's caches valid");
    evict_cached_pages(device_number);
    std::this_thread::sleep_for(lease_duration);
    lock.record_invalidation();
  }
  return lock;
}

Result<void> MountLock::record_mount(dev_t device_number) const {
  const std::string text = fmt::format("{} {}\n", instance_id_, device_number);
  return check_system_call(pwrite(file_.get(), text.data(), text.size(), 0), "write", path_);
}

// Keeps the file's block, so that the next mount also starts on a full disk. After an error, that
// mount only waits needlessly.
void MountLock::record_invalidation() const { std::ignore = pwrite(file_.get(), "-", 1, 0); }

}  // namespace capfs::fuse
