#include "backup/data_backup.h"

#include <spdlog/spdlog.h>
#include <sys/stat.h>

#include <ranges>

#include "backup/catalog.h"
#include "backup/data_restore.h"
#include "base/backoff.h"
#include "base/text.h"
#include "client/chunk_io/chunk_io.h"
#include "metadata/backup/backup.h"

namespace capfs {
namespace {

using Control = proto::ControlExportRequest;

// The delays add up to more than the timeout of an export whose command was killed.
constexpr int kMaxAttemptCount = 12;
constexpr Duration kMinRetryDelay = 1s;
constexpr Duration kMaxRetryDelay = 10s;
constexpr Duration kRenewalInterval = 2s;
constexpr Duration kChunkRetryDelay = 200ms;
constexpr size_t kCopyWorkerCount = 32;

// A ChunkReference in a quarter of its memory.
struct NeededChunk {
  proto::ChunkReference make_reference() const {
    proto::ChunkReference chunk;
    chunk.mutable_id()->set_shard_id(shard_id);
    chunk.mutable_id()->set_session_id(session_id);
    chunk.mutable_id()->set_sequence(sequence);
    chunk.set_digest(digest.data(), digest.size());
    chunk.set_size(size);
    chunk.set_copyset_id(copyset_id);
    return chunk;
  }

  Digest digest;
  SessionId session_id;
  uint64_t sequence;
  ShardId shard_id;
  CopysetId copyset_id;
  uint32_t size;
};

// Stores one view of the namespace, and its chunks.
class BackupAttempt {
 public:
  BackupAttempt(Repository& repository, BlobStore& blobs, Administrator& administrator,
                Duration chunk_timeout, BackupProgress& progress)
      : repository_(repository),
        blobs_(blobs),
        administrator_(administrator),
        chunk_timeout_(chunk_timeout),
        progress_(progress) {}

  // Fails with kStaleEpoch if it needs a new view.
  Task<Result<proto::DataBackupManifest>> store_backup() {
    TaskScope renewals;
    renewals.spawn(renew_holds());
    Result<void> result = co_await store_catalog();
    if (result) result = co_await copy_chunks();
    renewals.cancel_all();
    // A hold also ends by itself.
    std::ignore = co_await control_holds(&administrator_, backup_id_, Control::END_HOLD);
    CAPFS_CO_RETURN_IF_ERROR(result);
    co_return std::move(manifest_);
  }

 private:
  Task<> renew_holds() {
    while (true) {
      co_await sleep_for(loop_, kRenewalInterval);
      // The loss of a hold matters only if a chunk is missing afterwards.
      std::ignore = co_await control_holds(&administrator_, backup_id_, Control::RENEW_HOLD);
    }
  }

  Task<Result<void>> store_catalog() {
    progress_ = {.phase = "Reading the namespace"};
    manifest_.set_format_version(kRepositoryFormatVersion);
    CAPFS_CO_ASSIGN_OR_RETURN(
        *manifest_.mutable_source(),
        co_await export_namespace(&administrator_, backup_id_, /*holds_chunks=*/true,
                                  std::bind_front(&BackupAttempt::add_page, this)));
    manifest_.set_root_incarnation(manifest_.source().map().incarnation());
    manifest_.set_metadata_restore_time_ns(manifest_.source().map().restore().time_ns());
    manifest_.mutable_source()->clear_map();
    for (auto& [shard_id, writer] : writers_) {
      CAPFS_CO_RETURN_IF_ERROR(co_await writer.finish_pages(&manifest_));
    }
    std::ranges::sort(*manifest_.mutable_batch_directory_ids());
    co_return {};
  }

  Task<Result<void>> add_page(proto::BackupPage page) {
    const proto::BackupRecords& records = page.records();
    progress_.inode_count += records.inodes_size();
    manifest_.set_incomplete_file_count(
        manifest_.incomplete_file_count() +
        std::ranges::count_if(records.inodes(), [](const proto::Attributes& inode) {
          return S_ISREG(inode.mode()) && !inode.incomplete_ranges().empty();
        }));
    manifest_.mutable_batch_directory_ids()->MergeFrom(records.batch_directory_ids());
    for (const proto::BackupRecords::Segment& segment : records.segments()) {
      for (const proto::Extent& extent : segment.extents().extents()) {
        manifest_.set_data_bytes(manifest_.data_bytes() + extent.length());
        if (extent.has_chunk()) CAPFS_CO_RETURN_IF_ERROR(add_chunk(extent.chunk()));
      }
    }
    CatalogWriter& writer = writers_.try_emplace(page.shard_id(), blobs_).first->second;
    co_return co_await writer.add_records(&records);
  }

