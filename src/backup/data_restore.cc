#include "backup/data_restore.h"

#include <absl/strings/str_join.h>
#include <absl/strings/str_split.h>
#include <spdlog/spdlog.h>
#include <sys/stat.h>

#include "backup/tree_comparison.h"
#include "base/text.h"
#include "protocol/entry_name.h"

namespace capfs {
namespace {

// The entries of the staging directory.
constexpr const char* kLockName = "lock";
constexpr const char* kTreeName = "tree";
constexpr const char* kCompletionName = "complete";

std::string format_path(const PathComponents& components) {
  return "/" + absl::StrJoin(components, "/");
}

class StagedRestore {
 public:
  StagedRestore(Repository& repository, const proto::DataBackupManifest& manifest, Client& client,
                RestoreRequest request, QuotaSetter set_quota, BackupProgress& progress)
      : repository_(repository),
        client_(client),
        request_(std::move(request)),
        set_quota_(std::move(set_quota)),
        progress_(progress),
        catalog_(repository.get_loop(), blobs_, manifest) {}

  Task<Result<RestoreResult>> run_restore() {
    CAPFS_CO_RETURN_IF_ERROR(co_await blobs_.load_indexes());
    CAPFS_CO_ASSIGN_OR_RETURN(const InodeId saved_id,
                              co_await catalog_.resolve_path(request_.source));
    CAPFS_CO_ASSIGN_OR_RETURN(saved_, co_await catalog_.read_inode(saved_id));
    CAPFS_CO_RETURN_IF_ERROR(co_await locate_staging_directory());
    CAPFS_CO_ASSIGN_OR_RETURN(const auto existing,
                              co_await find_entry(&client_, staging_location_));
    if (existing) {
      spdlog::info("resuming as soon as the session of the earlier restore has ended");
    } else {
      CAPFS_CO_RETURN_IF_ERROR(co_await check_destination());
    }
    CAPFS_CO_ASSIGN_OR_RETURN(const FileHandle lock, co_await open_lock());
    const Result<void> result = co_await restore_locked_tree(lock);
    client_.close(lock);
    if (!result) {
      co_return make_error(
          result.error().code,
          "{}; the same command resumes from \"{}\" in the destination's directory",
          result.error().message, staging_location_.name);
    }
    co_return RestoreResult{progress_.inode_count, progress_.done_bytes,
                            files_.get_incomplete_file_count()};
  }

 private:
  bool is_restoring_root() const { return request_.destination.empty(); }

  Task<Result<void>> locate_staging_directory() {
    if (is_restoring_root() && !S_ISDIR(saved_.mode())) {
      co_return make_error(ErrorCode::kNotDirectory, "only a directory can be restored as \"/\"");
    }
    InodeId parent_id = kRootInodeId;
    for (PathComponents path; path.size() + 1 < request_.destination.size();) {
      path.push_back(request_.destination[path.size()]);
      CAPFS_CO_ASSIGN_OR_RETURN(const auto entry,
                                co_await find_entry(&client_, {parent_id, path.back()}));
      if (!entry || !S_ISDIR(entry->mode())) {
        co_return make_error(ErrorCode::kNotFound,
                             "the cluster has no directory \"{}\"; create it, or use --to",
                             escape_bytes(format_path(path)));
      }
      parent_id = entry->inode_id();
    }
    const std::string identity =
        fmt::format("{} {} {}", catalog_.get_manifest().source().backup_id(), saved_.inode_id(),
                    format_path(request_.destination));
    staging_location_ = {parent_id,
                         kRestoreDirectoryPrefix + get_content_name(identity).substr(0, 16)};
    co_return {};
  }

  Task<Result<void>> check_absence(std::string name) {
    CAPFS_CO_ASSIGN_OR_RETURN(const auto entry,
                              co_await find_entry(&client_, {staging_location_.parent_id, name}));
    if (!entry) co_return {};
    co_return make_error(ErrorCode::kAlreadyExists,
                         "\"{}\" exists, and a restore replaces nothing; remove it, or use --to",
                         escape_bytes(format_path(is_restoring_root() ? PathComponents{name}
                                                                      : request_.destination)));
  }

  Task<Result<void>> check_root_is_empty() {
    CAPFS_CO_ASSIGN_OR_RETURN(const DirectoryPage page,
                              co_await client_.read_directory(kRootInodeId, ""));
    for (const proto::DirectoryEntry& entry : page.entries) {
      if (entry.name().starts_with(kRestoreDirectoryPrefix)) continue;
      co_return make_error(
          ErrorCode::kAlreadyExists,
          "\"/\" has the entry \"{}\", and would get the owner, mode and policy of "
          "\"{}\"; --to must name a new path",
          escape_bytes(entry.name()), escape_bytes(format_path(request_.source)));
    }
    co_return {};
  }

