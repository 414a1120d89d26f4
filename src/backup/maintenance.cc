#include "backup/maintenance.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <ranges>

#include "backup/catalog.h"

namespace capfs {
namespace {

constexpr size_t kWorkerCount = 16;
constexpr size_t kMaxLoggedFaultCount = 100;

// The blobs that backups reference.
class BlobUsage {
 public:
  BlobUsage(Repository& repository, BlobStore& blobs) : repository_(repository), blobs_(blobs) {}

  // Returns whether the target's indexes have all of the backup's blobs.
  Task<Result<bool>> add_backup(StoredBackup backup) {
    CAPFS_CO_ASSIGN_OR_RETURN(const auto manifest, co_await repository_.read_manifest(backup));
    bool has_all_blobs = true;
    for (const PageReferences* pages :
         {&manifest.inode_pages(), &manifest.segment_pages(), &manifest.entry_pages()}) {
      for (const proto::PageReference& page : *pages) {
        CAPFS_CO_ASSIGN_OR_RETURN(const Digest digest, parse_digest(page.digest()));
        digests.insert(digest);
        has_all_blobs &= blobs_.has_blob(digest);
      }
    }
    CAPFS_CO_RETURN_IF_ERROR(co_await repository_.run_for_each(
        manifest.segment_pages_size(), kWorkerCount, [&](size_t index) {
          return add_chunks(&manifest, manifest.segment_pages(static_cast<int>(index)).digest(),
                            &has_all_blobs);
        }));
    co_return has_all_blobs;
  }

  DigestSet digests;
  uint64_t chunk_bytes = 0;

 private:
  Task<Result<void>> add_chunks(const proto::DataBackupManifest* manifest, std::string page_digest,
                                bool* has_all_blobs) {
    const auto& lost_digests = manifest->lost_digests();
    if (added_page_digests_.contains(page_digest)) co_return {};
    CAPFS_CO_ASSIGN_OR_RETURN(const auto page, co_await read_catalog_page(&blobs_, page_digest));
    bool has_all_chunks = true;
    for (const proto::BackupRecords::Segment& segment : page.segments()) {
      for (const proto::Extent& extent : segment.extents().extents()) {
        const proto::ChunkReference& chunk = extent.chunk();
        if (!extent.has_chunk() || std::ranges::binary_search(lost_digests, chunk.digest()))
          continue;
        CAPFS_CO_ASSIGN_OR_RETURN(const Digest digest, parse_digest(chunk.digest()));
        if (digests.insert(digest).second) chunk_bytes += chunk.size();
        has_all_chunks &= blobs_.has_blob(digest);
      }
    }
    *has_all_blobs &= has_all_chunks;
    if (has_all_chunks && lost_digests.empty()) added_page_digests_.insert(page_digest);
    co_return {};
  }

