#include "client/trash_manager.h"

#include <sys/stat.h>
#include <unistd.h>

#include "base/text.h"
#include "client/trash_position.h"
#include "protocol/caller_access.h"
#include "protocol/trash.h"

namespace capfs {
namespace {

constexpr uint64_t kMaxConcurrentChangeCount = 128;
// With these limits, the refusals fit into one reply.
constexpr size_t kMaxRefusedPathCount = 12;
constexpr size_t kMaxRefusedPathSize = kKiB;

// Makes the shard repeat check_write_access().
void set_caller(const proto::Remover& user, proto::TrashOperation& operation) {
  proto::Caller& caller = *operation.mutable_caller();
  caller.set_uid(user.uid());
  *caller.mutable_gids() = user.gids();
  if (user.is_privileged()) add_all_users(*caller.mutable_writable_owners());
}

}  // namespace

class TrashManager::TaskGroup {
 public:
  TaskGroup(EventLoop& loop, Semaphore& slots) : slots_(slots), task_finished_(loop) {}

  // Returns the first error of any task so far.
  Task<Result<void>> add_task(Task<Result<void>> task) {
    ++running_count_;
    if (Semaphore::Permit permit = slots_.try_acquire()) {
      tasks_.spawn(run_task(std::move(task), std::move(permit)));
    } else {
      co_await run_task(std::move(task), nullptr);
    }
    co_return result_;
  }

  Task<Result<void>> wait_for_tasks() {
    while (running_count_ > 0) co_await task_finished_.wait();
    co_return result_;
  }

 private:
  Task<> run_task(Task<Result<void>> task, Semaphore::Permit /*permit*/) {
    Result<void> result = co_await task;
    if (result_) result_ = std::move(result);
    --running_count_;
    task_finished_.notify_all();
  }

