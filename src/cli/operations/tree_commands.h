#pragma once

// What `usage` and `expire` share.

#include "cli/operations/administrator_session.h"
#include "metadata/administration/tree_scan.h"
#include "protocol/trash.h"

namespace capfs {

struct TreeOptions {
  bool counts_reads() const { return !minimum_age; }

  AdministratorOptions administrator;
  std::string path;
  bool is_json = false;
  uint32_t depth = 1;
  std::optional<Duration> minimum_age;
  std::optional<Duration> minimum_idle_time;
  uint64_t max_bytes = 0;  // 0 means no limit.
  uint32_t unit_depth = 0;
  bool is_dry_run = false;
  bool skips_trash = false;
};

struct Usage {
  // A file with several links counts once in total.
  void add_file(const proto::Attributes& inode) {
    ++file_count;
    size_bytes += inode.size() / count_visible_links(inode);
    stored_bytes += inode.allocated_bytes() / count_visible_links(inode);
  }

  uint64_t file_count = 0;
  uint64_t size_bytes = 0;
  uint64_t stored_bytes = 0;
};

// `root_path` is "" for the root of the file system.
using BatchVisitor =
    std::function<Result<void>(const std::string& root_path, std::vector<ScannedEntry> entries)>;

// `path` is normalized.
Result<InodeId> resolve_directory(AdministratorSession& session, const std::string& path);
// Both visit the entries below a directory. The first only passes `root_path` on.
Result<void> scan_directory_tree(AdministratorSession& session, const std::string& root_path,
                                 InodeId root_id, const BatchVisitor& visit_batch);
Result<void> scan_tree(AdministratorSession& session, const std::string& path,
                       const BatchVisitor& visit_batch);

Result<void> run_expire(const TreeOptions& options);

}  // namespace capfs
