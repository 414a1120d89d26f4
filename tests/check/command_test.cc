// `capfs check` on local directories, and on a dev cluster with and without faults.

#include <gmock/gmock.h>

#include <csignal>
#include <future>
#include <thread>

#include "base/config_file.h"
#include "check/connection.h"
#include "check/history.h"
#include "support/dev_cluster.h"
#include "support/temporary_directory.h"

namespace capfs::check {
namespace {

using nlohmann::json;
using testing::AnyOf;
using testing::HasSubstr;

constexpr size_t kMountCount = 3;
constexpr Duration kLease = 2s;

json parse_report(const ProgramResult& result) {
  json report = json::parse(result.output, nullptr, /*allow_exceptions=*/false);
  EXPECT_TRUE(report.is_object()) << result.error_output;
  return report.is_object() ? report : json::object();
}

json expect_pass(const ProgramResult& result) {
  json report = parse_report(result);
  EXPECT_EQ(report["verdict"], "pass") << report["shortcomings"] << "\n" << result.output;
  EXPECT_EQ(result.exit_status, 0);
  return report;
}

// A client's eviction can cause the known issue KB17, which synced_mapping_needs_recovery.py shows.
json expect_pass_except_for_cached_files(const ProgramResult& result) {
  json report = parse_report(result);
  if (report["violation_counts"]["synced_cached_file_incomplete"] == 0) return expect_pass(result);
  for (const json& violation : report["violations"]) {
    EXPECT_EQ(violation["kind"], "synced_cached_file_incomplete") << result.output;
  }
  EXPECT_EQ(report["shortcomings"], json::array());
  EXPECT_EQ(result.exit_status, 1);
  return report;
}

void expect_no_io_errors(const json& report) {
  for (const char* name : {"read_error", "writer_error"}) {
    EXPECT_EQ(report.at("coverage").at(name), 0) << name;
  }
}

class LocalDirectoryCheckTest : public testing::Test {
 public:
  ProgramResult run_check(const std::string& first_mount, const std::string& second_mount) const {
    return run_capfs({"check", "run", "--mount", first_mount, "--mount", second_mount, "--history",
                      history_file, "--allow-any-file-system", "--duration=2s", "--rate=1000",
                      "--files=3", "--timeout=30s", "--json"});
  }

  TemporaryDirectory directory;
  std::string history_file = directory.get_path() / "history";
};

TEST_F(LocalDirectoryCheckTest, FindsViolationsInSeparateDirectories) {
  const TemporaryDirectory other_directory;
  const ProgramResult result = run_check(directory.get_path(), other_directory.get_path());
  EXPECT_EQ(result.exit_status, 1);
  json report = parse_report(result);
  EXPECT_EQ(report["verdict"], "violations");
  EXPECT_GT(report["violation_counts"]["stale_name"], 0);
  EXPECT_EQ(run_capfs({"check", "verify", history_file, "--json"}).output, result.output);
  EXPECT_THAT(run_capfs({"check", "print", history_file}).output, HasSubstr("mount-1 write"));
}

// tmpfs is coherent and reuses no inode number, so any finding would be the checker's own fault.
TEST_F(LocalDirectoryCheckTest, PassesOnOneDirectoryOfTmpfs) {
  std::string shared_directory = "/dev/shm/capfs-test-XXXXXX";
  ASSERT_NE(mkdtemp(shared_directory.data()), nullptr);
  json report = expect_pass(run_check(shared_directory, shared_directory));
  for (const json& count : report["exceptions"]) EXPECT_EQ(count, 0);
  expect_no_io_errors(report);
  EXPECT_GT(report["operations"]["move"]["ok"], 0);
  EXPECT_GT(report["operations"]["link"]["ok"], 0);
  std::filesystem::remove_all(shared_directory);
}

TEST_F(LocalDirectoryCheckTest, RefusesDirectoryOutsideMount) {
  const std::string path = directory.get_path();
  const ProgramResult result = run_capfs({"check", "run", "--mount", path + "," + path});
  EXPECT_EQ(result.exit_status, 1);
  EXPECT_THAT(result.error_output, HasSubstr("is not on a FUSE mount"));
}

class ClusterCheckTest : public DevClusterTest {
 public:
  void SetUp() override {
    ASSERT_OK(cluster.start(
        {fmt::format("--mounts={}", kMountCount), "--lease=" + format_duration(kLease)}));
  }

