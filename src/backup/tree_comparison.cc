#include "backup/tree_comparison.h"

#include <spdlog/spdlog.h>
#include <sys/stat.h>

#include "base/text.h"

namespace capfs {
namespace {

constexpr size_t kWorkerCount = 64;

bool matches_saved_inode(proto::Attributes inode, const proto::Attributes& saved) {
  // A client reports one more byte if the end of the file is incomplete.
  if (!inode.incomplete_ranges().empty() && inode.size() == saved.size() + 1)
    inode.set_size(saved.size());
  return (inode.mode() & S_IFMT) == (saved.mode() & S_IFMT) &&
         inode.symlink_target() == saved.symlink_target() &&
         (!S_ISREG(saved.mode()) || has_saved_size_and_time(inode, saved));
}

}  // namespace

Task<Result<bool>> TreeComparison::compare_tree(InodeId saved_id, EntryLocation location) {
  CAPFS_CO_RETURN_IF_ERROR(co_await compare_entry(saved_id, {location.parent_id}, location.name));
  co_return co_await compare_pending_directories();
}

Task<Result<bool>> TreeComparison::compare_directory(InodeId saved_id,
                                                     std::vector<InodeId> directory_ids) {
  pending_directories_.push_back({saved_id, std::move(directory_ids)});
  return compare_pending_directories();
}

Task<Result<bool>> TreeComparison::compare_pending_directories() {
  while (!pending_directories_.empty() && !has_difference_) {
    const Directory directory = std::move(pending_directories_.back());
    pending_directories_.pop_back();
    std::optional<int> page_index;
    do {
      CAPFS_CO_ASSIGN_OR_RETURN(const auto batch,
                                co_await catalog_.read_entries(directory.saved_id, page_index));
      CAPFS_CO_RETURN_IF_ERROR(
          co_await repository_.run_for_each(batch.records.size(), kWorkerCount, [&](size_t index) {
            const proto::DirectoryEntry& entry = batch.records[index].entry();
            return compare_entry(entry.inode_id(), directory.directory_ids, entry.name());
          }));
      page_index = batch.next_page_index;
    } while (page_index && !has_difference_);
  }
  co_return !has_difference_;
}

Task<Result<void>> TreeComparison::compare_entry(InodeId saved_id, std::vector<InodeId> parent_ids,
                                                 std::string name) {
  CAPFS_CO_ASSIGN_OR_RETURN(const proto::Attributes saved, co_await catalog_.read_inode(saved_id));
  if (is_lost_creates_marker(name, saved)) co_return {};
  for (const InodeId parent_id : parent_ids) {
    auto result = co_await find_entry(&client_, {parent_id, name});
    if (has_error(result, ErrorCode::kLostWrite)) continue;
    CAPFS_CO_ASSIGN_OR_RETURN(const auto entry, std::move(result));
    if (!entry) continue;
    CAPFS_CO_ASSIGN_OR_RETURN(const auto inode, co_await client_.get_attributes(entry->inode_id()));
    if (!matches_saved_inode(inode.attributes, saved)) break;
    if (S_ISDIR(saved.mode())) pending_directories_.push_back({saved_id, {entry->inode_id()}});
    ++progress_.inode_count;
    progress_.done_bytes += saved.allocated_bytes();
    co_return {};
  }
  if (!std::exchange(has_difference_, true)) {
    spdlog::warn("name=\"{}\" of the earlier restore is missing or has changed; building again",
                 escape_bytes(name));
  }
  co_return {};
}

}  // namespace capfs
