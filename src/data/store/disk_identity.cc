#include "data/store/disk_identity.h"

#include <spdlog/spdlog.h>

#include <array>

#include "base/text.h"
#include "data/store/segment_file.h"

namespace capfs {
namespace {

constexpr uint32_t kIdentityMagic = 0x49444643;  // "CFDI"
// Two copies, so that one damaged sector does not make the whole disk unusable.
constexpr std::array kIdentityPaths{"identity.0", "identity.1"};

Result<void> write_copies(Disk& disk, const proto::DataDiskIdentity& state) {
  for (const char* path : kIdentityPaths) {
    CAPFS_RETURN_IF_ERROR(write_checked_file(disk, path, kIdentityMagic, kStoreFormatVersion,
                                             state.SerializeAsString()));
  }
  return {};
}

// Rewrites a copy of an earlier version, so that the programs that would discard the newer records
// as damaged refuse the directory.
Result<std::string> read_and_upgrade_copy(Disk& disk, const char* path) {
  Result<std::string> content =
      recover_checked_file(disk, path, kIdentityMagic, kStoreFormatVersion);
  if (!has_error(content, ErrorCode::kNotSupported)) return content;
  Result<std::string> old_content = content;
  for (uint32_t version = kOldestStoreFormatVersion;
       version < kStoreFormatVersion && has_error(old_content, ErrorCode::kNotSupported);
       ++version) {
    old_content = read_checked_file(disk, path, kIdentityMagic, version);
  }
  if (!old_content) return has_error(old_content, ErrorCode::kNotSupported) ? content : old_content;
  if (const Result<void> upgrade =
          write_checked_file(disk, path, kIdentityMagic, kStoreFormatVersion, *old_content);
      !upgrade) {
    return make_error(ErrorCode::kNotSupported, "cannot upgrade {} to format_version={}: {}", path,
                      kStoreFormatVersion, upgrade.error().message);
  }
  return old_content;
}

// Returns the copies that exist and are intact. Fails if an I/O error may hide the only one.
Result<std::vector<proto::DataDiskIdentity>> read_copies(Disk& disk) {
  std::vector<proto::DataDiskIdentity> copies;
  std::optional<Error> io_error;
  for (const char* path : kIdentityPaths) {
    const Result<std::string> content = read_and_upgrade_copy(disk, path);
    if (has_error(content, ErrorCode::kNotSupported)) return tl::unexpected(content.error());
    if (has_error(content, ErrorCode::kIoError)) io_error = content.error();
    proto::DataDiskIdentity copy;
    if (content && copy.ParseFromString(*content)) {
      copies.push_back(std::move(copy));
    } else if (!has_error(content, ErrorCode::kNotFound)) {
      spdlog::warn("{} is unusable: {}", path, content ? "parse error" : content.error().message);
    }
  }
  if (copies.empty() && io_error) return tl::unexpected(*io_error);
  return copies;
}

}  // namespace

Result<std::unique_ptr<DiskIdentity>> DiskIdentity::open(EventLoop& loop, Disk& disk,
                                                         const std::string& cluster_id,
                                                         const std::string& server_name) {
  CAPFS_ASSIGN_OR_RETURN(const auto copies, read_copies(disk));
  proto::DataDiskIdentity state;
  if (copies.empty()) {
    CAPFS_ASSIGN_OR_RETURN(const std::vector<SegmentId> segment_ids, list_segments(disk));
    if (!segment_ids.empty()) {
      return make_error(ErrorCode::kCorrupt,
                        "the state directory has segment_count={} but no intact identity file; "
                        "empty it to rebuild this server from its replicas",
                        segment_ids.size());
    }
    state.set_disk_id(loop.generate_random());
    state.set_cluster_id(cluster_id);
    state.set_server_name(server_name);
    CAPFS_RETURN_IF_ERROR(write_copies(disk, state));
  } else {
    state = copies.front().revision() >= copies.back().revision() ? copies.front() : copies.back();
    if (state.cluster_id() != cluster_id || state.server_name() != server_name) {
      return make_error(ErrorCode::kInvalidArgument,
                        "the state directory belongs to server={} of cluster_id={}, expected "
                        "server={} of cluster_id={}",
                        escape_bytes(state.server_name()), escape_bytes(state.cluster_id()),
                        server_name, cluster_id);
    }
    if (copies.size() < kIdentityPaths.size() ||
        copies.front().revision() != copies.back().revision()) {
      // One intact copy suffices to run, for example on a full disk.
      std::ignore = write_copies(disk, state);
    }
  }
  return std::unique_ptr<DiskIdentity>(new DiskIdentity(loop, disk, std::move(state)));
}

std::optional<uint64_t> DiskIdentity::find_incarnation(ShardId shard_id) const {
  for (const auto& shard : state_.shards()) {
    if (shard.shard_id() == shard_id) return shard.incarnation();
  }
  return std::nullopt;
}

Task<Result<void>> DiskIdentity::bind_shard(ShardId shard_id, uint64_t incarnation) {
  if (find_incarnation(shard_id) == incarnation) co_return {};
  const Semaphore::Permit lock = co_await update_lock_.acquire();
  if (const std::optional<uint64_t> bound_incarnation = find_incarnation(shard_id)) {
    if (*bound_incarnation == incarnation) co_return {};
    co_return make_error(ErrorCode::kInvalidArgument,
                         "shard_id={} has incarnation={:x}, but this disk holds chunks of "
                         "incarnation={:x}; restore the metadata or empty the data directory",
                         shard_id, incarnation, *bound_incarnation);
  }
  proto::DataDiskIdentity state = state_;
  auto& shard = *state.add_shards();
  shard.set_shard_id(shard_id);
  shard.set_incarnation(incarnation);
  co_return co_await store_state(std::move(state));
}

Task<Result<void>> DiskIdentity::accept_restore(uint64_t origin_incarnation,
                                                int64_t restore_time_ns, uint64_t root_incarnation,
                                                uint32_t shard_count, bool has_chunks) {
  const Semaphore::Permit lock = co_await update_lock_.acquire();
  if (restore_time_ns <= state_.restore_time_ns()) co_return {};
  proto::DataDiskIdentity state = state_;
  if (has_other_root(root_incarnation)) {
    if (state.origin_incarnation() != origin_incarnation && has_other_root(origin_incarnation)) {
      if (has_chunks) co_return {};
      // An empty disk binds to any metadata servers, also to those of an abandoned restore.
      state.clear_shards();
    }
    // A shard that was added later would assign the IDs of this disk's chunks again.
    for (const auto& shard : state.shards()) {
      if (shard.shard_id() < shard_count) continue;
      co_return make_error(ErrorCode::kInvalidArgument,
                           "this disk was used by shard_id={}, but the restored cluster has "
                           "shard_count={}; restore into a cluster with as many shards as before",
                           shard.shard_id(), shard_count);
    }
    spdlog::warn("accepting the restored metadata of incarnation={:x}", root_incarnation);
    state.clear_shards();
    state.add_shards()->set_incarnation(root_incarnation);
    state.clear_fence_map_version();
  }
  state.set_origin_incarnation(origin_incarnation);
  state.set_restore_time_ns(restore_time_ns);
  co_return co_await store_state(std::move(state));
}

Task<Result<void>> DiskIdentity::raise_fence(uint64_t map_version) {
  const Semaphore::Permit lock = co_await update_lock_.acquire();
  if (state_.fence_map_version() >= map_version) co_return {};
  proto::DataDiskIdentity state = state_;
  state.set_fence_map_version(map_version);
  co_return co_await store_state(std::move(state));
}

Task<Result<void>> DiskIdentity::scrub_copies() {
  const Semaphore::Permit lock = co_await update_lock_.acquire();
  const auto copies =
      co_await run_offloaded(loop_, WorkKind::kDisk, [&disk = disk_] { return read_copies(disk); });
  if (copies && copies->size() == kIdentityPaths.size()) co_return {};
  co_return co_await store_state(state_);
}

Task<Result<void>> DiskIdentity::store_state(proto::DataDiskIdentity state) {
  state.set_revision(state.revision() + 1);
  CAPFS_CO_RETURN_IF_ERROR(co_await run_offloaded(
      loop_, WorkKind::kDisk, [&disk = disk_, state] { return write_copies(disk, state); }));
  state_ = std::move(state);
  co_return {};
}

}  // namespace capfs