  Task<Result<void>> check_destination() {
    if (!is_restoring_root()) co_return co_await check_absence(request_.destination.back());
    if (!request_.source.empty()) co_return co_await check_root_is_empty();
    std::optional<int> page_index;
    do {
      CAPFS_CO_ASSIGN_OR_RETURN(const auto batch,
                                co_await catalog_.read_entries(saved_.inode_id(), page_index));
      for (const proto::BackupRecords::Entry& record : batch.records) {
        CAPFS_CO_RETURN_IF_ERROR(co_await check_absence(record.entry().name()));
      }
      page_index = batch.next_page_index;
    } while (page_index);
    co_return {};
  }

  // Creates the entry unless it exists.
  Task<Result<InodeId>> ensure_private_entry(EntryLocation location, uint32_t type) {
    proto::Attributes inode;
    inode.set_mode(type | S_IRWXU);
    const auto created = co_await create_entry(&client_, location, inode);
    if (created) {
      client_.finish_creation(created->inode_id());
      co_return created->inode_id();
    }
    CAPFS_CO_ASSIGN_OR_RETURN(const auto existing, co_await find_entry(&client_, location));
    if (existing) co_return existing->inode_id();
    co_return tl::unexpected(created.error());
  }

  Task<Result<FileHandle>> open_lock() {
    CAPFS_CO_ASSIGN_OR_RETURN(const InodeId staging_id,
                              co_await ensure_private_entry(staging_location_, S_IFDIR));
    CAPFS_CO_ASSIGN_OR_RETURN(const auto current, co_await client_.get_attributes(staging_id));
    staging_ = current.attributes;
    // Whoever may write to the destination's directory can create that name.
    if (!S_ISDIR(staging_.mode()) || staging_.uid() != 0 ||
        (staging_.mode() & (S_IRWXG | S_IRWXO)) != 0) {
      co_return make_error(ErrorCode::kNotPermitted,
                           "\"{}\" is not a private directory of root; remove it",
                           staging_location_.name);
    }
    CAPFS_CO_ASSIGN_OR_RETURN(
        const InodeId lock_id,
        co_await ensure_private_entry({staging_.inode_id(), kLockName}, S_IFREG));
    CAPFS_CO_ASSIGN_OR_RETURN(const OpenResult opened,
                              co_await client_.open(lock_id, /*is_writable=*/false));
    files_.set_lock(lock_id, opened.handle);
    co_return opened.handle;
  }

  Task<Result<void>> restore_locked_tree(FileHandle lock) {
    LockRequest request{
        .handle = lock, .should_wait = true, .is_interrupted = [] { return false; }};
    request.lock.set_type(proto::FileLock::EXCLUSIVE);
    request.lock.set_is_flock(true);
    request.lock.set_end(kUnboundedEnd);
    CAPFS_CO_RETURN_IF_ERROR(co_await client_.set_lock(std::move(request)));
    const EntryLocation completion{staging_.inode_id(), kCompletionName};
    CAPFS_CO_ASSIGN_OR_RETURN(auto marker, co_await find_entry(&client_, completion));
    if (marker) {
      CAPFS_CO_ASSIGN_OR_RETURN(const bool is_whole, co_await compare_earlier_result());
      if (!is_whole) {
        CAPFS_CO_RETURN_IF_ERROR(co_await check_destination());
        CAPFS_CO_RETURN_IF_ERROR(
            co_await files_.remove_unfinished_entry(completion, marker->inode_id()));
        marker.reset();
      }
    }
    if (!marker) {
      CAPFS_CO_RETURN_IF_ERROR(co_await check_destination());
      CAPFS_CO_RETURN_IF_ERROR(co_await build_tree());
      CAPFS_CO_RETURN_IF_ERROR(co_await files_.check_lock());
      CAPFS_CO_RETURN_IF_ERROR(co_await ensure_private_entry(completion, S_IFIFO));
    }
    CAPFS_CO_RETURN_IF_ERROR(co_await publish_tree());
    if (is_restoring_root() && has_lost_creates(catalog_, saved_)) {
      CAPFS_CO_RETURN_IF_ERROR(co_await mark_lost_creates(&client_, kRootInodeId, saved_));
    }
    for (const char* name : {kLockName, kCompletionName}) {
      CAPFS_CO_RETURN_IF_ERROR(co_await remove_entry(&client_, {staging_.inode_id(), name}));
    }
    CAPFS_CO_RETURN_IF_ERROR(
        co_await remove_entry(&client_, staging_location_, /*is_directory=*/true));
    if (!is_restoring_root()) co_return {};
    // That removal has changed the root's modification time.
    CAPFS_CO_RETURN_IF_ERROR(co_await restore_attributes(&client_, kRootInodeId, saved_));
    if (!saved_.directory_quota().has_limits()) co_return {};
    proto::QuotaLimits limits = saved_.directory_quota().limits();
    limits.set_path("/");
    co_return co_await set_quota_(kRootInodeId, std::move(limits));
  }

