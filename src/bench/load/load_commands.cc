#include <random>

#include "bench/benchmark_mounts.h"
#include "bench/commands.h"
#include "bench/interruption.h"
#include "bench/load/data_set.h"
#include "bench/load/load_report.h"
#include "bench/load/load_result.h"
#include "bench/load/load_run.h"
#include "bench/load/load_steps.h"
#include "bench/load/load_worker.h"
#include "cli/common_options.h"

namespace capfs {
namespace {

using Clock = std::chrono::steady_clock;
using StepKind = proto::LoadStep::Kind;

constexpr uint32_t kMaxClientCount = 100'000;
constexpr uint32_t kMaxRate = 10'000'000;
constexpr uint32_t kMaxFileCount = 1'000'000'000;
// Each needs a descriptor for every server that it uses.
constexpr uint32_t kClientsPerProcess = 50;

struct LoadOptions {
  bool is_cold = true;
  ClusterAccess access;
  bool is_json = false;
  uint32_t client_count = 8;
  std::vector<std::string> mount_points;
  std::optional<Address> listen_address;
  Duration timeout = 10min;

  Duration duration = 30s;
  uint32_t open_rate = 1000;
  uint32_t run_count = 1;
  uint32_t open_rate_step = 0;
  uint32_t max_concurrency = 0;
  uint32_t burst_rate = 0;
  Duration burst_duration = 60s;
  uint32_t create_rate = 0;
  uint64_t read_rate = 0;
  uint64_t write_rate = 0;

  std::optional<uint32_t> seed;
  uint32_t directory_count = 512;
  std::optional<uint32_t> file_count;
  uint64_t max_file_bytes = 4 * kKiB;
  uint32_t artifact_count = 0;
  uint64_t max_artifact_bytes = 256'000'000;
  bool should_keep_files = false;
  bool should_reuse_files = false;

  OptionValues given_client_options;
  MountProcessOptions client_options;  // Only validates the given options.
};

Result<void> start_workers(const LoadOptions& options, const Address& coordinator_address,
                           LocalWorkers& workers) {
  const auto start_worker = [&](OptionValues values) {
    values.insert(options.given_client_options.begin(), options.given_client_options.end());
    if (options.is_cold) values.try_emplace("--max-prefetched-entries", "0");
    values["--coordinator"] = coordinator_address.format();
    return workers.start_worker(std::move(values));
  };
  for (const std::string& mount_point : options.mount_points) {
    CAPFS_RETURN_IF_ERROR(start_worker({{"--mount", mount_point}}));
  }
  if (options.listen_address) return {};
  CAPFS_ASSIGN_OR_RETURN(const std::filesystem::path directory, workers.ensure_directory());
  for (uint32_t index = options.mount_points.size(); index < options.client_count;
       index += kClientsPerProcess) {
    const uint32_t client_count = std::min(kClientsPerProcess, options.client_count - index);
    CAPFS_RETURN_IF_ERROR(start_worker({{"--cache-directory", directory / std::to_string(index)},
                                        {"--clients", std::to_string(client_count)}}));
  }
  return {};
}

Result<void> check_options(const LoadOptions& options) {
  if (options.mount_points.size() > options.client_count) {
    return make_error(ErrorCode::kInvalidArgument, "--mount is given {} times, but --clients is {}",
                      options.mount_points.size(), options.client_count);
  }
  if (options.should_reuse_files && (!options.seed || !options.file_count)) {
    return make_error(ErrorCode::kInvalidArgument, "--reuse-files requires --seed and --files");
  }
  if (options.read_rate > 0 && options.artifact_count == 0) {
    return make_error(ErrorCode::kInvalidArgument, "--read-rate requires --artifacts above 0");
  }
  if (options.max_file_bytes < kMiB) return {};
  return make_error(ErrorCode::kInvalidArgument, "--max-file-size is {} bytes, expected under {}",
                    options.max_file_bytes, kMiB);
}

// Enough for every open of a client to be its first of that file.
uint32_t compute_file_count(const LoadOptions& options, const proto::LoadStep& step) {
  const double mean_rate =
      options.open_rate + (0.5 * options.open_rate_step * (options.run_count - 1));
  const double opens_per_run = (Duration(step.duration_ns()) / 1.0s * mean_rate) +
                               (options.burst_duration / 1.0s * options.burst_rate);
  const double open_count =
      opens_per_run * options.run_count / std::max(options.client_count - 1, 1U);
  return std::min<double>((1.25 * open_count) + (4.0 * options.directory_count), kMaxFileCount);
}

proto::LoadStep plan_load(const LoadOptions& options) {
  proto::LoadStep step;
  step.set_duration_ns(options.duration.count());
  if (options.burst_rate > 0) add_burst(step, options.burst_rate, options.burst_duration);
  step.set_max_concurrency(options.max_concurrency);
  proto::LoadDataSet& data_set = *step.mutable_data_set();
  data_set.set_seed(options.seed.value_or(std::random_device()()));
  data_set.set_directory_count(options.directory_count);
  data_set.set_file_count(options.file_count.value_or(compute_file_count(options, step)));
  data_set.set_max_file_bytes(options.max_file_bytes);
  data_set.set_artifact_count(options.artifact_count);
  data_set.set_max_artifact_bytes(options.max_artifact_bytes);
  proto::LoadRates& rates = *step.mutable_rates();
  rates.set_open_count(options.open_rate);
  rates.set_create_count(options.create_rate);
  rates.set_read_bytes(options.read_rate);
  rates.set_written_bytes(options.write_rate);
  step.set_is_cold(options.is_cold);
  return step;
}

class LoadBenchmark {
 public:
  LoadBenchmark(const LoadOptions& options, Coordinator& coordinator)
      : options_(options), coordinator_(coordinator), step_(plan_load(options)) {}

