#include "client/write/rename_publisher.h"

#include <utility>

#include "protocol/trash.h"

namespace capfs {
namespace {

// Also ends the search in a cycle, which this client's unanswered moves can show.
constexpr size_t kMaxAncestorCount = 256;

// Without kRead, another client may have unsaved writes.
bool needs_sync_record(const CachedInode& file, bool is_flushed = true) {
  return S_ISREG(file.attributes.mode()) && has_bits(file.held_bits, kRead) &&
         file.attributes.link_count() > 0 && file.attributes.incomplete_ranges().empty() &&
         ((is_flushed && file.has_unsynced_holes()) ||
          (file.attributes.allocated_bytes() == 0 && !file.attributes.is_synced() &&
           file.writes.dirty_data.empty()));
}

bool has_uncached_link(const CachedInode& file) {
  return !file.can_use(kCache | kName) || file.attributes.link_count() > file.cached_links.size();
}

bool may_be_child(const CachedInode& file, InodeId directory_id) {
  return has_uncached_link(file) || std::ranges::any_of(file.cached_links, [&](const auto& link) {
           return link.first == directory_id;
         });
}

// Returns true if the unanswered commit of `file` has all its writes, and releases kWriteBits.
Task<bool> wait_for_last_commit(InodePointer file) {
  const WriteState& writes = file->writes;
  while (file->is_finishing_writes && !writes.is_release_sent && !file->is_waiting_for_space) {
    co_await file->changed.wait();
  }
  // A file without data needs record_sync().
  co_return writes.is_release_sent && !writes.dirty_data.empty();
}

// Tells by the current ancestors whether an inode is in a removed tree, from which it may return.
// Answers false if a link or an ancestor is unknown.
class RemovedTreeFinder {
 public:
  RemovedTreeFinder(NamespaceOperations& names, InodeId root_id)
      : names_(names), root_id_(root_id) {}

  Task<bool> is_inode_removed(InodeId inode_id) {
    const Result<AttributesResult> current = co_await names_.get_attributes(inode_id);
    if (!current) co_return false;
    const proto::Attributes& inode = current->attributes;
    if (S_ISDIR(inode.mode())) co_return co_await is_directory_removed(inode_id);
    const auto& links = inode.link_record().links();
    if (std::cmp_less(links.size(), count_visible_links(inode))) co_return false;
    for (const proto::LinkRecord::Link& link : links) {
      if (!co_await is_directory_removed(link.parent_id())) co_return false;
    }
    co_return true;
  }

 private:
  Task<bool> is_directory_removed(InodeId directory_id) {
    for (size_t count = 0; count < kMaxAncestorCount; ++count) {
      if (directory_id == root_id_) break;
      const Result<AttributesResult> directory = co_await names_.get_attributes(directory_id);
      if (!directory) break;
      if (directory->attributes.trashed_link_count() > 0) co_return true;
      directory_id = directory->attributes.parent_id();
    }
    co_return false;
  }

