#include "client/write/rename_publisher.h"

namespace capfs {
namespace {

// Also ends the search in a cycle, which this client's unanswered moves can show.
constexpr size_t kMaxAncestorCount = 256;

}  // namespace

Task<Result<void>> RenamePublisher::rename(proto::RenameOperation operation) {
  const auto suspension = batcher_.suspend_batches();
  co_await batcher_.end_batches();
  CAPFS_CO_RETURN_IF_ERROR(
      co_await save_entry(operation.source_parent_id(), operation.source_name()));
  if (operation.mode() == proto::RenameOperation::EXCHANGE) {
    CAPFS_CO_RETURN_IF_ERROR(
        co_await save_entry(operation.destination_parent_id(), operation.destination_name()));
  }
  co_return co_await names_.rename(std::move(operation));
}

Task<Result<void>> RenamePublisher::save_entry(InodeId parent_id, std::string name) {
  CAPFS_CO_ASSIGN_OR_RETURN(const EntryResult found,
                            co_await names_.look_up(parent_id, std::move(name)));
  const InodePointer inode =
      found.attributes ? inodes_.find_inode(found.attributes->inode_id()) : nullptr;
  if (!inode) co_return Result<void>();
  co_return co_await (inode->is_directory() ? save_directory(inode->id) : save_file(inode));
}

Task<Result<void>> RenamePublisher::save_file(InodePointer file) {
  const uint64_t loss_count = file->loss_count;
  const bool is_mapped = !file->writes.mapped_ranges.empty();
  CAPFS_CO_RETURN_IF_ERROR(co_await flusher_.flush(file));
  if (is_mapped) co_await save_mapped_pages(file);
  co_return file->check_loss_count(loss_count);
}

Task<> RenamePublisher::save_mapped_pages(InodePointer file) {
  // Only the loss of kBuffer writes them back and removes them from the intent.
  co_await surrender_.release_bits(file, kWriteBits);
}

Task<Result<void>> RenamePublisher::save_directory(InodeId directory_id) {
  std::vector<InodePointer> files = writer_.list_written_files();
  std::erase_if(files,
                [&](const InodePointer& file) { return !may_be_below(*file, directory_id); });
  // During the flush, a concurrent surrender may turn mapped pages into buffered writes.
  const std::vector<InodePointer> mapped_files = writer_.list_mapped_files();
  CAPFS_CO_RETURN_IF_ERROR(co_await flusher_.flush_files(std::move(files)));
  for (const InodePointer& file : mapped_files) {
    if (may_be_below(*file, directory_id)) co_await save_mapped_pages(file);
  }
  co_return co_await check_losses(directory_id);
}

bool RenamePublisher::may_be_below(const CachedInode& file, InodeId directory_id) const {
  if (!file.can_use(kCache | kName) || file.attributes.link_count() > file.cached_links.size()) {
    return true;
  }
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
  if (!has_error(current, ErrorCode::kStaleInode)) CAPFS_CO_RETURN_IF_ERROR(current);
  const bool is_incomplete = current && current->attributes.link_count() > 0 &&
                             !current->attributes.incomplete_ranges().empty();
  if (!is_incomplete) inodes_.forget_loss(inode_id);
  co_return is_incomplete;
}

Task<Result<bool>> RenamePublisher::has_remaining_loss() {
  const std::set<InodeId>& lost_ids = inodes_.get_lost_inode_ids();
  while (!lost_ids.empty()) {
    CAPFS_CO_ASSIGN_OR_RETURN(const bool is_lost, co_await confirm_loss(*lost_ids.begin()));
    if (is_lost) co_return true;
  }
  co_return false;
}

Task<Result<void>> RenamePublisher::check_losses(InodeId directory_id) {
  CAPFS_CO_ASSIGN_OR_RETURN(const bool has_loss, co_await has_remaining_loss());
  if (!has_loss) co_return Result<void>();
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
      if (!lost_ids.contains(entry.inode_id())) continue;
      CAPFS_CO_ASSIGN_OR_RETURN(const bool is_lost, co_await confirm_loss(entry.inode_id()));
      if (!is_lost) continue;
      co_return make_error(ErrorCode::kLostWrite, "inode_id={} below directory_id={} is incomplete",
                           entry.inode_id(), directory_id);
    }
  }
  co_return Result<void>();
}

}  // namespace capfs
