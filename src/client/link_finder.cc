#include "client/link_finder.h"

#include <sys/stat.h>

namespace capfs {
namespace {

// Bounds the memory and the duration of a search.
constexpr size_t kMaxSearchedInodeCount = 262144;

}  // namespace

Task<bool> LinkFinder::look_up_link(InodeId inode_id) {
  Semaphore::Permit permit = co_await mutex_.acquire();
  while (!links_.contains(inode_id) && !queued_ids_.empty() && !is_full()) {
    const InodeId directory_id = queued_ids_.front();
    queued_ids_.pop_front();
    // The directory may be outside the certificate's subtree, or removed.
    std::ignore = co_await scan_directory(directory_id);
  }
  permit.reset();
  const auto link = links_.find(inode_id);
  if (link == links_.end()) co_return false;
  const Result<EntryResult> entry =
      co_await client_.look_up(link->second.parent_id, link->second.name);
  co_return entry.has_value();
}

bool LinkFinder::is_full() const {
  return links_.size() + visited_ids_.size() >= kMaxSearchedInodeCount;
}

void LinkFinder::add_directory(InodeId directory_id) {
  if (directory_id != 0 && visited_ids_.insert(directory_id).second) {
    queued_ids_.push_back(directory_id);
  }
}

Task<Result<void>> LinkFinder::scan_directory(InodeId directory_id) {
  CAPFS_CO_ASSIGN_OR_RETURN(
      const AttributesResult directory,
      co_await client_.get_attributes(directory_id, /*needs_directory_times=*/false));
  add_directory(directory.attributes.parent_id());
  std::string after_name;
  while (!is_full()) {
    CAPFS_CO_ASSIGN_OR_RETURN(const DirectoryPage page,
                              co_await client_.read_directory(directory_id, after_name));
    for (const proto::DirectoryEntry& entry : page.entries) {
      if (S_ISDIR(entry.type())) {
        add_directory(entry.inode_id());
      } else {
        links_.try_emplace(entry.inode_id(), Link{directory_id, entry.name()});
      }
      after_name = entry.name();
    }
    if (page.is_last_page) break;
  }
  co_return {};
}

}  // namespace capfs
