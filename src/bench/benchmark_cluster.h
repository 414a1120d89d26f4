#pragma once

#include <filesystem>
#include <memory>
#include <vector>

#include "cli/cluster_status.h"
#include "dev/daemon_directory.h"

namespace capfs {

// A `capfs dev` cluster below TMPDIR, for a benchmark that signals its processes. The destructor
// stops it, which fails the blocked system calls on its mounts, and removes it.
class BenchmarkCluster {
 public:
  BenchmarkCluster() = default;
  BenchmarkCluster(const BenchmarkCluster&) = delete;
  BenchmarkCluster& operator=(const BenchmarkCluster&) = delete;
  ~BenchmarkCluster();

  // `options` are those of `capfs dev up`. Call once, before any other method.
  Result<void> start(OptionValues options);
  // Restarts the killed processes, continues the suspended ones, and waits for a healthy cluster.
  Result<void> restore_processes();
  // Kills the clients, and stops the servers. Does nothing after a success.
  Result<void> stop();

  std::filesystem::path get_mount_point(uint32_t client_index) const;
  // Fails with kNotFound, and signals nothing, unless all of `ids` are running.
  Result<void> send_signal(const std::vector<DaemonId>& ids, int signal_number) const;
  // Of the root shard. Fails with kUnavailable unless its leader has answered.
  Result<ShardStatus> query_shard_status() const;

 private:
  Result<void> run_dev_command(const std::string& command, const OptionValues& options) const;

  std::filesystem::path directory_;
  std::unique_ptr<RpcCaller> caller_;
  bool is_running_ = false;
};

}  // namespace capfs