  // `arguments` are those of `capfs check run` or `capfs check record`.
  void start_recorder(std::vector<std::string> arguments, Duration duration,
                      Duration timeout = 120s) {
    arguments.insert(arguments.end(),
                     {"--history", cluster.get_temporary_directory() / "history", "--duration",
                      format_duration(duration), "--timeout", format_duration(timeout), "--json"});
    recorder_result = std::async(std::launch::async, [=] { return run_capfs(arguments); });
  }

  void start_local_check(Duration duration) {
    std::vector<std::string> arguments = {"check", "run", "--rate=1000"};
    for (size_t index = 0; index < kMountCount; ++index) {
      arguments.push_back("--mount=" + cluster.get_mount_path(index).native());
    }
    start_recorder(arguments, duration);
    run_workload_briefly();
  }

  // Returns the report of the run, and requires an intact file system after it.
  json finish_check() {
    json report = expect_pass_except_for_cached_files(recorder_result.get());
    // The verdict accepts an outage of half the workload's duration.
    EXPECT_GE(report["active_percent"], 75) << report;
    EXPECT_OK(cluster.wait_until_healthy());
    EXPECT_OK(run_capfs({"fsck", "--cluster", cluster.get_cluster_file()}).check_success());
    return report;
  }

  static void run_workload_briefly() { std::this_thread::sleep_for(1s); }

  void pause_past_lease(const std::string& name) {
    ASSERT_OK(cluster.pause_process(name));
    std::this_thread::sleep_for(kLease + 1s);
    ASSERT_OK(cluster.resume_process(name));
  }

  void restart_with_empty_state(const std::string& name) {
    ASSERT_OK(cluster.kill_process(name));
    std::filesystem::remove_all(cluster.get_state_directory(name));
    ASSERT_OK(cluster.start_process(name));
  }

  void restart_with_old_state(const std::string& name) {
    const std::filesystem::path copy = cluster.get_temporary_directory() / ("old-" + name);
    ASSERT_OK(cluster.kill_process(name));
    ASSERT_OK(run_program({"cp", "-a", cluster.get_state_directory(name), copy}).check_success());
    ASSERT_OK(cluster.start_process(name));
    ASSERT_OK(cluster.wait_until_healthy());
    run_workload_briefly();
    ASSERT_OK(cluster.kill_process(name));
    std::filesystem::remove_all(cluster.get_state_directory(name));
    std::filesystem::rename(copy, cluster.get_state_directory(name));
    ASSERT_OK(cluster.start_process(name));
  }

  std::string get_leader() const { return cluster.get_status()["shards"][0]["leader"]; }

