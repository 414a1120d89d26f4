#include "backup/tree_restorer.h"

#include <sys/stat.h>

#include <algorithm>
#include <ranges>

#include "base/text.h"
#include "protocol/entry_name.h"
#include "protocol/write_once.h"

namespace capfs {
namespace {

constexpr size_t kMaxWorkerCount = 256;

}  // namespace

Task<Result<void>> TreeRestorer::restore_tree(proto::Attributes parent, std::string name,
                                              InodeId saved_id, std::string path) {
  const auto directory = std::make_shared<Directory>();
  *directory = {.inode_id = parent.inode_id(),
                .saved = parent,
                .path = path,
                .is_write_once = parent.policy().is_write_once()};
  directory->saved.clear_inode_id();  // It is not an inode of the backup.
  add_job({directory, SavedEntry{std::move(name), saved_id, std::move(path)}});
  while (worker_count_ > 0) co_await workers_finished_.wait();
  co_return result_;
}

void TreeRestorer::add_job(Job job) {
  ++job.directory->job_count;
  jobs_.push_back(std::move(job));
  if (worker_count_ == kMaxWorkerCount) return;
  ++worker_count_;
  workers_.spawn(run_worker());
}

Task<> TreeRestorer::run_worker() {
  // The caller of add_job() may add further jobs of the same directory.
  co_await yield_to_loop(loop_);
  while (result_ && !jobs_.empty()) {
    Job job = std::move(jobs_.back());
    jobs_.pop_back();
    const std::string path = job.entry ? job.entry->path : job.directory->path;
    const Result<void> result = co_await run_job(std::move(job));
    if (!result && result_) {
      result_ = make_error(result.error().code, "restore \"{}\": {}", escape_bytes(path),
                           result.error().message);
    }
  }
  if (--worker_count_ == 0) workers_finished_.notify_all();
}

Task<Result<void>> TreeRestorer::run_job(Job job) {
  CAPFS_CO_RETURN_IF_ERROR(co_await files_.check_lock());
  if (job.entry) {
    CAPFS_CO_RETURN_IF_ERROR(co_await restore_entry(job.directory, *std::move(job.entry)));
  } else {
    CAPFS_CO_RETURN_IF_ERROR(co_await list_entries(job.directory, job.page_index));
  }
  if (--job.directory->job_count > 0) co_return {};
  co_return co_await finish_directory(job.directory);
}

Task<Result<void>> TreeRestorer::list_entries(DirectoryPointer directory,
                                              std::optional<int> page_index) {
  CAPFS_CO_ASSIGN_OR_RETURN(
      const auto batch, co_await catalog_.read_entries(directory->saved.inode_id(), page_index));
  if (batch.next_page_index) add_job({directory, std::nullopt, batch.next_page_index});
  for (const proto::BackupRecords::Entry& record : std::views::reverse(batch.records)) {
    const std::string& name = record.entry().name();
    add_job({directory, SavedEntry{name, record.entry().inode_id(), directory->path + "/" + name}});
  }
  co_return {};
}

Task<Result<void>> TreeRestorer::restore_entry(DirectoryPointer directory, SavedEntry entry) {
  CAPFS_CO_ASSIGN_OR_RETURN(proto::Attributes saved, co_await catalog_.read_inode(entry.inode_id));
  if (is_lost_creates_marker(entry.name, saved) && has_lost_creates(catalog_, directory->saved))
    co_return {};
  if (S_ISREG(saved.mode()) && is_write_once(saved) != directory->is_write_once) {
    directory->deferred_files.push_back(std::move(entry));
    co_return {};
  }
  const EntryLocation location{directory->inode_id, entry.name};
  const bool may_exist = !directory->is_new;
  if (S_ISDIR(saved.mode())) {
    CAPFS_CO_RETURN_IF_ERROR(
        co_await start_directory(location, std::move(saved), entry.path, may_exist));
  } else if (saved.link_count() > 1) {
    CAPFS_CO_RETURN_IF_ERROR(co_await restore_link(location, std::move(saved), may_exist));
  } else {
    CAPFS_CO_RETURN_IF_ERROR(co_await files_.restore_file(location, std::move(saved), may_exist));
  }
  ++progress_.inode_count;
  co_return {};
}

Task<Result<void>> TreeRestorer::start_directory(EntryLocation location, proto::Attributes saved,
                                                 std::string path, bool may_exist) {
  std::optional<proto::Attributes> inode;
  if (may_exist) {
    CAPFS_CO_ASSIGN_OR_RETURN(inode, co_await find_entry(&client_, location));
    CAPFS_CO_RETURN_IF_ERROR(co_await files_.check_lock());
  }
  const auto directory = std::make_shared<Directory>();
  *directory = {.saved = std::move(saved), .path = std::move(path), .is_new = !inode};
  if (!inode) {
    CAPFS_CO_ASSIGN_OR_RETURN(inode, co_await create_entry(&client_, location, directory->saved));
  }
  directory->inode_id = inode->inode_id();
  // An incomplete directory accepts no new name.
  if (!directory->is_new && has_lost_creates(catalog_, directory->saved)) {
    const EntryLocation marker_location{directory->inode_id, std::string(kLostCreatesName)};
    CAPFS_CO_ASSIGN_OR_RETURN(const auto marker, co_await find_entry(&client_, marker_location));
    if (marker) {
      CAPFS_CO_RETURN_IF_ERROR(
          co_await files_.remove_unfinished_entry(marker_location, marker->inode_id()));
    }
  }
  directory->is_write_once = inode->policy().is_write_once();
  const bool is_write_once = directory->saved.policy().is_write_once();
  if (!directory->is_new || directory->is_write_once != is_write_once) {
    CAPFS_CO_RETURN_IF_ERROR(co_await set_policy(directory, is_write_once));
  }
  if (const proto::DirectoryQuota& quota = directory->saved.directory_quota(); quota.has_limits()) {
    quotas_[directory->inode_id] = quota.limits();
    quotas_[directory->inode_id].set_path(directory->path);
    // The interrupted restore may have set them.
    if (!directory->is_new) CAPFS_CO_RETURN_IF_ERROR(co_await set_quota_(directory->inode_id, {}));
  }
  add_job({directory});
  co_return {};
}

Task<Result<void>> TreeRestorer::restore_link(EntryLocation location, proto::Attributes saved,
                                              bool may_exist) {
  LinkedInode& linked = linked_inodes_.try_emplace(saved.inode_id(), loop_).first->second;
  const Semaphore::Permit permit = co_await linked.lock.acquire();
  if (linked.restored_id == 0) {
    CAPFS_CO_ASSIGN_OR_RETURN(linked.restored_id,
                              co_await files_.restore_file(location, std::move(saved), may_exist));
    co_return {};
  }
  if (may_exist) {
    CAPFS_CO_ASSIGN_OR_RETURN(const auto existing, co_await find_entry(&client_, location));
    if (existing && existing->inode_id() == linked.restored_id) co_return {};
    if (existing) {
      CAPFS_CO_RETURN_IF_ERROR(
          co_await files_.remove_unfinished_entry(location, existing->inode_id()));
    }
  }
  co_return co_await link_entry(&client_, location, linked.restored_id);
}

Task<Result<void>> TreeRestorer::set_policy(DirectoryPointer directory, bool is_write_once) {
  proto::SetAttributesOperation operation;
  operation.set_inode_id(directory->inode_id);
  operation.set_is_write_once(is_write_once);
  CAPFS_CO_RETURN_IF_ERROR(co_await client_.set_attributes(std::move(operation)));
  directory->is_write_once = is_write_once;
  co_return {};
}

Task<Result<void>> TreeRestorer::finish_directory(DirectoryPointer directory) {
  CAPFS_CO_RETURN_IF_ERROR(co_await files_.check_lock());
  if (!directory->deferred_files.empty()) {
    CAPFS_CO_RETURN_IF_ERROR(co_await set_policy(directory, !directory->is_write_once));
    for (SavedEntry& entry : std::exchange(directory->deferred_files, {})) {
      add_job({directory, std::move(entry)});
    }
    co_return {};
  }
  const proto::Attributes& saved = directory->saved;
  // The root keeps its inode, and becomes incomplete after it has got its entries.
  if (has_lost_creates(catalog_, saved) && !directory->path.empty()) {
    CAPFS_CO_RETURN_IF_ERROR(co_await mark_lost_creates(&client_, directory->inode_id, saved));
  }
  co_return co_await restore_attributes(&client_, directory->inode_id, saved);
}

}  // namespace capfs
