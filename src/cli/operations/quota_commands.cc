// quota set, quota get

#include <sys/stat.h>
#include <unistd.h>

#include <cinttypes>
#include <nlohmann/json.hpp>

#include "base/text.h"
#include "cli/commands.h"
#include "cli/inspection/mounted_path.h"
#include "cli/operations/administrator_session.h"
#include "fuse/control.h"
#include "metadata/administration/quota_calls.h"
#include "metadata/inspection/inspection_calls.h"

namespace capfs {
namespace {

struct QuotaOptions {
  AdministratorOptions administrator;
  std::filesystem::path directory;
  std::string max_bytes;
  std::optional<uint32_t> max_file_count;
  bool is_json = false;
};

struct ResolvedDirectory {
  std::string path;
  proto::Attributes attributes;
};

Result<ResolvedDirectory> resolve_directory(AdministratorSession& session,
                                            const std::filesystem::path& directory) {
  CAPFS_ASSIGN_OR_RETURN(const MountedPath path, resolve_cluster_path(directory));
  CAPFS_ASSIGN_OR_RETURN(const auto response,
                         session.run(inspect_path(&session.get_administrator(), path.base_id,
                                                  path.path, /*row_count=*/1)));
  if (!S_ISDIR(response.attributes().mode())) {
    return make_error(ErrorCode::kNotDirectory, "\"{}\" is not a directory",
                      escape_bytes(directory.native()));
  }
  // Below the mount of a subdirectory, `path.path` would look like that of another directory.
  if (path.base_id != kRootInodeId) {
    std::error_code error;
    return ResolvedDirectory{std::filesystem::absolute(directory, error), response.attributes()};
  }
  return ResolvedDirectory{path.path.empty() ? "/" : path.path, response.attributes()};
}

Result<proto::QuotaReport> fetch_directory_quotas(AdministratorSession& session,
                                                  const std::filesystem::path& directory) {
  CAPFS_ASSIGN_OR_RETURN(const auto resolved, resolve_directory(session, directory));
  CAPFS_ASSIGN_OR_RETURN(const auto report,
                         session.run(fetch_quota_usage(&session.get_administrator())));
  return select_quotas(report, list_applicable_quotas(resolved.attributes));
}

nlohmann::ordered_json describe_quota(const proto::QuotaUsage& quota) {
  const auto describe_limit = [](uint64_t limit) {
    return limit == 0 ? nlohmann::ordered_json() : nlohmann::ordered_json(limit);
  };
  return {{"path", escape_bytes(quota.limits().path())},
          {"inode_id", quota.quota_id()},
          {"used_bytes", quota.used_bytes()},
          {"max_bytes", describe_limit(quota.limits().max_bytes())},
          {"used_files", quota.file_count()},
          {"max_files", describe_limit(quota.limits().max_file_count())},
          {"is_counting", quota.pending_scan_count() > 0}};
}

std::string format_quota(const proto::QuotaUsage& quota) {
  const proto::QuotaLimits& limits = quota.limits();
  return fmt::format(
      "{:>12} {:>12} {:>12} {:>12}  {}{}{}\n", format_bytes(quota.used_bytes()),
      limits.max_bytes() == 0 ? "none" : format_bytes(limits.max_bytes()), quota.file_count(),
      limits.max_file_count() == 0 ? "none" : std::to_string(limits.max_file_count()),
      escape_bytes(limits.path()), compute_allowance(quota).is_exhausted() ? " (exhausted)" : "",
      quota.pending_scan_count() > 0 ? " (counting)" : "");
}

// Prints the innermost quota first.
Result<void> print_quotas(const QuotaOptions& options, const proto::QuotaReport& report) {
  nlohmann::ordered_json rows = nlohmann::ordered_json::array();
  std::string table;
  for (auto quota = report.quotas().rbegin(); quota != report.quotas().rend(); ++quota) {
    if (!quota->has_limits()) continue;
    rows.push_back(describe_quota(*quota));
    table += format_quota(*quota);
  }
  if (options.is_json) {
    fmt::print("{}\n", rows.dump(2));
  } else if (!table.empty()) {
    fmt::print("{:>12} {:>12} {:>12} {:>12}  Directory\n{}", "Stored", "Limit", "Files", "Limit",
               table);
  } else if (!report.is_partial()) {
    fmt::print("\"{}\" has no quota.\n", escape_bytes(options.directory.native()));
  }
  if (!report.is_partial()) return {};
  return make_error(ErrorCode::kUnavailable, "a shard did not answer, so the usage is incomplete");
}

Result<proto::SetQuotaRequest> parse_limits(const QuotaOptions& options) {
  if (options.max_bytes.empty() && !options.max_file_count) {
    return make_error(ErrorCode::kInvalidArgument,
                      "--bytes or --files is required; 0 removes a limit");
  }
  proto::SetQuotaRequest request;
  if (options.max_file_count) request.set_max_file_count(*options.max_file_count);
  if (!options.max_bytes.empty()) {
    const Result<uint64_t> size = parse_size(options.max_bytes);
    if (!size) return make_error(size.error().code, "--bytes: {}", size.error().message);
    request.set_max_bytes(*size);
  }
  return request;
}

Result<void> run_set(const QuotaOptions& options) {
  CAPFS_ASSIGN_OR_RETURN(proto::SetQuotaRequest request, parse_limits(options));
  CAPFS_ASSIGN_OR_RETURN(const auto session, AdministratorSession::open(options.administrator));
  Administrator* administrator = &session->get_administrator();
  CAPFS_ASSIGN_OR_RETURN(const auto directory, resolve_directory(*session, options.directory));
  request.set_directory_id(directory.attributes.inode_id());
  request.set_path(directory.path);
  CAPFS_RETURN_IF_ERROR(session->run(change_quota(administrator, request)));
  const bool is_terminal = isatty(STDERR_FILENO) != 0;
  const auto report_progress = [is_terminal](const proto::QuotaUsage& usage) {
    // This thread must not throw.
    if (is_terminal) std::fprintf(stderr, "\rCounted %" PRIu64 " files", usage.file_count());
  };
  const Result<proto::QuotaUsage> usage = session->run(wait_for_quota_count(
      administrator, request.directory_id(), options.administrator.timeout, report_progress));
  if (is_terminal) fmt::print(stderr, "\r\033[K");
  CAPFS_RETURN_IF_ERROR(usage);
  CAPFS_ASSIGN_OR_RETURN(auto report, fetch_directory_quotas(*session, options.directory));
  // The change has succeeded, and the count was complete a moment ago.
  if (report.is_partial()) {
    report.Clear();
    *report.add_quotas() = *usage;
  }
  return print_quotas(options, report);
}

Result<void> run_get(const QuotaOptions& options) {
  CAPFS_ASSIGN_OR_RETURN(const auto mounted_path, find_mounted_path(options.directory));
  proto::QuotaReport report;
  if (mounted_path) {
    CAPFS_ASSIGN_OR_RETURN(report, read_directory_quotas(options.directory));
  } else {
    CAPFS_ASSIGN_OR_RETURN(const auto session, AdministratorSession::open(options.administrator));
    CAPFS_ASSIGN_OR_RETURN(report, fetch_directory_quotas(*session, options.directory));
  }
  return print_quotas(options, report);
}

QuotaOptions& add_quota_options(Command command, Result<void> (*run)(const QuotaOptions&)) {
  QuotaOptions& options = command.set_action(run);
  command.add_path({"DIR", "A directory on a mount, or else from the root of the file system",
                    /*is_required=*/true},
                   options.directory);
  command.add_flag({"--json", "Print a JSON array"}, options.is_json);
  add_administrator_options(command, options.administrator);
  return options;
}

}  // namespace

void add_quota_commands(Command parent) {
  Command quota = parent.add_subcommand("quota", "Show or change the limits of a directory tree");
  Command set = quota.add_subcommand("set", "Change the limits, and count the existing files");
  QuotaOptions& options = add_quota_options(set, run_set);
  set.add_text({"--bytes", "Limit of the stored bytes, such as 2TB; 0 removes it"},
               options.max_bytes);
  set.add_count({"--files", "Limit of the files and directories; 0 removes it"},
                options.max_file_count, 0, UINT32_MAX);
  add_quota_options(quota.add_subcommand("get", "Print the quotas that apply to a directory"),
                    run_get);
}

}  // namespace capfs
