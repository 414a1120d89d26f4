#include "check/check_commands.h"

#include <absl/cleanup/cleanup.h>

#include <thread>

#include "base/text.h"
#include "check/connection.h"
#include "check/recorder.h"
#include "check/report.h"
#include "check/worker.h"
#include "cli/process_runtime.h"

namespace capfs {
namespace check {
namespace {

// 20 workers record 2 million operations in 30 minutes.
constexpr uint32_t kDefaultRemoteRate = 60;

// Each subcommand sets a part of these.
struct CheckOptions {
  RecorderOptions recorder;
  WorkerOptions worker;
  VerifierOptions verifier;
  std::vector<std::string> directories;
  std::optional<Address> address;
  bool is_json = false;
};

Result<void> run_verify(const CheckOptions& options) {
  CAPFS_ASSIGN_OR_RETURN(const History history, read_history(options.recorder.history_file));
  const Report report = verify_history(history, options.verifier);
  fmt::print("{}", options.is_json ? report.dump(2) + "\n" : format_report(report));
  if (report["verdict"] == "pass") return {};
  return make_error(ErrorCode::kIoError, "the check did not pass: verdict={} history={}",
                    report["verdict"].get<std::string>(),
                    escape_bytes(options.recorder.history_file.native()));
}

Result<void> run_print(const CheckOptions& options) {
  CAPFS_ASSIGN_OR_RETURN(const History history, read_history(options.recorder.history_file));
  for (const Operation& operation : history.operations) {
    fmt::print("{}\n", history.format_operation(operation));
  }
  return {};
}

Result<void> run_record(const CheckOptions& options) {
  CAPFS_ASSIGN_OR_RETURN(const FileDescriptor listener, listen_on_address(*options.address));
  CAPFS_RETURN_IF_ERROR(run_recorder(listener, options.recorder));
  return run_verify(options);
}

Result<void> check_image_size(uint64_t image_size) {
  if (image_size == 0 || (image_size >= kMiB && image_size <= kMaxImageSize)) return {};
  return make_error(ErrorCode::kInvalidArgument, "--image-size={} is neither 0 nor in [{}, {}]",
                    image_size, kMiB, kMaxImageSize);
}

Result<void> run_worker(const CheckOptions& options) {
  CAPFS_RETURN_IF_ERROR(check_image_size(options.worker.image_size));
  WorkerOptions worker_options = options.worker;
  worker_options.recorder_address = *options.address;
  if (worker_options.name.empty()) worker_options.name = get_host_name();
  CAPFS_RETURN_IF_ERROR(check_identifier(worker_options.name));
  return std::make_shared<Worker>(worker_options)->run_threads();
}

Result<void> run_local(const CheckOptions& options) {
  CAPFS_RETURN_IF_ERROR(check_image_size(options.worker.image_size));
  if (options.directories.size() < 2) {
    return make_error(ErrorCode::kInvalidArgument, "give --mount for at least 2 mounts");
  }
  for (const std::string& directory : options.directories) {
    CAPFS_RETURN_IF_ERROR(open_workload_directory(directory, options.worker));
  }
  CAPFS_ASSIGN_OR_RETURN(const FileDescriptor listener, listen_on_address({"127.0.0.1", 0}));
  std::vector<std::jthread> worker_threads;
  std::vector<std::shared_ptr<Worker>> workers;
  const absl::Cleanup stop_workers = [&] {
    for (const auto& worker : workers) worker->stop({});
  };
  for (const std::string& directory : options.directories) {
    WorkerOptions worker_options = options.worker;
    worker_options.directory = directory;
    worker_options.name = fmt::format("mount-{}", workers.size());
    worker_options.recorder_address = {"127.0.0.1", get_local_port(listener)};
    const auto& worker = workers.emplace_back(std::make_shared<Worker>(worker_options));
    // A worker that fails is evident in the report.
    worker_threads.emplace_back([worker] { std::ignore = worker->run_threads(); });
  }
  CAPFS_RETURN_IF_ERROR(run_recorder(listener, options.recorder));
  return run_verify(options);
}

void add_verifier_options(Command command, CheckOptions& options) {
  command.add_count({"--min-operations", "The fewest checked operations that pass"},
                    options.verifier.min_operation_count, 0, UINT32_MAX);
  command.add_duration(
      {"--settle-time", "How long a change may take effect late, or a last call may block"},
      options.verifier.settle_time);
  command.add_flag({"--json", "Print the report as JSON"}, options.is_json);
}

void add_recorder_options(Command command, CheckOptions& options) {
  command.add_path({"--history", "The history file to write; not on the file system under test"},
                   options.recorder.history_file);
  command.add_duration({"--duration", "Of the workload, from the first worker's start"},
                       options.recorder.duration);
  command.add_duration({"--timeout", "For the first worker's start, and for the final reads"},
                       options.recorder.timeout);
  add_verifier_options(command, options);
}

void add_worker_options(Command command, WorkerOptions& options) {
  command.add_count({"--threads", "Per mount; 6 or more run every kind of operation"},
                    options.thread_count, 1, 256);
  command.add_count({"--rate", "Operations per second and mount; 0 is unlimited"}, options.rate, 0,
                    1'000'000);
  command.add_count({"--files", "Shared names of each class"}, options.file_count, 1, 100'000);
  command.add_size({"--image-size", "Limit of the files that all workers read at once; 0 disables"},
                   options.image_size);
  command.add_flag({"--allow-any-file-system", "Also run on a directory outside a FUSE mount"},
                   options.allows_any_file_system);
}

}  // namespace
}  // namespace check

void add_check_commands(Command parent) {
  using check::CheckOptions;
  Command run = parent.add_subcommand("run", "Check several mounts of this machine");
  CheckOptions& run_options = run.set_action(check::run_local);
  run.add_list({"--mount", "The same directory on each mount; repeat it, or use commas",
                /*is_required=*/true},
               run_options.directories, ',');
  check::add_recorder_options(run, run_options);
  check::add_worker_options(run, run_options.worker);

  Command record = parent.add_subcommand("record", "Record the operations of workers, and verify");
  CheckOptions& record_options = record.set_action(check::run_record);
  record.add_address({"--listen", "The address for workers", /*is_required=*/true},
                     record_options.address);
  check::add_recorder_options(record, record_options);

  Command worker = parent.add_subcommand("worker", "Run the workload on one mount");
  CheckOptions& worker_options = worker.set_action(check::run_worker);
  worker_options.worker.rate = check::kDefaultRemoteRate;
  worker.add_path({"DIRECTORY", "The same directory on each mount", /*is_required=*/true},
                  worker_options.worker.directory);
  worker.add_address({"--recorder", "The address of `capfs check record`", /*is_required=*/true},
                     worker_options.address);
  worker.add_text({"--name", "One per mount, and the same after a restart; default: the host name"},
                  worker_options.worker.name);
  worker.add_duration({"--recorder-timeout", "How long the recorder may be unreachable"},
                      worker_options.worker.recorder_timeout);
  check::add_worker_options(worker, worker_options.worker);

  const OptionDescription history_file = {"HISTORY", "A history file", /*is_required=*/true};
  Command verify = parent.add_subcommand("verify", "Verify a saved history");
  CheckOptions& verify_options = verify.set_action(check::run_verify);
  verify.add_path(history_file, verify_options.recorder.history_file);
  check::add_verifier_options(verify, verify_options);

  Command print = parent.add_subcommand("print", "Print a saved history, one operation per line");
  print.add_path(history_file, print.set_action(check::run_print).recorder.history_file);
}

}  // namespace capfs