  Semaphore& slots_;
  Result<void> result_;
  size_t running_count_ = 0;
  Condition task_finished_;
  TaskScope tasks_;
};

TrashManager::TrashManager(EventLoop& loop, Client& client, proto::Remover user,
                           InodeId directory_id)
    : loop_(loop),
      client_(client),
      user_(std::move(user)),
      directory_id_(directory_id),
      slots_(loop, kMaxConcurrentChangeCount),
      link_finder_(loop, client, directory_id) {}

bool TrashManager::is_visible(const proto::DirectoryEntry& entry) const {
  return is_visible_to_user(entry.trash(), user_);
}

Task<Result<void>> TrashManager::check_write_access() {
  CAPFS_CO_ASSIGN_OR_RETURN(const AttributesResult directory,
                            co_await client_.get_attributes(directory_id_));
  co_return check_directory_access(user_, directory.attributes, W_OK | X_OK);
}

Task<Result<proto::TrashCommandResult>> TrashManager::list_entries(std::string after_name,
                                                                   size_t max_bytes) {
  // Above the size of one entry and of `next_after_name`.
  constexpr size_t kReservedBytes = kKiB;
  CAPFS_CO_ASSIGN_OR_RETURN(DirectoryPage page,
                            co_await client_.read_trash(directory_id_, std::move(after_name)));
  proto::TrashCommandResult result;
  for (proto::DirectoryEntry& entry : page.entries) {
    result.set_next_after_name(entry.name());
    if (!is_visible(entry)) continue;
    entry.mutable_trash()->mutable_remover()->clear_gids();
    entry.mutable_trash()->clear_purger();
    *result.add_entries() = std::move(entry);
    if (result.ByteSizeLong() + kReservedBytes > max_bytes) co_return result;
  }
  if (page.is_last_page) result.clear_next_after_name();
  co_return result;
}

Task<Result<proto::DirectoryEntry>> TrashManager::find_entry(std::string trash_name) {
  if (is_trash_name(trash_name)) {
    CAPFS_CO_ASSIGN_OR_RETURN(
        const DirectoryPage page,
        co_await client_.read_trash(directory_id_, make_preceding_name(trash_name)));
    if (!page.entries.empty() && page.entries.front().name() == trash_name &&
        is_visible(page.entries.front())) {
      co_return page.entries.front();
    }
  }
  co_return make_error(ErrorCode::kNotFound, "uid={} has no trash entry with name=\"{}\"",
                       user_.uid(), escape_bytes(trash_name));
}

Task<Result<proto::TrashCommandResult>> TrashManager::restore_entries(
    proto::TrashCommand::Restores restores) {
  CAPFS_CO_RETURN_IF_ERROR(co_await check_write_access());
  earliest_removal_ns_ = restores.earliest_removal_ns();
  includes_other_processes_ = restores.includes_other_processes();
  TaskGroup group(loop_, slots_);
  for (const proto::TrashCommand::Restore& restore : restores.entries()) {
    if (!co_await group.add_task(restore_named_entry(restore))) break;
  }
  CAPFS_CO_RETURN_IF_ERROR(co_await group.wait_for_tasks());
  proto::TrashCommandResult result;
  result.set_restored_count(restored_count_);
  result.set_skipped_count(skipped_count_);
  for (const std::string& path : refused_paths_) result.add_entries()->set_name(path);
  co_return result;
}

Task<Result<void>> TrashManager::restore_named_entry(proto::TrashCommand::Restore restore) {
  CAPFS_CO_ASSIGN_OR_RETURN(proto::DirectoryEntry entry, co_await find_entry(restore.trash_name()));
  co_return co_await restore_entry(directory_id_, std::move(entry), restore.restored_name(), "");
}

Task<Result<void>> TrashManager::restore_entry(InodeId parent_id, proto::DirectoryEntry entry,
                                               std::string name, std::string parent_path) {
  const std::string path = (parent_path + name).substr(0, kMaxRefusedPathSize);
  if (S_ISDIR(entry.type()) && !entry.trash().is_tree() &&
      entry.trash().state() != proto::TrashRecord::PURGING) {
    CAPFS_CO_RETURN_IF_ERROR(co_await restore_children(entry, path + "/"));
  }
  proto::TrashOperation operation;
  operation.set_action(proto::TrashOperation::RESTORE);
  operation.set_parent_id(parent_id);
  operation.set_name(entry.name());
  operation.set_restored_name(std::move(name));
  // The content of a directory returns with it, as in a rename.
  if (parent_id == directory_id_) set_caller(user_, operation);
  Result<void> result = co_await client_.change_trash(operation);
  if (has_error(result, ErrorCode::kNotPermitted) && !S_ISDIR(entry.type())) {
    // The shard needs a hint for a link in the certificate's subtree.
    const bool has_link = co_await link_finder_.look_up_link(entry.inode_id());
    if (has_link) result = co_await client_.change_trash(std::move(operation));
  }
  if (has_error(result, ErrorCode::kPermissionDenied) ||
      has_error(result, ErrorCode::kNotPermitted)) {
    if (refused_paths_.size() < kMaxRefusedPathCount) refused_paths_.push_back(path);
    co_return {};
  }
  CAPFS_CO_RETURN_IF_ERROR(result);
  ++restored_count_;
  co_return {};
}

Task<Result<void>> TrashManager::restore_child(InodeId parent_id, proto::DirectoryEntry entry,
                                               std::string parent_path) {
  std::string name(get_original_name(entry.name()));
  const Result<void> result =
      co_await restore_entry(parent_id, std::move(entry), std::move(name), std::move(parent_path));
  co_return has_error(result, ErrorCode::kAlreadyExists) ? Result<void>() : result;
}

Task<Result<void>> TrashManager::restore_children(proto::DirectoryEntry directory,
                                                  std::string path) {
  TaskGroup group(loop_, slots_);
  proto::SetAttributesOperation time_change;
  time_change.set_inode_id(directory.inode_id());
  uint64_t first_removal_ns = UINT64_MAX;
  // The versions of a name are consecutive, and the newest is the last.
  std::vector<proto::DirectoryEntry> entries;
  Result<DirectoryPage> page = DirectoryPage();
  while (page && !page->is_last_page) {
    page = co_await client_.read_trash(directory.inode_id(),
                                       entries.empty() ? "" : entries.back().name());
    if (!page) break;
    entries.insert(entries.end(), page->entries.begin(), page->entries.end());
    const size_t decided_count = entries.size() - (page->is_last_page ? 0 : 1);
    for (size_t index = 0; index < decided_count; ++index) {
      const proto::DirectoryEntry& entry = entries[index];
      const proto::TrashRecord& record = entry.trash();
      const uint64_t removal_ns = get_removal_time_ns(entry.name());
      const bool is_superseded =
          index + 1 < entries.size() &&
          get_original_name(entries[index + 1].name()) == get_original_name(entry.name());
      if (is_superseded || record.was_replaced() || removal_ns < earliest_removal_ns_ ||
          record.state() == proto::TrashRecord::PURGING ||
          (!is_visible(entry) && record.remover().uid() != directory.trash().remover().uid())) {
        continue;
      }
      // A program that removes its journal or lock file relies on its absence.
      if (!includes_other_processes_ && !is_same_removal(entry, directory.trash().process_key())) {
        ++skipped_count_;
        continue;
      }
      if (removal_ns < first_removal_ns) {
        first_removal_ns = removal_ns;
        *time_change.mutable_modification_time() = record.parent_modification_time();
      }
      const Result<void> progress =
          co_await group.add_task(restore_child(directory.inode_id(), entry, path));
      if (!progress) co_return co_await group.wait_for_tasks();
    }
    entries.erase(entries.begin(), entries.begin() + static_cast<ptrdiff_t>(decided_count));
  }
  CAPFS_CO_RETURN_IF_ERROR(co_await group.wait_for_tasks());
  CAPFS_CO_RETURN_IF_ERROR(page);
  if (time_change.has_modification_time()) {
    CAPFS_CO_RETURN_IF_ERROR(co_await client_.set_attributes(std::move(time_change)));
  }
  co_return {};
}

Task<Result<void>> TrashManager::expire_entries(proto::TrashCommand::Purges purges) {
  CAPFS_CO_RETURN_IF_ERROR(co_await check_write_access());
  TaskGroup group(loop_, slots_);
  for (const std::string& trash_name : purges.trash_names()) {
    if (!co_await group.add_task(expire_entry(trash_name))) break;
  }
  co_return co_await group.wait_for_tasks();
}

Task<Result<void>> TrashManager::expire_entry(std::string trash_name) {
  const Result<proto::DirectoryEntry> entry = co_await find_entry(trash_name);
  // The servers may have purged it meanwhile.
  if (has_error(entry, ErrorCode::kNotFound)) co_return {};
  CAPFS_CO_RETURN_IF_ERROR(entry);
  proto::TrashOperation operation;
  operation.set_action(proto::TrashOperation::EXPIRE);
  operation.set_parent_id(directory_id_);
  operation.set_name(std::move(trash_name));
  *operation.mutable_remover() = user_;
  set_caller(user_, operation);
  const Result<void> result = co_await client_.change_trash(std::move(operation));
  co_return has_error(result, ErrorCode::kNotFound) ? Result<void>() : result;
}

}  // namespace capfs