  NamespaceOperations& names_;
  const InodeId root_id_;
};

}  // namespace

Task<Result<void>> RenamePublisher::rename(proto::RenameOperation operation) {
  const auto suspension = batcher_.suspend_batches();
  co_await batcher_.end_batches();
  CAPFS_CO_RETURN_IF_ERROR(
      co_await save_entry(operation.source_parent_id(), operation.source_name(), &operation));
  if (operation.mode() == proto::RenameOperation::EXCHANGE) {
    CAPFS_CO_RETURN_IF_ERROR(co_await save_entry(operation.destination_parent_id(),
                                                 operation.destination_name(), &operation));
  }
  operation.set_records_parent(true);
  co_return co_await names_.rename(std::move(operation));
}

Task<Result<void>> RenamePublisher::save_entry(InodeId parent_id, std::string name,
                                               proto::RenameOperation* following_rename) {
  const bool is_source =
      parent_id == following_rename->source_parent_id() && name == following_rename->source_name();
  CAPFS_CO_ASSIGN_OR_RETURN(const EntryResult found,
                            co_await names_.look_up(parent_id, std::move(name)));
  const InodePointer inode =
      found.attributes ? inodes_.find_inode(found.attributes->inode_id()) : nullptr;
  if (!inode) co_return Result<void>();
  if (inode->is_directory()) co_return co_await save_directory(inode->id);
  const uint64_t loss_count = inode->loss_count;
  if (inode->write_once.creator_generation == inode->session.get_generation()) {
    following_rename->add_saved_inode_ids(inode->id);
  }
  if (is_source && get_shard_id(inode->id) == get_shard_id(parent_id) &&
      co_await wait_for_last_commit(inode)) {
    following_rename->set_committed_inode_id(inode->id);
  } else {
    CAPFS_CO_RETURN_IF_ERROR(co_await save_file(inode));
  }
  co_return inode->check_loss_count(loss_count);
}

Task<Result<void>> RenamePublisher::save_file(InodePointer file) {
  const uint64_t loss_count = file->loss_count;
  const bool is_mapped = !file->writes.mapped_ranges.empty();
  CAPFS_CO_RETURN_IF_ERROR(co_await flusher_.flush(file));
  if (is_mapped) co_await save_mapped_pages(file);
  CAPFS_CO_RETURN_IF_ERROR(file->check_loss_count(loss_count));
  if (!needs_sync_record(*file)) co_return Result<void>();
  co_return co_await names_.record_sync(file);
}

Task<> RenamePublisher::record_sync(InodePointer file, Result<void>* combined_result) {
  Result<void> result = co_await names_.record_sync(std::move(file));
  if (!result) *combined_result = std::move(result);
}

Task<Result<void>> RenamePublisher::record_syncs(InodeId directory_id, bool is_recursive) {
  std::map<InodeId, InodePointer> files;
  const auto add_file = [&](const InodePointer& file) {
    // Only the recursive callers have flushed the files, and written the mapped pages back.
    if (needs_sync_record(*file, /*is_flushed=*/is_recursive) &&
        (is_recursive ? may_be_below(*file, directory_id)
                      : file->writes.mapped_ranges.empty() && may_be_child(*file, directory_id))) {
      files[file->id] = file;
    }
  };
  for (const InodePointer& file : writer_.list_written_files()) add_file(file);
  for (const InodePointer& file : writer_.list_recent_empty_files()) add_file(file);
  for (const auto& [handle, file] : open_files_) {
    if (file->is_writable) add_file(file->inode);
  }
  if (files.empty()) co_return Result<void>();
  Result<void> result;
  std::vector<Task<>> tasks;
  tasks.reserve(files.size());
  for (const auto& [inode_id, file] : files) tasks.push_back(record_sync(file, &result));
  co_await wait_for_all(loop_, std::move(tasks));
  co_return result;
}

Task<> RenamePublisher::save_mapped_pages(InodePointer file) {
  // Only the loss of kBuffer writes them back and removes them from the intent.
  co_await releaser_.release_bits(file, kWriteBits);
}

Task<Result<void>> RenamePublisher::save_directory(InodeId directory_id) {
  std::vector<InodePointer> files = writer_.list_written_files();
  std::erase_if(files,
                [&](const InodePointer& file) { return !may_be_below(*file, directory_id); });
  // During the flush, a concurrent release may turn mapped pages into buffered writes.
  const std::vector<InodePointer> mapped_files = writer_.list_mapped_files();
  std::vector<std::pair<InodePointer, uint64_t>> loss_counts;
  loss_counts.reserve(files.size() + mapped_files.size());
  for (const InodePointer& file : files) loss_counts.emplace_back(file, file->loss_count);
  for (const InodePointer& file : mapped_files) loss_counts.emplace_back(file, file->loss_count);
  CAPFS_CO_RETURN_IF_ERROR(co_await flusher_.flush_files(std::move(files)));
  for (const InodePointer& file : mapped_files) {
    if (may_be_below(*file, directory_id)) co_await save_mapped_pages(file);
  }
  CAPFS_CO_RETURN_IF_ERROR(co_await record_syncs(directory_id));
  std::set<InodeId> recent_ids;
  for (const auto& [file, loss_count] : loss_counts) {
    if (file->loss_count != loss_count) recent_ids.insert(file->id);
  }
  co_return co_await check_losses(directory_id, std::move(recent_ids));
}

bool RenamePublisher::may_be_below(const CachedInode& file, InodeId directory_id) const {
  if (has_uncached_link(file)) return true;
  return std::ranges::any_of(file.cached_links, [&](const auto& link) {
    InodeId ancestor_id = link.first;
    for (size_t count = 0; count < kMaxAncestorCount && ancestor_id != directory_id; ++count) {
      if (ancestor_id == options_.root_inode_id) return false;
      // A move revokes kName.
      const InodePointer ancestor = inodes_.find_inode(ancestor_id);
      if (!ancestor || !ancestor->can_use(kName)) break;
      ancestor_id = ancestor->attributes.parent_id();
    }
    return true;
  });
}

Task<Result<bool>> RenamePublisher::confirm_loss(InodeId inode_id) {
  const Result<AttributesResult> current = co_await names_.get_attributes(inode_id);
  if (!has_error(current, ErrorCode::kStaleInode) &&
      !has_error(current, ErrorCode::kPermissionDenied)) {
    CAPFS_CO_RETURN_IF_ERROR(current);
  }
  if (current && count_visible_links(current->attributes) > 0 &&
      !current->attributes.incomplete_ranges().empty()) {
    co_return true;
  }
  // The file may be in the trash, or have a name that this client does not know.
  sessions_.get_session(get_shard_id(inode_id)).resume_loss_queries();
  inodes_.forget_loss(inode_id);
  co_return false;
}

Task<Result<bool>> RenamePublisher::has_remaining_loss() {
  RemovedTreeFinder finder(names_, options_.root_inode_id);
  const std::set<InodeId>& lost_ids = inodes_.get_lost_inode_ids();
  for (auto next = lost_ids.begin(); next != lost_ids.end();) {
    const InodeId inode_id = *next;
    CAPFS_CO_ASSIGN_OR_RETURN(const bool is_lost, co_await confirm_loss(inode_id));
    if (is_lost && !co_await finder.is_inode_removed(inode_id)) co_return true;
    next = lost_ids.upper_bound(inode_id);
  }
  CAPFS_CO_ASSIGN_OR_RETURN(const std::set<InodeId> earlier_ids,
                            co_await sessions_.list_earlier_losses());
  for (const InodeId inode_id : earlier_ids) {
    if (!co_await finder.is_inode_removed(inode_id)) co_return true;
  }
  co_return false;
}

Task<Result<bool>> RenamePublisher::has_own_loss() {
  const std::set<InodeId>& lost_ids = inodes_.get_lost_inode_ids();
  while (!lost_ids.empty()) {
    CAPFS_CO_ASSIGN_OR_RETURN(const bool is_lost, co_await confirm_loss(*lost_ids.begin()));
    if (is_lost) co_return true;
  }
  co_return false;
}

Task<Result<void>> RenamePublisher::check_losses(InodeId directory_id,
                                                 std::set<InodeId> recent_ids) {
  CAPFS_CO_ASSIGN_OR_RETURN(const bool has_loss, co_await has_own_loss());
  CAPFS_CO_ASSIGN_OR_RETURN(const std::set<InodeId> earlier_ids,
                            co_await sessions_.list_earlier_losses());
  if (!has_loss && earlier_ids.empty() && recent_ids.empty()) co_return Result<void>();
  const std::set<InodeId>& lost_ids = inodes_.get_lost_inode_ids();
  // The cached names have ended with the session, so only the listings show where a loss is.
  std::vector<std::pair<InodeId, std::string>> unread_pages{{directory_id, ""}};
  while (!unread_pages.empty()) {
    const auto [parent_id, after_name] = std::move(unread_pages.back());
    unread_pages.pop_back();
    const Result<DirectoryPage> page = co_await names_.read_directory(parent_id, after_name);
    if (has_error(page, ErrorCode::kStaleInode)) continue;
    CAPFS_CO_RETURN_IF_ERROR(page);
    if (!page->is_last_page) unread_pages.emplace_back(parent_id, page->entries.back().name());
    for (const proto::DirectoryEntry& entry : page->entries) {
      if (S_ISDIR(entry.type())) unread_pages.emplace_back(entry.inode_id(), "");
      bool is_lost =
          earlier_ids.contains(entry.inode_id()) || recent_ids.contains(entry.inode_id());
      if (!is_lost && lost_ids.contains(entry.inode_id())) {
        CAPFS_CO_ASSIGN_OR_RETURN(is_lost, co_await confirm_loss(entry.inode_id()));
      }
      if (!is_lost) continue;
      co_return make_error(ErrorCode::kLostWrite,
                           "inode_id={} below directory_id={} has lost writes", entry.inode_id(),
                           directory_id);
    }
  }
  co_return Result<void>();
}

}  // namespace capfs
