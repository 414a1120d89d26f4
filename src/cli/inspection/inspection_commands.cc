// top, inspect

#include "base/text.h"
#include "cli/commands.h"
#include "cli/common_options.h"
#include "cli/inspection/file_report.h"
#include "cli/inspection/top.h"
#include "metadata/inspection/inspection_calls.h"

namespace capfs {
namespace {

struct InspectionOptions {
  AdministratorOptions administrator{.timeout = 5s};
  std::filesystem::path path;
  Duration interval = 1s;
  uint32_t row_count = 10;
  bool is_json = false;
};

Result<void> run_top(const InspectionOptions& options) {
  if (options.interval <= 0s || options.interval > kMaxSampleInterval) {
    return make_error(ErrorCode::kInvalidArgument,
                      "--interval is {}; expected above 0s, at most {}",
                      format_duration(options.interval), format_duration(kMaxSampleInterval));
  }
  CAPFS_ASSIGN_OR_RETURN(const auto caller,
                         RpcCaller::create(options.administrator.access, Role::kAdministrator));
  const nlohmann::ordered_json top = query_top(*caller, options.interval, options.row_count);
  fmt::print("{}", options.is_json ? top.dump(2) + "\n" : format_top(top));
  if (top["unanswered_shard_ids"].empty()) return {};
  return make_error(ErrorCode::kUnavailable, "{} of {} shards did not answer",
                    top["unanswered_shard_ids"].size(), caller->get_config().shard_count);
}

Result<void> run_inspect(const InspectionOptions& options) {
  CAPFS_ASSIGN_OR_RETURN(const MountedPath path, resolve_cluster_path(options.path));
  // Unlike open(), this needs no leader of the root shard.
  CAPFS_ASSIGN_OR_RETURN(auto caller,
                         RpcCaller::create(options.administrator.access, Role::kAdministrator));
  AdministratorSession session(std::move(caller), options.administrator.timeout);
  CAPFS_ASSIGN_OR_RETURN(const auto fields, query_file_report(session, path, options.row_count));
  nlohmann::ordered_json report{{"path", escape_bytes(options.path.native())}};
  report.update(fields);
  fmt::print("{}", options.is_json ? report.dump(2) + "\n"
                                   : format_file_report(report, options.row_count));
  return {};
}

InspectionOptions& add_report_options(Command command,
                                      Result<void> (*run)(const InspectionOptions&)) {
  InspectionOptions& options = command.set_action(run);
  command.add_count({"--rows", "Limit of each list"}, options.row_count, 1, kMaxInspectionRowCount);
  command.add_flag({"--json", "Print a JSON object"}, options.is_json);
  return options;
}

}  // namespace

void add_inspection_commands(Command parent) {
  Command top =
      parent.add_subcommand("top", "Report the busiest clients and files, and who waits for whom");
  InspectionOptions& top_options = add_report_options(top, run_top);
  add_cluster_options(top, top_options.administrator.access);
  top.add_duration({"--interval", "How long requests are counted; at most 3s"},
                   top_options.interval);

  Command inspect =
      parent.add_subcommand("inspect", "Report a file's holders, waiters, locks and replicas");
  InspectionOptions& inspect_options = add_report_options(inspect, run_inspect);
  add_administrator_options(inspect, inspect_options.administrator);
  inspect.add_path({"PATH", "On a mount, or else from the root of the file system",
                    /*is_required=*/true},
                   inspect_options.path);
}

}  // namespace capfs
