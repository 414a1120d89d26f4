#pragma once

#include <string>
#include <vector>

#include "metadata/administration/administrator.h"
#include "protocol/shard.pb.h"

namespace capfs {

struct ScannedEntry {
  std::string directory_path;  // Relative to the scanned directory: "", or like "/a/b".
  InodeId directory_id = 0;
  std::string name;
  proto::Attributes attributes;  // As committed.
  // As ReadInodesResponse::use_time_bounds_ns and ReadInodesResponse::writable_inode_ids.
  int64_t use_time_bound_ns = 0;
  bool has_writer = false;
};

// Returns `entries` with the current state of the inodes that they name, without those that have no
// visible link, unless `includes_trashed`.
Task<Result<std::vector<ScannedEntry>>> read_entry_inodes(Administrator* administrator,
                                                          std::vector<ScannedEntry> entries,
                                                          bool includes_trashed = false);

// Lists the entries below a directory without a session, so that it takes no capability and delays
// no client. It is not atomic: an entry that moves meanwhile may be missed or listed twice.
class TreeScan {
 public:
  // `administrator` must outlive the scan.
  TreeScan(Administrator& administrator, InodeId directory_id)
      : administrator_(administrator), pending_pages_{{.directory_id = directory_id}} {}

  bool is_finished() const { return pending_pages_.empty(); }
  // Returns the next few thousand entries at most, and possibly none.
  Task<Result<std::vector<ScannedEntry>>> read_entries();

 private:
  struct Page {
    std::string directory_path;
    InodeId directory_id = 0;
    std::string after_name;
  };

  Task<> read_page(Page page, Result<std::vector<ScannedEntry>>* entries);
  Task<Result<std::vector<ScannedEntry>>> fetch_entries(Page page);

  Administrator& administrator_;
  std::vector<Page> pending_pages_;
};

}  // namespace capfs