  Result<void> run_steps() {
    if (!options_.should_reuse_files) {
      CAPFS_RETURN_IF_ERROR(
          run_checked_step(proto::LoadStep::KIND_CREATE_DIRECTORIES, "Creating the directories"));
      CAPFS_RETURN_IF_ERROR(
          run_checked_step(proto::LoadStep::KIND_CREATE_FILES, "Creating the files"));
    }
    CAPFS_ASSIGN_OR_RETURN(
        proto::LoadResult preparation,
        run_checked_step(proto::LoadStep::KIND_CACHE_DIRECTORIES, "Looking up the directories"));
    CAPFS_ASSIGN_OR_RETURN(
        const proto::LoadResult filter_step,
        run_checked_step(proto::LoadStep::KIND_CACHE_NAME_FILTERS, "Fetching their name filters"));
    add_session_failures(preparation, filter_step);
    for (uint32_t index = 0; index < options_.run_count; ++index) {
      step_.mutable_rates()->set_open_count(options_.open_rate +
                                            (1.0 * index * options_.open_rate_step));
      CAPFS_RETURN_IF_ERROR(measure_load(preparation));
      preparation.clear_totals();
    }
    if (options_.should_keep_files) return {};
    CAPFS_RETURN_IF_ERROR(
        run_checked_step(proto::LoadStep::KIND_REMOVE_FILES, "Removing the files"));
    CAPFS_RETURN_IF_ERROR(
        run_checked_step(proto::LoadStep::KIND_REMOVE_DIRECTORIES, "Removing the directories"));
    return {};
  }

 private:
  Result<void> measure_load(const proto::LoadResult& preparation) {
    CAPFS_ASSIGN_OR_RETURN(proto::LoadResult result,
                           run_step(proto::LoadStep::KIND_RUN, "Running the load"));
    const uint32_t client_count = coordinator_.count_joined_clients();
    CAPFS_ASSIGN_OR_RETURN(
        proto::LoadResult verification,
        run_step(proto::LoadStep::KIND_VERIFY_NEW_FILES, "Verifying the new files"));
    verification.clear_client_count();
    merge_results(result, verification);
    add_session_failures(result, preparation);

    nlohmann::ordered_json report = describe_load(step_, client_count, result);
    report["seed"] = step_.data_set().seed();
    report["file_count"] = step_.data_set().file_count();
    report["max_ready_s"] = static_cast<double>(preparation.max_uptime_ns()) / 1e9;
    fmt::print("{}", options_.is_json ? report.dump() + "\n" : format_load_text(report));
    std::fflush(stdout);
    CAPFS_RETURN_IF_ERROR(check_load_result(result));
    return check_client_count(result);
  }

  Result<proto::LoadResult> run_step(StepKind kind, std::string_view description) {
    fmt::print(stderr, "{:7.1f} s  {}\n",
               std::chrono::duration<double>(Clock::now() - start_time_).count(), description);
    step_.set_kind(kind);
    return run_load_step(coordinator_, step_, options_.timeout + Duration(step_.duration_ns()));
  }

  Result<proto::LoadResult> run_checked_step(StepKind kind, std::string_view description) {
    CAPFS_ASSIGN_OR_RETURN(proto::LoadResult result, run_step(kind, description));
    CAPFS_RETURN_IF_ERROR(check_load_result(result));
    CAPFS_RETURN_IF_ERROR(check_client_count(result));
    return result;
  }

  Result<void> check_client_count(const proto::LoadResult& result) {
    const uint32_t client_count = coordinator_.count_joined_clients();
    if (result.client_count() == client_count) return {};
    return make_error(ErrorCode::kUnavailable, "{} of {} clients were lost; {} remains",
                      client_count - result.client_count(), client_count,
                      DataSet(step_.data_set()).get_root_path());
  }

