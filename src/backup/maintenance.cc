#include "backup/maintenance.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "backup/catalog.h"

namespace capfs {
namespace {

constexpr size_t kWorkerCount = 16;
constexpr size_t kMaxLoggedFaultCount = 100;

// The blobs that backups reference.
class BlobUsage {
 public:
  BlobUsage(Repository& repository, BlobStore& blobs) : repository_(repository), blobs_(blobs) {}

  Task<Result<void>> add_backup(StoredBackup backup) {
    CAPFS_CO_ASSIGN_OR_RETURN(const auto manifest, co_await repository_.read_manifest(backup));
    for (const PageReferences* pages :
         {&manifest.inode_pages(), &manifest.segment_pages(), &manifest.entry_pages()}) {
      for (const proto::PageReference& page : *pages) {
        CAPFS_CO_ASSIGN_OR_RETURN(const Digest digest, parse_digest(page.digest()));
        digests.insert(digest);
      }
    }
    co_return co_await repository_.run_for_each(
        manifest.segment_pages_size(), kWorkerCount, [&](size_t index) {
          return add_chunks(&manifest, manifest.segment_pages(static_cast<int>(index)).digest());
        });
  }

  DigestSet digests;
  uint64_t chunk_bytes = 0;

 private:
  Task<Result<void>> add_chunks(const proto::DataBackupManifest* manifest,
                                std::string page_digest) {
    const auto& lost_digests = manifest->lost_digests();
    if (lost_digests.empty() && !added_page_digests_.insert(page_digest).second) co_return {};
    CAPFS_CO_ASSIGN_OR_RETURN(const auto page, co_await read_catalog_page(&blobs_, page_digest));
    for (const proto::BackupRecords::Segment& segment : page.segments()) {
      for (const proto::Extent& extent : segment.extents().extents()) {
        const proto::ChunkReference& chunk = extent.chunk();
        if (!extent.has_chunk() || std::ranges::binary_search(lost_digests, chunk.digest()))
          continue;
        CAPFS_CO_ASSIGN_OR_RETURN(const Digest digest, parse_digest(chunk.digest()));
        if (digests.insert(digest).second) chunk_bytes += chunk.size();
      }
    }
    co_return {};
  }

  Repository& repository_;
  BlobStore& blobs_;
  std::set<std::string> added_page_digests_;
};

Task<Result<void>> verify_blob(BlobStore* blobs, Digest digest, BackupProgress* progress,
                               size_t* fault_count) {
  const Result<Buffer> plain = co_await blobs->read_blob(digest);
  if (has_error(plain, ErrorCode::kCorrupt) || has_error(plain, ErrorCode::kNotFound)) {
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

Task<Result<PruningResult>> prune_backups(Repository* repository, BlobStore* blobs,
                                          RepositoryLock* lock, uint32_t kept_count) {
  CAPFS_CO_ASSIGN_OR_RETURN(const auto backups, co_await repository->list_backups());
  PruningResult result{.removed_count =
                           backups.size() - std::min<size_t>(backups.size(), kept_count)};
  BlobUsage usage(*repository, *blobs);
  for (size_t index = result.removed_count; index < backups.size(); ++index) {
    CAPFS_CO_RETURN_IF_ERROR(co_await usage.add_backup(backups[index]));
  }
  // First the manifests, so that an interruption leaves only complete backups.
  for (size_t index = 0; index < result.removed_count; ++index) {
    CAPFS_CO_RETURN_IF_ERROR(co_await lock->check_lock());
    CAPFS_CO_RETURN_IF_ERROR(co_await repository->remove_object(backups[index].object_name));
  }
  CAPFS_CO_ASSIGN_OR_RETURN(result.freed_bytes,
                            co_await blobs->remove_unused_blobs(&usage.digests, lock));
  co_return result;
}

}  // namespace capfs
