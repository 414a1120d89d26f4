#pragma once

// Real processes and mounts for tests. Link capfs_test_support.
//
//   TEST_F(DevClusterTest, ReadsAfterServerCrash) {
//     ASSERT_OK(cluster.start({"--mounts=2", "--lease=3s"}));
//     std::ofstream(cluster.get_mount_path(0) / "file") << "content";
//     ASSERT_OK(cluster.kill_process("data-0"));
//     EXPECT_EQ(read_whole_file(cluster.get_mount_path(1) / "file").value(), "content");
//   }

#include <gtest/gtest.h>

#include <filesystem>
#include <nlohmann/json.hpp>
#include <string>
#include <vector>

#include "base/metrics.h"
#include "dev/process.h"
#include "support/result_assertions.h"
#include "support/run_program.h"

namespace capfs {

// A `capfs dev` cluster in a temporary directory. A `name` is "metadata-K", "data-K" or "client-K".
// A separate process stops the cluster and removes the directory even if the test is killed.
class DevCluster {
 public:
  // Starts no daemon. After `timeout` the cluster is stopped, which unblocks and fails a hung test.
  explicit DevCluster(Duration timeout = 540s);
  DevCluster(const DevCluster&) = delete;
  DevCluster& operator=(const DevCluster&) = delete;
  // Fails the test if a daemon logged a sanitizer report or a failed check. Prints the end of each
  // log if the test has failed.
  ~DevCluster();

  // Runs `capfs dev up` with `options`. May be called again, to start whatever has exited.
  Result<void> start(const std::vector<std::string>& options = {});
  // Runs `capfs dev down`.
  Result<void> stop();

  // A local directory for the test's own files and mounts, which is removed with the cluster.
  const std::filesystem::path& get_temporary_directory() const { return temporary_directory_; }
  std::filesystem::path get_directory() const { return temporary_directory_ / "cluster"; }
  std::filesystem::path get_cluster_file() const { return get_directory() / "cluster.toml"; }
  std::filesystem::path get_mount_path(size_t client_index) const;
  std::filesystem::path get_state_directory(const std::string& name) const;
  std::string read_log(const std::string& name) const;

  // These fail with kNotFound unless the process is running.
  Result<pid_t> get_process_id(const std::string& name) const;
  // Sends SIGKILL and waits for the exit.
  Result<void> kill_process(const std::string& name);
  // Sends SIGTERM and waits for the exit.
  Result<void> terminate_process(const std::string& name);
  // Sends SIGSTOP and waits until no thread can run user code.
  Result<void> pause_process(const std::string& name);
  // True if a thread of the paused process waits in the kernel, for example for a FUSE request.
  bool has_blocked_thread(const std::string& name) const;
  Result<void> resume_process(const std::string& name);

  // Runs `capfs dev start`, which does not wait for other processes.
  Result<void> start_process(const std::string& name);
  // kill_process(), then start_process().
  Result<void> restart_process(const std::string& name);

  // Returns the sum of the series of `metric_name` that have all of `labels`. After an error, fails
  // the test and returns NaN.
  double get_client_metric(size_t client_index, const std::string& metric_name,
                           const Metrics::Labels& labels = {}) const;
  // Returns the output of `capfs status --json`, healthy or not; see docs/commands.md.
  nlohmann::json get_status() const;
  Result<void> wait_until_healthy(Duration timeout = 60s) const;

 private:
  Result<Process> find_process(const std::string& name) const;
  Result<void> end_process(const std::string& name, int signal_number);
  Result<void> run_dev_command(const std::string& command, std::vector<std::string> arguments);
  void check_logs() const;

  std::filesystem::path temporary_directory_;
  // The cleanup starts at a newline, or when every process has closed this.
  FileDescriptor cleanup_pipe_;
};

class DevClusterTest : public testing::Test {
 public:
  DevCluster cluster;
};

}  // namespace capfs
