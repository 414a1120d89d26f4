#include "metadata/administration/tree_scan.h"

#include <sys/stat.h>

#include <set>

#include "protocol/trash.h"

namespace capfs {
namespace {

constexpr size_t kConcurrentPageCount = 16;

}  // namespace

Task<Result<std::vector<ScannedEntry>>> read_entry_inodes(Administrator* administrator,
                                                          std::vector<ScannedEntry> entries,
                                                          bool includes_trashed) {
  std::map<ShardId, std::vector<proto::ReadInodesRequest>> requests;
  for (const ScannedEntry& entry : entries) {
    auto& pages = requests[get_shard_id(entry.attributes.inode_id())];
    if (pages.empty() || pages.back().inode_ids_size() == int{kMaxDirectoryPageEntries}) {
      pages.emplace_back();
    }
    pages.back().add_inode_ids(entry.attributes.inode_id());
  }
  std::map<InodeId, std::pair<proto::Attributes, int64_t>> inodes;
  std::set<InodeId> writable_ids;
  for (const auto& [shard_id, pages] : requests) {
    for (const proto::ReadInodesRequest& request : pages) {
      CAPFS_CO_ASSIGN_OR_RETURN(
          const auto response,
          co_await administrator->call_shard<proto::ReadInodesResponse>(shard_id, request));
      if (response.use_time_bounds_ns_size() != response.inodes_size()) {
        co_return make_error(ErrorCode::kCorrupt, "shard_id={} sent {} use times for {} inodes",
                             shard_id, response.use_time_bounds_ns_size(), response.inodes_size());
      }
      for (int index = 0; index < response.inodes_size(); ++index) {
        inodes[response.inodes(index).inode_id()] = {response.inodes(index),
                                                     response.use_time_bounds_ns(index)};
      }
      writable_ids.insert(response.writable_inode_ids().begin(),
                          response.writable_inode_ids().end());
    }
  }
  std::vector<ScannedEntry> current_entries;
  for (ScannedEntry& entry : entries) {
    const auto inode = inodes.find(entry.attributes.inode_id());
    if (inode == inodes.end()) continue;
    if (!includes_trashed && count_visible_links(inode->second.first) == 0) continue;
    std::tie(entry.attributes, entry.use_time_bound_ns) = inode->second;
    entry.has_writer = writable_ids.contains(inode->first);
    current_entries.push_back(std::move(entry));
  }
  co_return current_entries;
}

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
  std::vector<ScannedEntry> entries;
  for (const proto::DirectoryEntry& entry : listing.entries()) {
    entries.push_back({page.directory_path, page.directory_id, entry.name(), {}});
    entries.back().attributes.set_inode_id(entry.inode_id());
  }
  CAPFS_CO_ASSIGN_OR_RETURN(entries,
                            co_await read_entry_inodes(&administrator_, std::move(entries)));

  if (!listing.is_last_page()) {
    pending_pages_.push_back(
        {page.directory_path, page.directory_id, listing.entries().rbegin()->name()});
  }
  for (const ScannedEntry& entry : entries) {
    if (S_ISDIR(entry.attributes.mode())) {
      pending_pages_.push_back(
          {page.directory_path + "/" + entry.name, entry.attributes.inode_id(), ""});
    }
  }
  co_return entries;
}

}  // namespace capfs