  Result<void> add_chunk(const proto::ChunkReference& chunk) {
    CAPFS_ASSIGN_OR_RETURN(const Digest digest, parse_digest(chunk.digest()));
    if (blobs_.has_blob(digest)) return {};
    const proto::ChunkId& id = chunk.id();
    needed_chunks_.push_back(
        {digest, id.session_id(), id.sequence(), id.shard_id(), chunk.copyset_id(), chunk.size()});
    return {};
  }

  Task<Result<void>> copy_chunks() {
    progress_ = {.phase = "Copying"};
    for (const NeededChunk& chunk : needed_chunks_) progress_.total_bytes += chunk.size;
    const Result<void> result = co_await repository_.run_for_each(
        needed_chunks_.size(), kCopyWorkerCount, std::bind_front(&BackupAttempt::copy_chunk, this));
    std::set<std::string> lost_digests;
    for (const NeededChunk& chunk : needed_chunks_) {
      if (result && !blobs_.has_blob(chunk.digest)) lost_digests.emplace(get_view(chunk.digest));
    }
    if (result && lost_digests.empty()) co_return {};
    // A missing chunk is lost only if it was held throughout.
    CAPFS_CO_RETURN_IF_ERROR(
        co_await control_holds(&administrator_, backup_id_, Control::RENEW_HOLD));
    manifest_.mutable_lost_digests()->Assign(lost_digests.begin(), lost_digests.end());
    co_return result;
  }

  Task<Result<void>> copy_chunk(size_t index) {
    const NeededChunk& chunk = needed_chunks_[index];
    if (!blobs_.has_blob(chunk.digest)) {
      const Result<ChunkSlice> slice = co_await read_chunk(chunk.make_reference());
      if (has_error(slice, ErrorCode::kNotFound)) co_return {};
      CAPFS_CO_RETURN_IF_ERROR(slice);
      CAPFS_CO_RETURN_IF_ERROR(co_await blobs_.add_blob(chunk.digest, slice->data));
    }
    progress_.done_bytes += chunk.size;
    co_return {};
  }

  Task<Result<ChunkSlice>> read_chunk(proto::ChunkReference chunk) {
    for (std::optional<TimePoint> deadline;;) {
      Result<ChunkSlice> slice = co_await chunk_io_->read_chunk(
          chunk, {0, get_block_count(chunk.size())}, nullptr, proto::TRANSFER_CLASS_BULK);
      if (!deadline) deadline = loop_.get_time() + chunk_timeout_;
      if (!has_error(slice, ErrorCode::kUnavailable) || loop_.get_time() >= *deadline)
        co_return slice;
      co_await sleep_for(loop_, kChunkRetryDelay);
    }
  }

