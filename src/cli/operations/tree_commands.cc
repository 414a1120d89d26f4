// usage, expire

#include "cli/operations/tree_commands.h"

#include <sys/stat.h>

#include <nlohmann/json.hpp>

#include "base/text.h"
#include "cli/commands.h"
#include "protocol/access.pb.h"
#include "rpc/access_scope.h"

namespace capfs {
namespace {

// Adds `entry` to each directory above it that is at most `max_depth` below `root_path`.
void add_usage(const std::string& root_path, const ScannedEntry& entry, uint32_t max_depth,
               std::map<std::string, Usage>& usages) {
  const bool is_directory = S_ISDIR(entry.attributes.mode());
  const std::string path = entry.directory_path + (is_directory ? "/" + entry.name : "") + "/";
  size_t end = 0;
  for (uint32_t depth = 0; depth <= max_depth && end != std::string::npos; ++depth) {
    Usage& usage = usages[root_path + path.substr(0, end)];
    if (!is_directory) usage.add_file(entry.attributes);
    end = path.find('/', end + 1);
  }
}

Result<void> run_usage(const TreeOptions& options) {
  CAPFS_ASSIGN_OR_RETURN(const auto session, AdministratorSession::open(options.administrator));
  std::map<std::string, Usage> usages;
  CAPFS_RETURN_IF_ERROR(
      scan_tree(*session, options.path, [&](const std::string& root_path, const auto& entries) {
        usages.try_emplace(root_path);
        for (const ScannedEntry& entry : entries)
          add_usage(root_path, entry, options.depth, usages);
        return Result<void>();
      }));
  nlohmann::ordered_json rows = nlohmann::ordered_json::array();
  if (!options.is_json) fmt::print("{:>12} {:>12} {:>12}  Directory\n", "Stored", "Size", "Files");
  for (const auto& [path, usage] : usages) {
    const std::string name = path.empty() ? "/" : escape_bytes(path);
    if (options.is_json) {
      rows.push_back({{"path", name},
                      {"stored_bytes", usage.stored_bytes},
                      {"size_bytes", usage.size_bytes},
                      {"file_count", usage.file_count}});
    } else {
      fmt::print("{:>12} {:>12} {:>12}  {}\n", format_bytes(usage.stored_bytes),
                 format_bytes(usage.size_bytes), usage.file_count, name);
    }
  }
  if (options.is_json) fmt::print("{}\n", rows.dump(2));
  return {};
}

TreeOptions& add_tree_options(Command command, Result<void> (*run)(const TreeOptions&)) {
  TreeOptions& options = command.set_action(run);
  command.add_text({"PATH", "A directory, from the root of the file system", /*is_required=*/true},
                   options.path);
  add_administrator_options(command, options.administrator);
  return options;
}

}  // namespace

Result<InodeId> resolve_directory(AdministratorSession& session, const std::string& path) {
  proto::ResolveDirectoryRequest request;
  request.set_path(path);
  CAPFS_ASSIGN_OR_RETURN(
      const auto directory,
      session.run(session.get_administrator().call_shard<proto::ResolveDirectoryResponse>(
          kRootShardId, request)));
  return directory.inode_id();
}

Result<void> scan_directory_tree(AdministratorSession& session, const std::string& root_path,
                                 InodeId root_id, const BatchVisitor& visit_batch) {
  for (TreeScan scan(session.get_administrator(), root_id); !scan.is_finished();) {
    CAPFS_ASSIGN_OR_RETURN(std::vector<ScannedEntry> entries, session.run(scan.read_entries()));
    CAPFS_RETURN_IF_ERROR(visit_batch(root_path, std::move(entries)));
  }
  return {};
}

Result<void> scan_tree(AdministratorSession& session, const std::string& path,
                       const BatchVisitor& visit_batch) {
  CAPFS_ASSIGN_OR_RETURN(const std::string root_path, normalize_path(path));
  CAPFS_ASSIGN_OR_RETURN(const InodeId root_id, resolve_directory(session, root_path));
  return scan_directory_tree(session, root_path, root_id, visit_batch);
}

void add_tree_commands(Command parent) {
  Command usage = parent.add_subcommand("usage", "Report the files and bytes of each directory");
  TreeOptions& usage_options = add_tree_options(usage, run_usage);
  usage.add_count({"--depth", "Levels of subdirectories to report"}, usage_options.depth, 0, 1000);
  usage.add_flag({"--json", "Print a JSON array"}, usage_options.is_json);

  Command expire =
      parent.add_subcommand("expire", "Remove the files below a directory that are old or unused");
  TreeOptions& expire_options = add_tree_options(expire, run_expire);
  expire.add_duration({"--older-than", "Since the file's last change"}, expire_options.minimum_age);
  expire.add_duration({"--unused-for", "Since the file's last change, open or read"},
                      expire_options.minimum_idle_time);
  expire.add_size({"--max-size", "Also remove the least recently used, until this much is left"},
                  expire_options.max_bytes, /*minimum=*/1);
  expire.add_count({"--unit-depth", "Remove only whole subtrees that begin this far below PATH"},
                   expire_options.unit_depth, 0, 1000);
  expire.require_any_option({"--older-than", "--unused-for", "--max-size"});
  expire.add_flag({"--dry-run", "Only list the files"}, expire_options.is_dry_run);
  expire.add_flag({"--no-trash", "Free the space at once"}, expire_options.skips_trash);
}

}  // namespace capfs
