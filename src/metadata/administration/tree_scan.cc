#include "metadata/administration/tree_scan.h"

#include <sys/stat.h>

#include "protocol/trash.h"

namespace capfs {
namespace {

constexpr size_t kConcurrentPageCount = 16;

}  // namespace

Task<Result<std::vector<ScannedEntry>>> TreeScan::read_entries() {
  Result<std::vector<ScannedEntry>> entries = std::vector<ScannedEntry>();
  std::vector<Task<>> reads;
  // Depth first, which keeps few pages pending.
  while (!pending_pages_.empty() && reads.size() < kConcurrentPageCount) {
    reads.push_back(read_page(std::move(pending_pages_.back()), &entries));
    pending_pages_.pop_back();
  }
  co_await wait_for_all(administrator_.get_loop(), std::move(reads));
  co_return entries;
}

Task<> TreeScan::read_page(Page page, Result<std::vector<ScannedEntry>>* entries) {
  Result<std::vector<ScannedEntry>> page_entries = co_await fetch_entries(std::move(page));
  if (!page_entries) {
    *entries = std::move(page_entries);
  } else if (*entries) {
    std::ranges::move(*page_entries, std::back_inserter(**entries));
  }
}

Task<Result<std::vector<ScannedEntry>>> TreeScan::fetch_entries(Page page) {
  proto::ScanDirectoryRequest request;
  request.set_directory_id(page.directory_id);
  request.set_after_name(page.after_name);
  CAPFS_CO_ASSIGN_OR_RETURN(const auto listing,
                            co_await administrator_.call_shard<proto::ScanDirectoryResponse>(
                                get_shard_id(page.directory_id), request));
  std::map<ShardId, proto::ReadInodesRequest> requests;
  for (const proto::DirectoryEntry& entry : listing.entries()) {
    requests[get_shard_id(entry.inode_id())].add_inode_ids(entry.inode_id());
  }
  std::map<InodeId, proto::Attributes> inodes;
  for (const auto& [shard_id, inode_request] : requests) {
    CAPFS_CO_ASSIGN_OR_RETURN(
        const auto response,
        co_await administrator_.call_shard<proto::ReadInodesResponse>(shard_id, inode_request));
    for (const proto::Attributes& inode : response.inodes()) inodes[inode.inode_id()] = inode;
  }

  if (!listing.is_last_page()) {
    pending_pages_.push_back(
        {page.directory_path, page.directory_id, listing.entries().rbegin()->name()});
  }
  std::vector<ScannedEntry> entries;
  for (const proto::DirectoryEntry& entry : listing.entries()) {
    const auto inode = inodes.find(entry.inode_id());
    if (inode == inodes.end() || count_visible_links(inode->second) == 0) continue;
    entries.push_back({page.directory_path, page.directory_id, entry.name(), inode->second});
    if (S_ISDIR(entry.type())) {
      pending_pages_.push_back({page.directory_path + "/" + entry.name(), entry.inode_id(), ""});
    }
  }
  co_return entries;
}

}  // namespace capfs