  std::future<ProgramResult> recorder_result;
};

TEST_F(ClusterCheckTest, PassesWithoutFaultsOrErrors) {
  start_local_check(8s);
  json report = finish_check();
  EXPECT_EQ(report["verdict"], "pass");
  EXPECT_EQ(report["exceptions"]["size_after_lost_write"], 0);
  expect_no_io_errors(report);
  for (const auto& [kind, counts] : report["operations"].items()) {
    for (const auto& [outcome, count] : counts.items()) {
      // Without a truncation below the page, it also counts as a read error.
      if (kind == "mmap" && outcome == "SIGBUS") continue;
      EXPECT_THAT(outcome, AnyOf("ok", "ENOENT", "EEXIST")) << kind;
    }
  }
}

TEST_F(ClusterCheckTest, PassesWhileServersAreKilledAndPaused) {
  start_local_check(18s);
  ASSERT_OK(cluster.restart_process(get_leader()));
  ASSERT_OK(cluster.restart_process("data-0"));
  ASSERT_OK(cluster.wait_until_healthy());
  pause_past_lease(get_leader());
  finish_check();
}

TEST_F(ClusterCheckTest, PassesWhileServersReturnWithEmptyOrOldState) {
  start_local_check(18s);
  restart_with_empty_state(get_leader());
  restart_with_empty_state("data-1");
  ASSERT_OK(cluster.wait_until_healthy());
  restart_with_old_state(get_leader());
  restart_with_old_state("data-2");
  finish_check();
}

TEST_F(ClusterCheckTest, PassesWhileClientsAreKilledAndPaused) {
  start_local_check(18s);
  ASSERT_OK(cluster.restart_process("client-0"));
  run_workload_briefly();
  const double initial_count = cluster.get_client_metric(1, "capfs_client_lost_sessions_total");
  pause_past_lease("client-1");
  json report = finish_check();
  EXPECT_GT(cluster.get_client_metric(1, "capfs_client_lost_sessions_total"), initial_count);
  EXPECT_GT(report["workers"]["mount-1"]["session_loss_count"], 0);
  // The watchdog may fail the waiting calls before the lease ends, which splits their stall.
  EXPECT_GT(report["longest_stalls"][0]["seconds"], kLease / 2 / 1s);
}

TEST_F(ClusterCheckTest, PassesWhileClientsReturnWithEmptyOrOldCache) {
  start_local_check(18s);
  restart_with_old_state("client-0");
  restart_with_empty_state("client-1");
  finish_check();
}

TEST_F(ClusterCheckTest, FailsIfOneMountHangs) {
  std::vector<std::string> arguments = {"check", "run", "--rate=1000", "--settle-time=2s"};
  for (size_t index = 0; index < 2; ++index) {
    arguments.push_back("--mount=" + cluster.get_mount_path(index).native());
  }
  start_recorder(arguments, 8s, /*timeout=*/4s);
  const std::filesystem::path history_file = cluster.get_temporary_directory() / "history";
  ASSERT_TRUE(wait_until([&] { return !std::filesystem::is_empty(cluster.get_mount_path(0)); }));
  run_workload_briefly();
  ASSERT_OK(cluster.pause_process("client-1"));
  // The recorder's process cannot exit while it has files open on the paused mount.
  EXPECT_TRUE(wait_until([&] {
    const Result<History> history = read_history(history_file);
    return history && history->is_finished;
  }));
  ASSERT_OK(cluster.resume_process("client-1"));
  const ProgramResult result = recorder_result.get();
  EXPECT_EQ(result.exit_status, 1);
  EXPECT_THAT(result.output, HasSubstr("worker mount-1 read no file"));
}

TEST_F(ClusterCheckTest, PassesWhileSeparateWorkerIsKilledWithItsMount) {
  const std::string address =
      fmt::format("127.0.0.1:{}", get_local_port(listen_on_address({"127.0.0.1", 0}).value()));
  const auto start_worker = [&](size_t index) {
    return Process::spawn(
               {.arguments = {get_capfs_path(), "check", "worker", cluster.get_mount_path(index),
                              "--recorder", address, fmt::format("--name=worker-{}", index),
                              "--rate=1000", "--recorder-timeout=20s"}})
        .value();
  };
  start_recorder({"check", "record", "--listen", address}, 16s);
  std::vector<Process> workers;
  workers.reserve(kMountCount);
  for (size_t index = 0; index < kMountCount; ++index) workers.push_back(start_worker(index));
  ASSERT_TRUE(wait_until([&] { return !std::filesystem::is_empty(cluster.get_mount_path(1)); }));
  run_workload_briefly();

  workers[0].send_signal(SIGKILL);
  ASSERT_OK(cluster.kill_process("client-0"));
  workers[0] = start_worker(0);
  ASSERT_OK(cluster.start_process("client-0"));

  json report = finish_check();
  EXPECT_EQ(report["workers"]["worker-0"]["start_count"], 2);
  for (Process& worker : workers) {
    EXPECT_TRUE(worker.wait_for_exit(60s));
    EXPECT_EQ(worker.get_exit_status(), 0);
  }
}

}  // namespace
}  // namespace capfs::check