  // An interrupted restore has published a part of its tree, which anyone may have changed since.
  Task<Result<bool>> compare_earlier_result() {
    progress_ = {.phase = "Comparing"};
    CAPFS_CO_ASSIGN_OR_RETURN(const auto tree,
                              co_await find_entry(&client_, {staging_.inode_id(), kTreeName}));
    TreeComparison comparison(repository_, catalog_, client_, progress_);
    if (is_restoring_root()) {
      std::vector<InodeId> directory_ids{kRootInodeId};
      if (tree) directory_ids.insert(directory_ids.begin(), tree->inode_id());
      co_return co_await comparison.compare_directory(saved_.inode_id(), directory_ids);
    }
    co_return co_await comparison.compare_tree(
        saved_.inode_id(),
        tree ? EntryLocation{staging_.inode_id(), kTreeName}
             : EntryLocation{staging_location_.parent_id, request_.destination.back()});
  }

  Task<Result<void>> build_tree() {
    progress_ = {.phase = "Restoring",
                 .total_bytes = request_.source.empty() ? catalog_.get_manifest().data_bytes() : 0};
    CAPFS_CO_ASSIGN_OR_RETURN(const auto staging,
                              co_await client_.get_attributes(staging_.inode_id()));
    TreeRestorer tree(repository_.get_loop(), catalog_, client_, files_, set_quota_, progress_);
    CAPFS_CO_RETURN_IF_ERROR(
        co_await tree.restore_tree(staging.attributes, kTreeName, saved_.inode_id(),
                                   is_restoring_root() ? "" : format_path(request_.destination)));
    CAPFS_CO_RETURN_IF_ERROR(co_await client_.sync_all());
    for (const auto& [directory_id, limits] : tree.get_quotas()) {
      // The root keeps its inode, and gets its limits last.
      if (!limits.path().empty())
        CAPFS_CO_RETURN_IF_ERROR(co_await set_quota_(directory_id, limits));
    }
    co_return {};
  }

  Task<Result<void>> publish_tree() {
    const EntryLocation location{staging_.inode_id(), kTreeName};
    CAPFS_CO_ASSIGN_OR_RETURN(const auto tree, co_await find_entry(&client_, location));
    if (!tree) co_return {};
    if (!is_restoring_root()) {
      co_return co_await move_entry(location, request_.destination.back());
    }
    for (bool is_finished = false; !is_finished;) {
      CAPFS_CO_ASSIGN_OR_RETURN(const DirectoryPage page,
                                co_await client_.read_directory(tree->inode_id(), ""));
      for (const proto::DirectoryEntry& entry : page.entries) {
        CAPFS_CO_RETURN_IF_ERROR(
            co_await move_entry({tree->inode_id(), entry.name()}, entry.name()));
      }
      is_finished = page.is_last_page;
    }
    CAPFS_CO_RETURN_IF_ERROR(co_await restore_attributes(&client_, kRootInodeId, saved_));
    co_return co_await remove_entry(&client_, location, /*is_directory=*/true);
  }

  Task<Result<void>> move_entry(EntryLocation source, std::string name) {
    const EntryLocation destination{staging_location_.parent_id, std::move(name)};
    proto::RenameOperation operation;
    operation.set_source_parent_id(source.parent_id);
    operation.set_source_name(source.name);
    operation.set_destination_parent_id(destination.parent_id);
    operation.set_destination_name(destination.name);
    operation.set_mode(proto::RenameOperation::NO_REPLACE);
    operation.set_permits_incomplete_source(true);
    co_return co_await client_.rename(std::move(operation));
  }

  Repository& repository_;
  Client& client_;
  const RestoreRequest request_;
  const QuotaSetter set_quota_;
  BackupProgress& progress_;
  BlobStore blobs_{repository_};
  CatalogReader catalog_;
  FileRestorer files_{repository_, blobs_, catalog_, client_, progress_};
  proto::Attributes saved_;  // Of the source.
  EntryLocation staging_location_;
  proto::Attributes staging_;
};

}  // namespace

Result<PathComponents> parse_absolute_path(std::string_view path) {
  if (!path.starts_with('/')) {
    return make_error(ErrorCode::kInvalidArgument,
                      "path=\"{}\" must start with \"/\", the root of the file system",
                      escape_bytes(path));
  }
  PathComponents components = absl::StrSplit(std::string(path), '/', absl::SkipEmpty());
  for (const std::string& name : components) CAPFS_RETURN_IF_ERROR(validate_name(name));
  return components;
}

Task<Result<RestoreResult>> restore_data_backup(Repository* repository,
                                                proto::DataBackupManifest manifest, Client* client,
                                                RestoreRequest request, QuotaSetter set_quota,
                                                BackupProgress* progress) {
  co_return co_await StagedRestore(*repository, manifest, *client, std::move(request),
                                   std::move(set_quota), *progress)
      .run_restore();
}

}  // namespace capfs
