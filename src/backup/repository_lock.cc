#include "backup/repository_lock.h"

#include <spdlog/spdlog.h>

#include <algorithm>

namespace capfs {
namespace {

constexpr const char* kLockDirectory = "locks";
constexpr const char* kPublicationDirectory = "publications";
constexpr const char* kHeartbeatName = "locks/heartbeat";
constexpr Duration kHeartbeatInterval = 1s;
constexpr Duration kHeartbeatTimeout = 15s;
// Writers that start together take over in the order of their names, this far apart.
constexpr Duration kTakeoverSpacing = 3s;

std::string get_lock_path(const std::string& name) { return get_object_path(kLockDirectory, name); }

}  // namespace

RepositoryLock::RepositoryLock(Repository& repository)
    : repository_(repository),
      name_(get_content_name(std::to_string(repository.get_loop().generate_random()))),
      heartbeat_lock_(repository.get_loop(), 1) {}

// Of two processes that start together, at least one lists the other's lock.
Task<Result<void>> RepositoryLock::acquire_lock() {
  CAPFS_CO_RETURN_IF_ERROR(co_await repository_.write_object(get_lock_path(name_), name_));
  CAPFS_CO_ASSIGN_OR_RETURN(auto names, co_await repository_.list_objects(kLockDirectory));
  std::erase_if(names,
                [&](const std::string& name) { return name == name_ || !is_content_name(name); });
  if (!names.empty()) {
    const auto rank = std::ranges::lower_bound(names, name_) - names.begin();
    CAPFS_CO_RETURN_IF_ERROR(
        co_await wait_for_heartbeat_timeout(kHeartbeatTimeout + rank * kTakeoverSpacing));
  }
  tasks_.spawn(send_heartbeats());
  for (const std::string& name : names) {
    CAPFS_CO_RETURN_IF_ERROR(co_await remove_object(get_lock_path(name)));
  }
  CAPFS_CO_RETURN_IF_ERROR(co_await check_lock());
  co_return co_await cancel_unfinished_manifests();
}

Task<Result<void>> RepositoryLock::check_lock() {
  return repository_.check_lock(get_lock_path(name_));
}

Task<Result<void>> RepositoryLock::remove_object(std::string name) {
  return repository_.remove_object(std::move(name), get_lock_path(name_));
}

// The announcement precedes the check of the lock, so the next writer lists it.
Task<Result<void>> RepositoryLock::publish_manifest(uint32_t number,
                                                    const proto::DataBackupManifest* manifest) {
  std::string content = manifest->SerializeAsString();
  const std::string name = fmt::format("{}-{}", number, get_content_name(content));
  const std::string announcement = get_object_path(kPublicationDirectory, name);
  CAPFS_CO_RETURN_IF_ERROR(co_await repository_.write_object(announcement, ""));
  CAPFS_CO_RETURN_IF_ERROR(co_await repository_.write_object(
      get_object_path(kManifestDirectory, name), std::move(content), get_lock_path(name_)));
  co_return co_await remove_object(announcement);
}

// A manifest that appears after this has no protection from the pruning.
Task<Result<void>> RepositoryLock::cancel_unfinished_manifests() {
  CAPFS_CO_ASSIGN_OR_RETURN(const auto announced_names,
                            co_await repository_.list_objects(kPublicationDirectory));
  CAPFS_CO_ASSIGN_OR_RETURN(const auto manifest_names,
                            co_await repository_.list_objects(kManifestDirectory));
  for (const std::string& name : announced_names) {
    if (!name.ends_with(".tmp") && !std::ranges::binary_search(manifest_names, name)) {
      CAPFS_CO_RETURN_IF_ERROR(co_await repository_.write_object(
          get_object_path(kCancellationDirectory, name), "", get_lock_path(name_)));
    }
    CAPFS_CO_RETURN_IF_ERROR(co_await remove_object(get_object_path(kPublicationDirectory, name)));
  }
  CAPFS_CO_ASSIGN_OR_RETURN(const auto cancelled_names,
                            co_await repository_.list_objects(kCancellationDirectory));
  for (const std::string& name : manifest_names) {
    if (std::ranges::binary_search(cancelled_names, name.substr(0, name.rfind(".tmp")))) {
      CAPFS_CO_RETURN_IF_ERROR(co_await remove_object(get_object_path(kManifestDirectory, name)));
    }
  }
  co_return {};
}

Task<> RepositoryLock::release_lock() {
  const Semaphore::Permit permit = co_await heartbeat_lock_.acquire();
  tasks_.cancel_all();
  // The next writer takes over a lock that remains.
  std::ignore = co_await repository_.remove_object(get_lock_path(name_));
}

Task<Result<std::string>> RepositoryLock::read_heartbeat() {
  const Result<Buffer> content = co_await repository_.read_object(kHeartbeatName);
  if (has_error(content, ErrorCode::kNotFound)) co_return "";
  CAPFS_CO_RETURN_IF_ERROR(content);
  co_return std::string(content->get_view());
}

Task<Result<void>> RepositoryLock::wait_for_heartbeat_timeout(Duration timeout) {
  spdlog::info("the target is locked; waiting up to {} s for a heartbeat of the other backup",
               timeout / 1s);
  CAPFS_CO_ASSIGN_OR_RETURN(const std::string first_heartbeat, co_await read_heartbeat());
  for (Duration delay = 0s; delay < timeout; delay += kHeartbeatInterval) {
    co_await sleep_for(repository_.get_loop(), kHeartbeatInterval);
    CAPFS_CO_ASSIGN_OR_RETURN(const std::string heartbeat, co_await read_heartbeat());
    if (heartbeat != first_heartbeat) {
      co_return make_error(ErrorCode::kBusy, "another backup to this target is running");
    }
  }
  co_return {};
}

Task<> RepositoryLock::send_heartbeats() {
  for (uint64_t sequence = 0;; ++sequence) {
    Semaphore::Permit permit = co_await heartbeat_lock_.acquire();
    std::ignore =
        co_await repository_.write_object(kHeartbeatName, fmt::format("{} {}", name_, sequence));
    permit.reset();
    co_await sleep_for(repository_.get_loop(), kHeartbeatInterval);
  }
}

}  // namespace capfs