  Repository& repository_;
  BlobStore& blobs_;
  std::set<std::string> added_page_digests_;
};

Task<Result<void>> verify_blob(BlobStore* blobs, Digest digest, BackupProgress* progress,
                               size_t* fault_count) {
  const Result<Buffer> plain = co_await blobs->read_blob(digest);
  if (is_damaged_or_missing(plain)) {
    if (++*fault_count <= kMaxLoggedFaultCount) spdlog::error("{}", plain.error().message);
    co_return {};
  }
  CAPFS_CO_RETURN_IF_ERROR(plain);
  progress->done_bytes = std::min(progress->done_bytes + plain->size(), progress->total_bytes);
  co_return {};
}

}  // namespace

Task<Result<void>> verify_data_backups(Repository* repository, std::vector<StoredBackup> backups,
                                       BackupProgress* progress) {
  BlobStore blobs(*repository);
  CAPFS_CO_RETURN_IF_ERROR(co_await blobs.load_indexes());
  BlobUsage usage(*repository, blobs);
  for (const StoredBackup& backup : backups) {
    CAPFS_CO_RETURN_IF_ERROR(co_await usage.add_backup(backup));
  }
  *progress = {.phase = "Verifying", .total_bytes = usage.chunk_bytes};
  const std::vector<Digest> digests = blobs.sort_digests(usage.digests);
  size_t fault_count = 0;
  CAPFS_CO_RETURN_IF_ERROR(co_await repository->run_for_each(
      digests.size(), kWorkerCount,
      [&](size_t index) { return verify_blob(&blobs, digests[index], progress, &fault_count); }));
  if (fault_count == 0) co_return {};
  co_return make_error(
      ErrorCode::kCorrupt,
      "{} of {} blobs are damaged or missing; after the damaged packs are removed, "
      "the next backup copies again what the cluster still has",
      fault_count, digests.size());
}

Task<Result<bool>> has_same_incarnation(Repository* repository, BlobStore* blobs,
                                        StoredBackup backup,
                                        const proto::DataBackupManifest* current) {
  CAPFS_CO_ASSIGN_OR_RETURN(const auto manifest, co_await repository->read_manifest(backup));
  if (manifest.root_incarnation() != 0) {
    co_return manifest.root_incarnation() == current->root_incarnation();
  }
  if (manifest.source().wall_time_ns() <= current->metadata_restore_time_ns()) co_return false;
  // Format version 3. The root's access time is that of the file system's creation, unless a
  // program or a finished restore has set it.
  CatalogReader old_catalog(repository->get_loop(), *blobs, manifest);
  CatalogReader catalog(repository->get_loop(), *blobs, *current);
  const Result<proto::Attributes> old_root = co_await old_catalog.read_inode(kRootInodeId);
  // Nothing can be restored from a backup without its root.
  if (has_error(old_root, ErrorCode::kNotFound) || has_error(old_root, ErrorCode::kCorrupt))
    co_return true;
  CAPFS_CO_RETURN_IF_ERROR(old_root);
  CAPFS_CO_ASSIGN_OR_RETURN(const auto root, co_await catalog.read_inode(kRootInodeId));
  co_return old_root->access_time().SerializeAsString() == root.access_time().SerializeAsString();
}

Task<Result<PruningResult>> prune_backups(Repository* repository, BlobStore* blobs,
                                          RepositoryLock* lock,
                                          const proto::DataBackupManifest* current,
                                          uint32_t kept_count) {
  CAPFS_CO_ASSIGN_OR_RETURN(const auto backups, co_await repository->list_backups());
  PruningResult result;
  BlobUsage usage(*repository, *blobs);
  std::vector<StoredBackup> removed_backups;
  size_t own_count = 0;
  for (const StoredBackup& backup : std::views::reverse(backups)) {
    Result<bool> is_own = co_await has_same_incarnation(repository, blobs, backup, current);
    // Nothing can be restored from a damaged manifest.
    const bool has_damaged_manifest = has_error(is_own, ErrorCode::kCorrupt);
    if (has_damaged_manifest) is_own = true;
    CAPFS_CO_RETURN_IF_ERROR(is_own);
    if (!*is_own) ++result.foreign_count;
    if (*is_own && own_count >= kept_count) {
      removed_backups.push_back(backup);
      continue;
    }
    const Result<bool> added = co_await usage.add_backup(backup);
    if (added) {
      if (*is_own && *added) ++own_count;
    } else if (*is_own && own_count > 0 &&
               (has_damaged_manifest || has_error(added, ErrorCode::kNotFound))) {
      spdlog::warn("{} is damaged: {}", backup.object_name, added.error().message);
      result.damaged_numbers.push_back(backup.number);
    } else {
      co_return make_error(added.error().code, "nothing was pruned, because {} is unreadable: {}",
                           backup.object_name, added.error().message);
    }
  }
  const bool removes_blobs = result.damaged_numbers.empty();
  if (removes_blobs) CAPFS_CO_RETURN_IF_ERROR(co_await blobs->compact_packs(&usage.digests));
  // First the manifests, so that an interruption leaves only complete backups.
  for (const StoredBackup& backup : std::views::reverse(removed_backups)) {
    CAPFS_CO_RETURN_IF_ERROR(co_await lock->remove_object(backup.object_name));
  }
  result.removed_count = removed_backups.size();
  if (!removes_blobs) co_return result;
  CAPFS_CO_ASSIGN_OR_RETURN(result.freed_bytes, co_await blobs->remove_unused_packs(lock));
  co_return result;
}

}  // namespace capfs