  const LoadOptions& options_;
  Coordinator& coordinator_;
  proto::LoadStep step_;
  const TimePoint start_time_ = Clock::now();
};

Result<void> run_load_benchmark(const LoadOptions& options) {
  catch_interruption();
  CAPFS_RETURN_IF_ERROR(check_options(options));
  LocalWorkers local_workers("worker", options.access, kLoadProtocol.silence_timeout);
  CAPFS_ASSIGN_OR_RETURN(const std::unique_ptr<Coordinator> coordinator,
                         Coordinator::create(options.access, options.listen_address, kLoadProtocol,
                                             options.client_count));
  CAPFS_RETURN_IF_ERROR(start_workers(options, coordinator->get_address(), local_workers));
  if (options.listen_address) {
    fmt::print(stderr, "Waiting on {} for {} clients of `capfs bench worker`\n",
               coordinator->get_address().format(),
               options.client_count - options.mount_points.size());
  }
  CAPFS_RETURN_IF_ERROR(coordinator->wait_for_clients(local_workers, options.timeout));
  return LoadBenchmark(options, *coordinator).run_steps();
}

void add_common_options(Command command, LoadOptions& options) {
  add_cluster_options(command, options.access);
  command.add_flag({"--json", "Print a JSON object"}, options.is_json);
  command.add_count({"--clients", "Each has its own sessions, connections and cache"},
                    options.client_count, 1, kMaxClientCount);
  command.add_count({"--rate", "Opens per second, each with three failed lookups"},
                    options.open_rate, 0, kMaxRate);
  command.add_duration({"--duration", "Of the measured load"}, options.duration);
  command.add_count({"--runs", "Each has its own report"}, options.run_count, 1, 1000);
  command.add_count({"--rate-step", "Added to --rate for each further run"}, options.open_rate_step,
                    0, kMaxRate);
  command.add_count({"--concurrency",
                     "A client skips an operation while this many are running. 0 means no limit"},
                    options.max_concurrency, 0, 65536);
  command.add_count({"--burst-rate", "Opens per second of a burst between two periods at --rate"},
                    options.burst_rate, 0, kMaxRate);
  command.add_duration({"--burst-duration", "With --burst-rate"}, options.burst_duration);
  command.add_list({"--mount", "Repeatable: a mount that is one of the clients"},
                   options.mount_points, '\0');
  command.add_address({"--listen", "Wait here for the clients that have no --mount"},
                      options.listen_address);
  command.add_duration({"--timeout", "For the clients to join, and for each step"},
                       options.timeout);

  Command files = command.add_group("Files");
  files.add_count({"--directories", "Directories of the small files"}, options.directory_count, 1,
                  1'000'000);
  files.add_count({"--files", "Small files. Default: enough for a client to open none twice"},
                  options.file_count, 1, kMaxFileCount);
  files.add_size({"--max-file-size", "Of a small file"}, options.max_file_bytes, kKiB);
  files.add_count({"--seed", "Determines the files and the reads. Default: random"}, options.seed,
                  0, std::numeric_limits<uint32_t>::max());
  files.add_flag({"--keep-files", "Leave the files for --reuse-files"}, options.should_keep_files);
  files.add_flag({"--reuse-files", "Use the files of an earlier run with the same file options"},
                 options.should_reuse_files);
  add_client_options(command.add_group("Options of local clients", &options.given_client_options),
                     options.client_options);
}

void add_farm_command(Command parent) {
  Command farm = parent.add_subcommand(
      "farm", "Run the whole load of a build farm: opens, creates, removals and artifacts");
  LoadOptions& options = farm.set_action(run_load_benchmark);
  options.is_cold = false;
  options.create_rate = 50;
  options.read_rate = 50'000'000;
  options.write_rate = 5'000'000;
  options.file_count = 20'000;
  options.max_file_bytes = 64 * kKiB;
  options.artifact_count = 16;
  add_common_options(farm, options);
  farm.add_count({"--create-rate", "Creates and removals per second in shared directories"},
                 options.create_rate, 0, kMaxRate);
  farm.add_size({"--read-rate", "Bytes per second of artifacts that the reader has not cached"},
                options.read_rate);
  farm.add_size({"--write-rate", "Bytes per second of new artifacts"}, options.write_rate);
  Command files = farm.add_group("Files");
  files.add_count({"--artifacts", "Artifacts that exist at the start"}, options.artifact_count, 0,
                  1'000'000);
  files.add_size({"--max-artifact-size", "The smallest has 1 MB"}, options.max_artifact_bytes,
                 DataSet::kMinArtifactBytes);
}

void add_worker_command(Command parent) {
  Command worker = parent.add_subcommand(
      "worker", "Be clients of a `capfs bench opens` or `farm` with --listen");
  LoadWorkerOptions& options = worker.set_action(run_load_worker);
  add_cluster_options(worker, options.access);
  worker.add_address({"--coordinator", "The --listen address", /*is_required=*/true},
                     options.coordinator_address);
  worker.add_path({"--mount", "Use this mount as one client"}, options.mount_point);
  worker.add_path({"--cache-directory", "Run the clients in this process, with their caches here"},
                  options.cache_directory);
  worker.add_count({"--clients", "With --cache-directory"}, options.client_count, 1,
                   kMaxClientCount);
  worker.add_duration({"--join-timeout", "For the coordinator to start"}, options.join_timeout);
  add_client_options(worker.add_group("With --cache-directory"), options.client_options);
}

}  // namespace

void add_load_commands(Command parent) {
  Command opens = parent.add_subcommand(
      "opens", "Measure opens and failed lookups, all of which need the authority");
  add_common_options(opens, opens.set_action(run_load_benchmark));
  add_farm_command(parent);
  add_worker_command(parent);
}

}  // namespace capfs
