#pragma once

#include <deque>
#include <functional>
#include <memory>
#include <optional>
#include <random>
#include <vector>

#include "raft/invariant_checker.h"
#include "raft/memory_host.h"

namespace capfs::raft {

using Message = proto::RaftMessage;
using MessagePredicate = std::function<bool(const Message&)>;

// Long enough for several elections.
inline constexpr uint32_t kRecoveryTicks = 200;

bool involves_server(const Message& message, ServerIndex server_index);

// A group on an in-memory network and disks. Every step passes through an InvariantChecker.
class TestCluster {
 public:
  struct Server {
    DiskContent disk;
    std::unique_ptr<MemoryHost> host;  // Null while the server is down.
    // Holds the log writes and snapshot steps that deliver_messages() would complete.
    bool is_disk_paused = false;
    uint32_t write_delay_ticks = 0;
    uint32_t write_age_ticks = 0;
  };

  // The first `voter_count` servers form the group. `spare_count` more run without membership.
  explicit TestCluster(size_t voter_count, Options options = {}, size_t spare_count = 0);

  Server& get_server(ServerIndex index) { return servers_.at(index); }
  MemoryHost& get_host(ServerIndex index) { return *get_server(index).host; }
  Node& get_node(ServerIndex index) { return *get_host(index).node; }
  Status get_status(ServerIndex index) { return get_node(index).get_status(); }
  ReplicaId get_replica_id(ServerIndex index) { return get_server(index).disk.log.replica_id; }
  ServerIndex get_server_count() const { return servers_.size(); }
  LogIndex get_applied_index() const { return checker_.get_applied_index(); }
  // Returns the leader with the greatest term.
  std::optional<ServerIndex> find_leader();

  void crash_server(ServerIndex index);
  // Also stops a running server. Keeps its disk unless `disk` replaces it.
  void restart_server(ServerIndex index, std::optional<DiskContent> disk = std::nullopt);
  DiskContent make_empty_disk();

  // Single steps. execute_output() starts the I/O and puts the messages in `network`.
  void check_server(ServerIndex index) { checker_.check_host(get_host(index)); }
  void execute_output(ServerIndex index);
  void deliver_message(const Message& message);
  ReadId request_read(ServerIndex index);

  // Delivers messages and completes I/O until nothing is left to do.
  void deliver_messages();
  void run_ticks(uint32_t tick_count);
  // Returns false if `condition` is still false after `max_ticks`.
  bool run_until(const std::function<bool()>& condition, uint32_t max_ticks = kRecoveryTicks);
  // Drops the vote requests of all others until `index` is the leader. Returns false on timeout.
  bool elect_leader(ServerIndex index);
  // Proposes a command and delivers messages. Returns its index.
  LogIndex replicate_command(ServerIndex index, std::string_view command = "command");
  void take_snapshot(ServerIndex index, size_t padding_bytes = 100);
  void isolate_server(ServerIndex index);

  std::deque<Message> network;
  // Messages for which this returns true go to `dropped_messages` instead of their recipient.
  MessagePredicate should_drop;
  std::vector<Message> dropped_messages;

 private:
  bool complete_io(ServerIndex index);

  Options options_;
  std::mt19937_64 random_;
  std::deque<Server> servers_;
  InvariantChecker checker_;
  std::optional<ServerIndex> only_candidate_;
};

}  // namespace capfs::raft
