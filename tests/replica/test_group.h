#pragma once

#include <deque>
#include <filesystem>
#include <functional>

#include "base/posix_disk.h"
#include "metadata/replica/replica.h"
#include "replica/recording_service.h"
#include "sim/world/world.h"
#include "support/result_assertions.h"

namespace capfs {

struct TestGroupOptions {
  uint64_t seed = 1;
  uint32_t server_count = 3;
  uint64_t snapshot_threshold_bytes = 2 * kKiB;
  // If set, server N uses RocksDB and a real disk in the subdirectory N.
  std::filesystem::path rocksdb_directory;
};

// The replicas of one shard in a simulated world, each with a RecordingService. Its tiny limits
// make a few dozen commands fill log segments and require snapshot transfers.
class TestGroup {
 public:
  // Starts no replica.
  explicit TestGroup(const TestGroupOptions& options = {});
  TestGroup(const TestGroup&) = delete;
  TestGroup& operator=(const TestGroup&) = delete;
  ~TestGroup();

  sim::World& get_world() { return world_; }
  const History& get_history() const { return history_; }
  uint32_t get_server_count() const { return static_cast<uint32_t>(servers_.size()); }
  sim::SimulatedHost& get_host(uint32_t index) { return *servers_[index].host; }
  sim::SimulatedDisk& get_disk(uint32_t index) { return get_host(index).get_disk(); }
  sim::SimulatedProcess& get_process(uint32_t index) { return *servers_[index].process; }
  // Changes apply at the next start.
  ReplicaOptions& get_options(uint32_t index) { return servers_[index].options; }
  Replica& get_replica(uint32_t index) { return *servers_[index].replica; }
  RecordingService& get_service(uint32_t index) { return *servers_[index].service; }
  proto::GetReplicaStatusResponse get_status(uint32_t index) const;
  double get_metric(uint32_t index, const std::string& name) const;
  bool is_running(uint32_t index) const;

  // Kills the process if it is running, and starts a new one.
  Result<void> start_server(uint32_t index);
  void kill_server(uint32_t index);
  void start_stopped_servers();
  // Starts the stopped servers, waits for full replication and returns the leader.
  uint32_t start_and_wait_for_leader();

  // Returns the leading server with the highest term.
  std::optional<uint32_t> find_leader() const;
  // Waits until the current identity of every server is a voter that has applied the whole log.
  [[nodiscard]] bool wait_until_replicated(Duration timeout = 30s);

  std::string generate_command();
  // Proposes commands one at a time, again after a change of leader, until `count` are
  // acknowledged.
  [[nodiscard]] bool commit_commands(size_t count, Duration timeout = 30s);
  bool has_applied_command(uint32_t index, const std::string& command);
  // Starts the stopped servers, and expects that every store gets every acknowledged command.
  void expect_full_recovery();

  // Calls the replica on `index` from another host that has `role`.
  template <typename Response, typename Request>
  Result<Response> call_server(uint32_t index, Role role, Request request) {
    sim::SimulatedProcess& process = world_.get_host("caller").start_process(role);
    RpcEndpoint endpoint(process.get_loop(), process.get_transport());
    const Address address = get_options(index).config.get_replica_address(index, 0);
    auto reply = world_.run_task(process, endpoint.call<Response>(address, std::move(request)));
    process.crash();
    if (!reply) return tl::unexpected(reply.error());
    return reply->body;
  }

 private:
  struct Server {
    sim::SimulatedHost* host = nullptr;
    sim::SimulatedProcess* process = nullptr;
    ReplicaOptions options;
    Metrics metrics;
    std::unique_ptr<PosixDisk> real_disk;
    std::unique_ptr<Replica> replica;
    RecordingService* service = nullptr;
  };

  bool is_replicated() const;

  std::filesystem::path rocksdb_directory_;
  sim::World world_;
  History history_;
  std::deque<Server> servers_;
  uint64_t command_count_ = 0;
};

}  // namespace capfs
