#include "base/whole_file.h"
#include "bench/benchmark_mounts.h"
#include "bench/commands.h"
#include "bench/handoff_image.h"
#include "bench/handoff_reader.h"
#include "bench/handoff_writer.h"
#include "bench/interruption.h"
#include "cli/common_options.h"
#include "dev/dev_settings.h"

namespace capfs {
namespace {

using PathList = std::vector<std::filesystem::path>;

constexpr uint32_t kDefaultReaderCount = 2;

struct HandoffOptions {
  ClusterAccess access;
  HandoffWorkload workload;
  std::optional<uint32_t> reader_count;
  std::vector<std::string> mount_points;
  std::optional<Address> listen_address;
  Duration timeout = 10min;
  bool is_json = false;
  std::filesystem::path timeline_file;
  OptionValues given_client_options;
  MountProcessOptions client_options;  // Only validates the given options.
};

struct MountPlan {
  // The writer's comes first. Temporary mounts follow, up to `local_mount_count`.
  PathList mount_points;
  size_t local_mount_count = 0;
  uint32_t reader_count = 0;
};

Result<MountPlan> plan_mounts(const HandoffOptions& options) {
  MountPlan plan{.mount_points = {options.mount_points.begin(), options.mount_points.end()}};
  for (const std::filesystem::path& path : plan.mount_points) {
    CAPFS_RETURN_IF_ERROR(check_directory(path));
  }
  if (options.listen_address && !options.reader_count) {
    return make_error(ErrorCode::kInvalidArgument, "--listen requires --readers");
  }
  if (plan.mount_points.empty()) plan.mount_points = find_dev_mounts(options.access.cluster_file);
  plan.reader_count = options.reader_count.value_or(
      plan.mount_points.size() > 1 ? plan.mount_points.size() - 1 : kDefaultReaderCount);
  if (options.mount_points.size() > plan.reader_count + 1) {
    return make_error(ErrorCode::kInvalidArgument,
                      "--mount is given {} times, but there are only a writer and --readers {}",
                      options.mount_points.size(), plan.reader_count);
  }
  plan.local_mount_count = options.listen_address ? std::max<size_t>(options.mount_points.size(), 1)
                                                  : plan.reader_count + 1;
  plan.mount_points.resize(std::min(plan.mount_points.size(), plan.local_mount_count));
  return plan;
}

Result<void> check_workload(const HandoffWorkload& workload) {
  if (workload.read_mode == "mount" &&
      (workload.file_size < kMinImageSize || workload.publish_mode == "rebuild")) {
    return make_error(
        ErrorCode::kInvalidArgument,
        "--read mount requires a --size of at least {} bytes, and excludes --publish rebuild",
        kMinImageSize);
  }
  if (workload.new_file.empty() && !workload.old_file.empty()) {
    return make_error(ErrorCode::kInvalidArgument, "--old-file requires --new-file");
  }
  if (!workload.new_file.empty() &&
      (workload.read_mode != "whole" || workload.publish_mode == "rebuild")) {
    return make_error(ErrorCode::kInvalidArgument,
                      "--new-file requires --read whole, and excludes --publish rebuild");
  }
  return {};
}

Result<void> run_handoff(const HandoffOptions& options) {
  catch_interruption();
  CAPFS_ASSIGN_OR_RETURN(MountPlan plan, plan_mounts(options));
  HandoffWorkload workload = options.workload;
  workload.reader_count = plan.reader_count;
  workload.should_print_progress = options.listen_address.has_value();
  CAPFS_RETURN_IF_ERROR(check_workload(workload));

  // Destroyed in reverse: the readers are dismissed, then they exit, then their mounts are stopped.
  TemporaryMounts temporary_mounts;
  LocalWorkers local_readers("handoff-reader", options.access, kHandoffProtocol.silence_timeout);
  CAPFS_ASSIGN_OR_RETURN(const std::unique_ptr<Coordinator> coordinator,
                         Coordinator::create(options.access, options.listen_address,
                                             kHandoffProtocol, plan.reader_count));

  OptionValues client_options = options.given_client_options;
  if (!options.access.credentials_file.empty()) {
    client_options["--credentials"] = std::filesystem::absolute(options.access.credentials_file);
  }
  CAPFS_ASSIGN_OR_RETURN(
      const PathList added_mount_points,
      temporary_mounts.start_mounts(options.access.cluster_file, client_options,
                                    plan.local_mount_count - plan.mount_points.size()));
  std::ranges::copy(added_mount_points, std::back_inserter(plan.mount_points));

  for (const std::filesystem::path& mount_point : std::span(plan.mount_points).subspan(1)) {
    CAPFS_RETURN_IF_ERROR(local_readers.start_worker(
        {{"--mount", mount_point}, {"--writer", coordinator->get_address().format()}}));
  }
  if (options.listen_address) {
    fmt::print(stderr, "Waiting on {} for `capfs bench handoff-reader` processes: {}\n",
               coordinator->get_address().format(),
               plan.reader_count + 1 - plan.mount_points.size());
  }
  CAPFS_RETURN_IF_ERROR(coordinator->wait_for_clients(local_readers, options.timeout));

  CAPFS_ASSIGN_OR_RETURN(
      const HandoffReport report,
      run_handoff_writer(workload, plan.mount_points.front(), *coordinator, options.timeout));
  fmt::print("{}", options.is_json ? report.format_json() : report.format_text());
  if (!options.timeline_file.empty()) {
    CAPFS_RETURN_IF_ERROR(write_whole_file(options.timeline_file, report.get_timeline(), 0644));
  }
  return report.check_outcomes();
}

void add_workload_options(Command command, HandoffWorkload& workload) {
  command.add_size({"--size", "Size of the file"}, workload.file_size, 1);
  command.add_count({"--rounds", "Measured handoffs, each of new data"}, workload.round_count, 1,
                    100'000);
  command.add_choice(
      {"--publish",
       "A new path, a rename over the old file, an overwrite, or a rename with 4% new chunks"},
      workload.publish_mode, {"new", "rename", "overwrite", "rebuild"});
  command.add_choice({"--writer", "Whether the writer closes the file before the readers open it"},
                     workload.writer_mode, {"close", "stay-open"});
  command.add_choice(
      {"--read", "The whole file, 6% of its 64 KiB blocks, or 6% of the files of an ext4 image"},
      workload.read_mode, {"whole", "partial", "mount"});
  command.add_path({"--new-file", "Hand off a copy of this file, in one round"}, workload.new_file);
  command.add_path({"--old-file", "First hand off a copy of this file, unmeasured"},
                   workload.old_file);
  command.add_duration({"--start-spread", "Each reader starts after a random delay of up to this"},
                       workload.start_spread);
  command.add_duration({"--link-test", "First measure the readers' link rate for this long"},
                       workload.link_test_duration);
  command.add_count({"--allow-failures", "Failed reads that do not change the exit status"},
                    workload.allowed_failure_count, 0, 1'000'000);
}

}  // namespace

void add_handoff_commands(Command parent) {
  Command writer = parent.add_subcommand(
      "handoff",
      "Measure the time from a writer's last write() to each reader's last verified byte");
  HandoffOptions& options = writer.set_action(run_handoff);
  add_cluster_options(writer, options.access);
  writer.add_flag({"--json", "Print a JSON object"}, options.is_json);
  writer.add_path({"--timeline", "Write the times of every reader to this file, as JSON lines"},
                  options.timeline_file);
  writer.add_count({"--readers", "Default: one for each existing mount after the first, or 2"},
                   options.reader_count, 1, kMaxMountCount);
  add_workload_options(writer, options.workload);
  writer.add_list({"--mount", "Repeatable; the first is the writer's. Default: the dev cluster's"},
                  options.mount_points, '\0');
  writer.add_address({"--listen", "Wait here for the readers that have no --mount"},
                     options.listen_address);
  writer.add_duration({"--timeout", "For the readers to join, and for each read"}, options.timeout);
  add_client_options(writer.add_group("Options of temporary mounts", &options.given_client_options),
                     options.client_options);

  Command reader =
      parent.add_subcommand("handoff-reader", "Read for a `capfs bench handoff --listen`");
  HandoffReaderOptions& reader_options = reader.set_action(run_handoff_reader);
  add_cluster_options(reader, reader_options.access);
  reader.add_path({"--mount", "This machine's mount point", /*is_required=*/true},
                  reader_options.mount_point);
  reader.add_address({"--writer", "The writer's --listen address", /*is_required=*/true},
                     reader_options.writer_address);
  reader.add_address({"--listen", "For the link test; default: a free port"},
                     reader_options.listen_address);
  reader.add_duration({"--join-timeout", "For the writer to start"}, reader_options.join_timeout);
}

}  // namespace capfs
