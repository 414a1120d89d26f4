#include <absl/cleanup/cleanup.h>

#include <csignal>
#include <thread>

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

using Clock = std::chrono::steady_clock;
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

// Local readers are processes that join like those of other machines.
Result<Process> spawn_reader(const ClusterAccess& access, const std::filesystem::path& mount_point,
                             const Address& writer_address, const std::filesystem::path& log_file) {
  CAPFS_ASSIGN_OR_RETURN(const std::string program, get_program_path());
  OptionValues options{{"--cluster", access.cluster_file},
                       {"--mount", mount_point},
                       {"--writer", writer_address.format()},
                       {"--join-timeout", format_duration(kHandoffSilenceTimeout)}};
  if (!access.credentials_file.empty()) options["--credentials"] = access.credentials_file;
  std::vector<std::string> arguments = format_arguments(options);
  arguments.insert(arguments.begin(), {program, "bench", "handoff-reader"});
  return Process::spawn({.arguments = std::move(arguments), .output_file = log_file});
}

Result<void> wait_for_readers(HandoffCoordinator& coordinator, size_t reader_count,
                              Duration timeout, const std::vector<Process>& local_readers,
                              const std::filesystem::path& log_file) {
  const TimePoint deadline = Clock::now() + timeout;
  while (coordinator.count_joined_readers() < reader_count) {
    CAPFS_RETURN_IF_ERROR(check_interruption());
    if (!std::ranges::all_of(local_readers, &Process::is_running)) {
      return make_error(ErrorCode::kUnavailable, "a local reader exited:{}",
                        read_log_tail(log_file));
    }
    if (Clock::now() >= deadline) {
      return make_error(ErrorCode::kTimeout, "only {} of {} readers joined within --timeout {}",
                        coordinator.count_joined_readers(), reader_count, format_duration(timeout));
    }
    std::this_thread::sleep_for(10ms);
  }
  return {};
}

Result<void> run_handoff(const HandoffOptions& options) {
  catch_interruption();
  CAPFS_ASSIGN_OR_RETURN(MountPlan plan, plan_mounts(options));
  HandoffWorkload workload = options.workload;
  workload.reader_count = plan.reader_count;
  workload.should_print_progress = options.listen_address.has_value();
  if (workload.read_mode == "mount" &&
      (workload.file_size < kMinImageSize || workload.publish_mode == "rebuild")) {
    return make_error(
        ErrorCode::kInvalidArgument,
        "--read mount requires a --size of at least {} bytes, and excludes --publish rebuild",
        kMinImageSize);
  }

  // Destroyed in reverse: the readers are dismissed, then killed, then their mounts are stopped.
  TemporaryMounts temporary_mounts;
  std::vector<Process> local_readers;
  const absl::Cleanup reader_killer = [&] {
    for (const Process& reader : local_readers) reader.send_signal(SIGKILL);
  };
  CAPFS_ASSIGN_OR_RETURN(
      const std::unique_ptr<HandoffCoordinator> coordinator,
      HandoffCoordinator::create(options.access,
                                 options.listen_address.value_or(Address{"127.0.0.1", 0}),
                                 plan.reader_count));

  OptionValues client_options = options.given_client_options;
  if (!options.access.credentials_file.empty()) {
    client_options["--credentials"] = std::filesystem::absolute(options.access.credentials_file);
  }
  CAPFS_ASSIGN_OR_RETURN(
      const PathList added_mount_points,
      temporary_mounts.start_mounts(options.access.cluster_file, client_options,
                                    plan.local_mount_count - plan.mount_points.size()));
  std::ranges::copy(added_mount_points, std::back_inserter(plan.mount_points));

  const std::filesystem::path log_file = temporary_mounts.get_directory() / "readers.log";
  for (const std::filesystem::path& mount_point : std::span(plan.mount_points).subspan(1)) {
    CAPFS_ASSIGN_OR_RETURN(Process reader, spawn_reader(options.access, mount_point,
                                                        coordinator->get_address(), log_file));
    local_readers.push_back(std::move(reader));
  }
  if (options.listen_address) {
    fmt::print(stderr, "Waiting on {} for `capfs bench handoff-reader` processes: {}\n",
               coordinator->get_address().format(), plan.reader_count - local_readers.size());
  }
  CAPFS_RETURN_IF_ERROR(
      wait_for_readers(*coordinator, plan.reader_count, options.timeout, local_readers, log_file));

  CAPFS_ASSIGN_OR_RETURN(
      const HandoffReport report,
      run_handoff_writer(workload, plan.mount_points.front(), *coordinator, options.timeout));
  fmt::print("{}", options.is_json ? report.format_json() : report.format_text());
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
