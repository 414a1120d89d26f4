#pragma once

#include <deque>
#include <memory>
#include <optional>
#include <set>

#include "base/async.h"
#include "metadata/replica/replica_components.h"
#include "metadata/replica/snapshot_manager.h"
#include "protocol/replica.pb.h"

namespace capfs {

// Connects one Raft node to the clock, the network, the log and the state machine, until the first
// storage error. Owned by the replica's event loop.
//
// Inputs only wake run(), which takes the node's output in a later callback. So everything that
// arrives in one iteration of the loop, or during one log write, forms one batch.
//
// What concerns the state machine becomes a job of its executor, in the order of the node's output.
// So the node goes on while the store waits for the disk.
class NodeDriver {
 public:
  NodeDriver(const ReplicaComponents& components, uint64_t incarnation,
             std::unique_ptr<raft::Node> node, std::shared_ptr<raft::LogStore> log_store);

  // Returns the error that stopped the node, once no disk work is in progress.
  Task<Error> run();

  void receive_message(const proto::ReplicationMessage& message, std::string_view payload);

  bool is_leading() const { return leadership_ && leadership_->has_started; }
  // As in ReplicaContext, but they require is_leading(). The tasks may outlive the driver.
  Result<void> propose(Buffer command);
  Task<Result<void>> confirm_leadership();
  Task<Result<void>> confirm_quorum();

  // Returns false if this replica does not lead, or if no other voter is caught up.
  bool start_leadership_transfer();
  // As in ReplicaContext.
  void give_up_leadership(std::string_view cause, const std::set<uint32_t>& suitable_indices);
  void end_leadership_decline() { decline_end_time_ = TimePoint::min(); }
  bool has_foreign_leader() const { return components_.loop.get_time() < foreign_leader_end_time_; }

  const raft::Node& get_node() const { return *node_; }
  void record_client_message() { node_->record_client_message(); }
  // The node's status, with the index that the state machine has really applied.
  raft::Status get_status() const;
  // For one call that may produce output.
  raft::Node& modify_node();

 private:
  // One term as the leader, from the commit of its first entry.
  struct Leadership {
    raft::Term term = 0;
    Condition change;
    raft::ReadId confirmed_read_id = 0;
    bool has_started = false;  // start_leading() was called.
    bool has_ended = false;
  };

  // Also waits for the earlier jobs of `executor`, unless it is null.
  static Task<Result<void>> wait_for_read(std::shared_ptr<Leadership> leadership,
                                          Result<raft::ReadId> read_id, StoreExecutor* executor);
  Task<> apply_entries(std::vector<raft::Entry> entries);
  Task<> start_services(std::shared_ptr<Leadership> leadership);
  Task<> run_job(Callback job);
  std::optional<raft::FollowerStatus> find_successor(
      const std::set<uint32_t>& suitable_indices) const;
  bool declines_leadership() const;
  Task<> run_ticks();
  Task<> write_log(raft::LogWrite log_write);
  void execute_output(raft::Output output);
  void send_message(const proto::RaftMessage& message);
  Result<void> deliver_message(const proto::ReplicationMessage& message, std::string_view payload);
  void end_lost_leadership();
  void begin_won_leadership();
  void handle_failure(Error error);

  ReplicaComponents components_;
  StoreExecutor& executor_;
  uint64_t incarnation_;
  std::unique_ptr<raft::Node> node_;
  std::shared_ptr<raft::LogStore> log_store_;
  raft::LogIndex applied_index_ = 0;  // Valid while `unapplied_bytes_` is not 0.
  // Of the entries in jobs.
  uint64_t unapplied_bytes_ = 0;
  // When each of those jobs was queued.
  std::deque<TimePoint> apply_queue_times_;
  TimePoint decline_end_time_ = TimePoint::min();
  TimePoint foreign_leader_end_time_ = TimePoint::min();
  Condition wakeup_;
  std::shared_ptr<Leadership> leadership_;
  std::optional<Error> failure_;
  const std::shared_ptr<CountedLog> refusal_log_ = std::make_shared<CountedLog>(components_.loop);
  SnapshotManager snapshots_;
  TaskScope storage_tasks_;
};

}  // namespace capfs
