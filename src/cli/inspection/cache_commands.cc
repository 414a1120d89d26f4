// cache stats, cache verify, cache clear

#include <nlohmann/json.hpp>

#include "base/posix_disk.h"
#include "base/text.h"
#include "cli/commands.h"
#include "cli/inspection/mounted_path.h"
#include "client/cache/idle_cache.h"
#include "client/cache/segment_files.h"
#include "fuse/control.h"

namespace capfs {
namespace {

using Json = nlohmann::ordered_json;

struct CacheCommandOptions {
  std::filesystem::path path;
  bool is_json = false;
};

Result<CachePassResult> scan_cache_directory(const std::filesystem::path& path, CachePass pass) {
  std::error_code ignored_error;
  if (!std::filesystem::is_directory(path / cache::kSegmentDirectory, ignored_error)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "\"{}\" is neither on a capfs mount nor a cache directory",
                      escape_bytes(path.native()));
  }
  const auto disk = PosixDisk::open(path);
  if (has_error(disk, ErrorCode::kBusy)) {
    return make_error(ErrorCode::kBusy,
                      "the cache directory \"{}\" is in use; name its mount instead",
                      escape_bytes(path.native()));
  }
  if (!disk) return tl::unexpected(disk.error());
  return scan_idle_cache(**disk, pass);
}

Result<Json> read_mount_statistics(const std::filesystem::path& path) {
  struct Field {
    const char* name;
    const char* metric_name;
    Metrics::Labels labels{};
  };
  const std::vector<Field> fields{
      {"entry_count", "capfs_cache_disk_entries"},
      {"disk_bytes", "capfs_cache_disk_bytes"},
      {"disk_limit_bytes", "capfs_cache_disk_limit_bytes"},
      {"spilled_bytes", "capfs_cache_spilled_bytes"},
      {"memory_bytes", "capfs_cache_memory_bytes"},
      {"memory_hit_count", "capfs_cache_reads_total", {{"result", "memory_hit"}}},
      {"disk_hit_count", "capfs_cache_reads_total", {{"result", "disk_hit"}}},
      {"miss_count", "capfs_cache_reads_total", {{"result", "miss"}}},
      {"dropped_entry_count", "capfs_cache_dropped_entries_total"},
      {"write_error_count", "capfs_cache_write_errors_total"}};
  Json json;
  for (const Field& field : fields) {
    CAPFS_ASSIGN_OR_RETURN(const double value,
                           read_mount_metric(path, field.metric_name, field.labels));
    json[field.name] = static_cast<uint64_t>(value);
  }
  return json;
}

void print_report(const CacheCommandOptions& options, const Json& json, const std::string& text) {
  fmt::print("{}\n", options.is_json ? json.dump(2) : text);
}

Result<void> run_stats(const CacheCommandOptions& options) {
  CAPFS_ASSIGN_OR_RETURN(const auto mounted_path, find_mounted_path(options.path));
  if (!mounted_path) {
    CAPFS_ASSIGN_OR_RETURN(const auto total, scan_cache_directory(options.path, CachePass::kCount));
    print_report(
        options, {{"entry_count", total.entry_count}, {"disk_bytes", total.byte_count}},
        fmt::format("Disk: {}. Entries: {}.", format_bytes(total.byte_count), total.entry_count));
    return {};
  }
  CAPFS_ASSIGN_OR_RETURN(const Json json, read_mount_statistics(options.path));
  const auto get = [&](const char* name) { return json[name].get<uint64_t>(); };
  print_report(
      options, json,
      fmt::format("Disk: {} of {}, with {} of spilled writes. Entries: {}.\nMemory: {}.\n"
                  "Reads since the mount: {} from memory, {} from disk, {} missed.\n"
                  "Errors since the mount: {} in reads, {} in writes.",
                  format_bytes(get("disk_bytes")), format_bytes(get("disk_limit_bytes")),
                  format_bytes(get("spilled_bytes")), get("entry_count"),
                  format_bytes(get("memory_bytes")), get("memory_hit_count"), get("disk_hit_count"),
                  get("miss_count"), get("dropped_entry_count"), get("write_error_count")));
  return {};
}

Result<void> run_verify(const CacheCommandOptions& options) {
  CAPFS_ASSIGN_OR_RETURN(const auto mounted_path, find_mounted_path(options.path));
  CAPFS_ASSIGN_OR_RETURN(const CachePassResult result,
                         mounted_path ? verify_mount_cache(options.path)
                                      : scan_cache_directory(options.path, CachePass::kVerify));
  print_report(
      options,
      {{"entry_count", result.entry_count},
       {"verified_bytes", result.byte_count},
       {"damaged_entry_count", result.damaged_entry_count}},
      fmt::format("Verified {}. Entries: {}, of which {} are damaged.",
                  format_bytes(result.byte_count), result.entry_count, result.damaged_entry_count));
  if (result.damaged_entry_count == 0) return {};
  return make_error(
      ErrorCode::kCorrupt,
      "the cache has damaged_entry_count={}; they are never served, but check the disk",
      result.damaged_entry_count);
}

Result<void> run_clear(const CacheCommandOptions& options) {
  CAPFS_ASSIGN_OR_RETURN(const auto mounted_path, find_mounted_path(options.path));
  CAPFS_ASSIGN_OR_RETURN(const CachePassResult result,
                         mounted_path ? clear_mount_cache(options.path)
                                      : scan_cache_directory(options.path, CachePass::kClear));
  uint64_t retained_bytes = 0;
  if (mounted_path) {
    CAPFS_ASSIGN_OR_RETURN(const Json statistics, read_mount_statistics(options.path));
    retained_bytes = statistics["disk_bytes"];
  }
  std::string text = fmt::format("Removed {}.", format_bytes(result.byte_count));
  if (retained_bytes > 0) {
    text += fmt::format(" {} remain, in files with spilled or new writes.",
                        format_bytes(retained_bytes));
  }
  print_report(options, {{"removed_bytes", result.byte_count}, {"retained_bytes", retained_bytes}},
               text);
  return {};
}

void add_cache_action(Command command, Result<void> (*run)(const CacheCommandOptions&)) {
  CacheCommandOptions& options = command.set_action(run);
  command.add_path({"PATH", "A path on a mount, or a cache directory that is not in use",
                    /*is_required=*/true},
                   options.path);
  command.add_flag({"--json", "Print a JSON object"}, options.is_json);
}

}  // namespace

void add_cache_commands(Command parent) {
  Command cache = parent.add_subcommand("cache", "Examine or clear a client's cache");
  add_cache_action(cache.add_subcommand("stats", "Report the size and the hits"), run_stats);
  add_cache_action(cache.add_subcommand("verify", "Check every disk entry against its digest"),
                   run_verify);
  add_cache_action(cache.add_subcommand("clear", "Remove the cached data, but no buffered write"),
                   run_clear);
}

}  // namespace capfs