  Repository& repository_;
  BlobStore& blobs_;
  Administrator& administrator_;
  const Duration chunk_timeout_;
  BackupProgress& progress_;
  EventLoop& loop_ = administrator_.get_loop();
  const uint64_t backup_id_ = loop_.generate_random() | 1;
  Metrics metrics_;
  const std::unique_ptr<ChunkIo> chunk_io_ =
      ChunkIo::create(loop_, administrator_.get_endpoint(), metrics_, administrator_.get_config());
  proto::DataBackupManifest manifest_;
  std::map<ShardId, CatalogWriter> writers_;
  std::deque<NeededChunk> needed_chunks_;
};

struct ReadableBackup {
  StoredBackup backup;
  proto::DataBackupManifest manifest;
};

// Skips damaged manifests, from which nothing can be restored.
Task<Result<std::optional<ReadableBackup>>> find_newest_readable_backup(Repository* repository) {
  CAPFS_CO_ASSIGN_OR_RETURN(const auto backups, co_await repository->list_backups());
  for (const StoredBackup& backup : std::views::reverse(backups)) {
    auto manifest = co_await repository->read_manifest(backup);
    if (has_error(manifest, ErrorCode::kCorrupt)) {
      spdlog::warn("ignoring a backup: {}", manifest.error().message);
      continue;
    }
    CAPFS_CO_RETURN_IF_ERROR(manifest);
    co_return ReadableBackup{backup, *std::move(manifest)};
  }
  co_return std::nullopt;
}

// The backups of a second cluster would displace those of the first at the next pruning.
Task<Result<uint32_t>> select_number(Repository* repository, std::string cluster_id) {
  CAPFS_CO_ASSIGN_OR_RETURN(const auto newest, co_await find_newest_readable_backup(repository));
  if (newest && newest->manifest.source().cluster_id() != cluster_id) {
    co_return make_error(ErrorCode::kInvalidArgument,
                         "the target has backups of cluster_id={}, expected {}; use another target",
                         escape_bytes(newest->manifest.source().cluster_id()), cluster_id);
  }
  CAPFS_CO_ASSIGN_OR_RETURN(const auto backups, co_await repository->list_backups());
  co_return backups.empty() ? 1 : backups.back().number + 1;
}

// A restore takes the newest backup, which must not be that of a rebuilt cluster without the files.
Task<Result<void>> check_recovery_is_finished(Repository* repository, BlobStore* blobs,
                                              const proto::DataBackupManifest* manifest) {
  CAPFS_CO_ASSIGN_OR_RETURN(const auto newest, co_await find_newest_readable_backup(repository));
  if (!newest) co_return {};
  CAPFS_CO_ASSIGN_OR_RETURN(const bool is_own, co_await has_same_incarnation(
                                                   repository, blobs, newest->backup, manifest));
  if (is_own) co_return {};
  CatalogReader catalog(repository->get_loop(), *blobs, *manifest);
  CatalogReader old_catalog(repository->get_loop(), *blobs, newest->manifest);
  bool has_entry = false;
  std::string staging_name;
  std::optional<int> page_index;
  do {
    CAPFS_CO_ASSIGN_OR_RETURN(const auto batch,
                              co_await catalog.read_entries(kRootInodeId, page_index));
    for (const proto::BackupRecords::Entry& record : batch.records) {
      has_entry = true;
      const std::string& name = record.entry().name();
      // A staging directory that the backup has was restored like any other entry.
      if (name.starts_with(kRestoreDirectoryPrefix) && !co_await old_catalog.resolve_path({name}))
        staging_name = name;
    }
    page_index = batch.next_page_index;
  } while (page_index);
  if (has_entry && staging_name.empty()) co_return {};
  co_return make_error(
      ErrorCode::kInvalidArgument,
      "backup {} is of another incarnation of the file system, and this one {}; finish `capfs "
      "backup restore` first, or use another target",
      newest->backup.number,
      has_entry ? fmt::format("has an unfinished restore in \"/{}\"", escape_bytes(staging_name))
                : "is empty");
}

Task<Result<DataBackupResult>> write_locked_backup(Repository* repository, RepositoryLock* lock,
                                                   Administrator* administrator,
                                                   DataBackupOptions options,
                                                   BackupProgress* progress) {
  CAPFS_CO_RETURN_IF_ERROR(co_await lock->acquire_lock());
  DataBackupResult result;
  CAPFS_CO_ASSIGN_OR_RETURN(
      result.number, co_await select_number(repository, administrator->get_config().cluster_id));
  BlobStore blobs(*repository);
  CAPFS_CO_RETURN_IF_ERROR(co_await blobs.load_indexes());
  Backoff backoff(repository->get_loop(), kMinRetryDelay, kMaxRetryDelay);
  for (int attempt_count = 1;; ++attempt_count) {
    Result<proto::DataBackupManifest> manifest =
        co_await BackupAttempt(*repository, blobs, *administrator, options.chunk_timeout, *progress)
            .store_backup();
    if (!has_error(manifest, ErrorCode::kStaleEpoch) || attempt_count == kMaxAttemptCount) {
      CAPFS_CO_ASSIGN_OR_RETURN(result.manifest, std::move(manifest));
      break;
    }
    spdlog::warn("continuing with a new view: {}", manifest.error().message);
    co_await sleep_for(repository->get_loop(), backoff.take_delay());
  }
  CAPFS_CO_RETURN_IF_ERROR(co_await blobs.flush_blobs());
  CAPFS_CO_RETURN_IF_ERROR(
      co_await check_recovery_is_finished(repository, &blobs, &result.manifest));
  CAPFS_CO_RETURN_IF_ERROR(co_await lock->publish_manifest(result.number, &result.manifest));
  result.written_bytes = blobs.get_written_bytes();
  if (options.kept_count && result.manifest.lost_digests().empty()) {
    *progress = {.phase = "Pruning"};
    result.pruning =
        co_await prune_backups(repository, &blobs, lock, &result.manifest, *options.kept_count);
  }
  co_return result;
}

}  // namespace

Task<Result<DataBackupResult>> create_data_backup(Repository* repository,
                                                  Administrator* administrator,
                                                  DataBackupOptions options,
                                                  BackupProgress* progress) {
  RepositoryLock lock(*repository);
  Result<DataBackupResult> result =
      co_await write_locked_backup(repository, &lock, administrator, options, progress);
  co_await lock.release_lock();
  co_return result;
}

}  // namespace capfs
