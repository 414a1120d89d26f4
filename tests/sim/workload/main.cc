// capfs_simulate: runs seeds of the whole-cluster simulation in child processes, so that a crash or
// a livelock is reported as the failure of one seed.

#include <absl/strings/numbers.h>
#include <spdlog/spdlog.h>
#include <sys/resource.h>
#include <sys/time.h>
#include <sys/wait.h>
#include <unistd.h>

#include <CLI/CLI.hpp>
#include <atomic>
#include <boost/interprocess/anonymous_shared_memory.hpp>
#include <csignal>
#include <span>

#include "base/check.h"
#include "sim/workload/simulation.h"

namespace capfs::sim {
namespace {

constexpr size_t kMaxJobCount = 256;
constexpr size_t kMaxProbeCount = 128;
constexpr time_t kSeedCpuLimitSeconds = 120;

struct ProbeTotal {
  std::array<char, 64> name{};
  uint64_t event_count = 0;
  uint64_t seed_count = 0;
};

// Written by one child process at a time.
struct JobState {
  void add_probes(const Probes& probes) {
    for (const auto& [name, count] : probes) {
      const auto total = std::ranges::find_if(totals, [&](const ProbeTotal& other) {
        return other.name[0] == '\0' || other.name.data() == name;
      });
      CAPFS_CHECK(total != totals.end() && name.size() < total->name.size(), "no slot for probe={}",
                  name);
      std::ranges::copy(name, total->name.begin());
      total->event_count += count;
      total->seed_count += count > 0 ? 1 : 0;
    }
  }

  uint64_t current_seed = 0;
  std::array<ProbeTotal, kMaxProbeCount> totals;
};

// In memory that all processes share.
struct RunState {
  uint32_t shard_count = 1;
  bool is_reconfigured = false;
  std::atomic<uint64_t> next_seed;
  std::atomic<uint64_t> passed_count;
  std::array<JobState, kMaxJobCount> jobs;
};

void report_failure(uint64_t seed, std::string_view message) {
  fmt::print("seed {} failed: {}\n", seed, message);
  std::fflush(stdout);
}

pid_t start_job(RunState& state, JobState& job, uint64_t last_seed) {
  const pid_t process_id = fork();
  CAPFS_CHECK(process_id >= 0, "fork failed with errno={}", errno);
  if (process_id != 0) return process_id;
  for (uint64_t seed = state.next_seed++; seed <= last_seed; seed = state.next_seed++) {
    job.current_seed = seed;
    const itimerval cpu_limit{.it_value = {.tv_sec = kSeedCpuLimitSeconds}};
    setitimer(ITIMER_PROF, &cpu_limit, nullptr);
    const SimulationResult result = run_simulation(seed, state.shard_count, state.is_reconfigured);
    job.add_probes(result.probes);
    if (result.verdict) {
      ++state.passed_count;
    } else {
      report_failure(seed, result.verdict.error().message);
    }
  }
  std::exit(0);
}

// Returns false if a child process ended abnormally.
bool run_jobs(RunState& state, size_t job_count, uint64_t last_seed) {
  std::map<pid_t, JobState*> jobs;
  for (JobState& job : std::span(state.jobs).first(job_count))
    jobs[start_job(state, job, last_seed)] = &job;
  bool has_clean_exits = true;
  while (!jobs.empty()) {
    int status = 0;
    const auto node = jobs.extract(wait(&status));
    if (!node || status == 0) continue;
    has_clean_exits = false;
    const bool is_livelock = WIFSIGNALED(status) && WTERMSIG(status) == SIGPROF;
    report_failure(node.mapped()->current_seed,
                   is_livelock
                       ? fmt::format("livelock: cpu_seconds={} were used", kSeedCpuLimitSeconds)
                       : fmt::format("the process ended with wait_status={:#x}", status));
    jobs[start_job(state, *node.mapped(), last_seed)] = node.mapped();
  }
  return has_clean_exits;
}

void print_probes(const RunState& state) {
  std::map<std::string, ProbeTotal> sums;
  for (const JobState& job : state.jobs) {
    for (const ProbeTotal& total : job.totals) {
      if (total.name[0] == '\0') break;
      sums[total.name.data()].event_count += total.event_count;
      sums[total.name.data()].seed_count += total.seed_count;
    }
  }
  fmt::print("{:<44}{:>14}{:>10}\n", "probe", "events", "seeds");
  for (const auto& [name, sum] : sums)
    fmt::print("{:<44}{:>14}{:>10}\n", name, sum.event_count, sum.seed_count);
}

int run_program(int argument_count, char** arguments) {
  CLI::App application("Simulates whole capfs clusters under faults, and checks every promise");
  uint64_t first_seed = 1;
  uint64_t last_seed = 100;
  size_t job_count = 1;
  uint32_t shard_count = 1;
  std::string log_level = "off";
  bool should_print_probes = false;
  bool is_reconfigured = false;
  const auto parse_seeds = [&](const std::string& text) {
    const size_t separator_index = text.find("..");
    const std::string last_text =
        separator_index == std::string::npos ? text : text.substr(separator_index + 2);
    if (!absl::SimpleAtoi(text.substr(0, separator_index), &first_seed) ||
        !absl::SimpleAtoi(last_text, &last_seed) || first_seed > last_seed ||
        last_seed > uint64_t{INT64_MAX}) {
      throw CLI::ValidationError("--seeds",
                                 "expected N or FIRST..LAST, below 2^63, but got " + text);
    }
  };
  application.add_option_function<std::string>("--seeds", parse_seeds,
                                               "One seed, or an inclusive range; default 1..100");
  application.add_option("--shards", shard_count, "Metadata shards; default 1")
      ->check(CLI::Range(1, 16));
  application.add_option("--jobs", job_count, "Concurrent processes")
      ->check(CLI::Range(size_t{1}, kMaxJobCount));
  application
      .add_option("--log", log_level,
                  "info shows faults and servers; debug adds operations and log entries")
      ->check(CLI::IsMember({"off", "warn", "info", "debug"}));
  application.add_flag("--reconfigure", is_reconfigured,
                       "Add, drain and remove servers, and grow from 1 shard to --shards");
  application.add_flag("--probes", should_print_probes, "Print how often each rare event occurred");
  CLI11_PARSE(application, argument_count, arguments);
  spdlog::set_level(spdlog::level::from_str(log_level));

  const auto start_time = std::chrono::steady_clock::now();
  const auto memory = boost::interprocess::anonymous_shared_memory(sizeof(RunState));
  RunState& state = *new (memory.get_address()) RunState{
      .shard_count = shard_count, .is_reconfigured = is_reconfigured, .next_seed = first_seed};
  const bool has_clean_exits = run_jobs(state, job_count, last_seed);

  if (should_print_probes) print_probes(state);
  rusage usage{};
  getrusage(RUSAGE_CHILDREN, &usage);
  const uint64_t seed_count = last_seed - first_seed + 1;
  fmt::print("{} of {} seeds passed in {} s, with {} CPU-seconds\n", state.passed_count.load(),
             seed_count, (std::chrono::steady_clock::now() - start_time) / 1s,
             usage.ru_utime.tv_sec + usage.ru_stime.tv_sec);
  return has_clean_exits && state.passed_count == seed_count ? 0 : 1;
}

}  // namespace
}  // namespace capfs::sim

int main(int argument_count, char** arguments) {
  return capfs::sim::run_program(argument_count, arguments);
}
