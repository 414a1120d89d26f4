#include "metadata/replica/node_driver.h"

#include <spdlog/spdlog.h>

#include "base/checksum.h"
#include "metadata/replica/disk_files.h"

namespace capfs {
namespace {

// Appends and snapshot chunks have a connection of their own, because a kHigh frame cannot overtake
// the bytes that are already in a socket buffer.
constexpr uint32_t kControlConnectionIndex = 1;
constexpr uint32_t kBulkConnectionIndex = 2;
// When one store access has waited this long, a leader steps down, and another replica does not
// campaign.
constexpr Duration kLeaderStoreTimeout = 30s;
constexpr Duration kFollowerStoreTimeout = 400ms;
// A replica whose committed entries have waited this long declines the leadership.
constexpr Duration kMaxApplyDelay = 1s;
// Covers an election of the other group.
constexpr Duration kForeignLeaderLifetime = 5s;

}  // namespace

NodeDriver::NodeDriver(const ReplicaComponents& components, uint64_t incarnation,
                       std::unique_ptr<raft::Node> node, std::shared_ptr<raft::LogStore> log_store)
    : components_(components),
      executor_(components.state_machine.get_executor()),
      incarnation_(incarnation),
      node_(std::move(node)),
      log_store_(std::move(log_store)),
      wakeup_(components.loop),
      snapshots_(components, *node_,
                 {.handle_progress = [this] { wakeup_.notify_all(); },
                  .handle_failure = [this](Error error) { handle_failure(std::move(error)); },
                  .handle_damage = [this] { start_leadership_transfer(); }}) {}

Task<Error> NodeDriver::run() {
  TaskScope tick_task;
  tick_task.spawn(run_ticks());
  while (!failure_) {
    execute_output(node_->take_output());
    if (failure_) break;
    if (node_->has_output()) {
      co_await yield_to_loop(components_.loop);
    } else {
      co_await wakeup_.wait();
    }
  }
  tick_task.cancel_all();
  while (storage_tasks_.get_task_count() > 0 || !snapshots_.is_idle()) {
    co_await sleep_for(components_.loop, raft::kTickInterval);
  }
  // A snapshot that was being installed has opened a new store.
  executor_.fail_jobs(*failure_);
  co_await executor_.close_store();
  co_return *failure_;
}

void NodeDriver::receive_message(const proto::ReplicationMessage& message,
                                 std::string_view payload) {
  if (failure_) return;
  const Result<void> result = deliver_message(message, payload);
  end_lost_leadership();
  if (result) return;
  components_.metrics.refused_messages.Increment();
  refusal_log_->log_warning(fmt::format("shard {}: refused a Raft message: {}",
                                        components_.options.shard_id, result.error().message));
}

Result<void> NodeDriver::propose(Buffer command) {
  Result<raft::LogPosition> position = modify_node().propose(std::move(command));
  if (position) return {};
  // A leadership transfer may fail, and then stop_leading() does not follow.
  if (has_error(position, ErrorCode::kBusy)) position.error().code = ErrorCode::kOverloaded;
  return tl::unexpected(std::move(position.error()));
}

Task<Result<void>> NodeDriver::confirm_leadership() {
  return wait_for_read(leadership_, modify_node().request_read(), &executor_);
}

Task<Result<void>> NodeDriver::confirm_quorum() {
  return wait_for_read(leadership_, modify_node().request_read(), /*executor=*/nullptr);
}

raft::Status NodeDriver::get_status() const {
  raft::Status status = node_->get_status();
  if (unapplied_bytes_ > 0) status.applied_index = applied_index_;
  return status;
}

std::optional<raft::FollowerStatus> NodeDriver::find_successor(
    const std::set<uint32_t>& suitable_indices) const {
  const auto get_rank = [&](const raft::FollowerStatus& follower) {
    return std::tuple(suitable_indices.contains(follower.member.server_index),
                      !follower.declines_leadership, follower.match_index);
  };
  std::optional<raft::FollowerStatus> successor;
  for (const raft::FollowerStatus& follower : node_->get_status().followers) {
    if (follower.member.is_voter && follower.is_caught_up &&
        (!successor || get_rank(follower) > get_rank(*successor))) {
      successor = follower;
    }
  }
  return successor;
}

bool NodeDriver::start_leadership_transfer() {
  const std::optional<raft::FollowerStatus> successor = find_successor({});
  return successor && modify_node().transfer_leadership(successor->member.replica_id);
}

void NodeDriver::give_up_leadership(std::string_view cause,
                                    const std::set<uint32_t>& suitable_indices) {
  const std::optional<raft::FollowerStatus> successor = find_successor(suitable_indices);
  if (!successor) return;
  const raft::Member& member = successor->member;
  if (successor->declines_leadership && !suitable_indices.contains(member.server_index)) return;
  if (!modify_node().transfer_leadership(member.replica_id)) return;
  decline_end_time_ = components_.loop.get_time() + kUnreachableDeclineDuration;
  spdlog::warn("shard {}: {}; transferring the leadership to server_index={}",
               components_.options.shard_id, cause, member.server_index);
}

bool NodeDriver::declines_leadership() const {
  const TimePoint now = components_.loop.get_time();
  return now < decline_end_time_ || components_.endpoint.has_handshake_backlog() ||
         (!apply_queue_times_.empty() && now - apply_queue_times_.front() > kMaxApplyDelay);
}

raft::Node& NodeDriver::modify_node() {
  wakeup_.notify_all();
  return *node_;
}

Task<Result<void>> NodeDriver::wait_for_read(std::shared_ptr<Leadership> leadership,
                                             Result<raft::ReadId> read_id,
                                             StoreExecutor* executor) {
  CAPFS_CO_RETURN_IF_ERROR(read_id);
  while (!leadership->has_ended && leadership->confirmed_read_id < *read_id) {
    co_await leadership->change.wait();
  }
  // The node has handed out every entry that was committed when the read began.
  const bool is_applied = leadership->has_ended || executor == nullptr || executor->is_idle() ||
                          co_await executor->run_job([] {});
  if (is_applied && !leadership->has_ended) co_return {};
  co_return make_error(ErrorCode::kNotLeader, "the leadership of term={} ended", leadership->term);
}

Task<> NodeDriver::run_ticks() {
  while (true) {
    co_await sleep_for(components_.loop, raft::kTickInterval);
    if (const auto& failure = executor_.get_failure()) handle_failure(*failure);
    node_->set_state_machine_stalled(executor_.get_wait_duration() >
                                     (is_leading() ? kLeaderStoreTimeout : kFollowerStoreTimeout));
    node_->set_declines_leadership(declines_leadership());
    const bool was_leader_overdue = node_->is_leader_overdue();
    modify_node().tick();
    end_lost_leadership();
    if (node_->is_leader_overdue() && !was_leader_overdue) {
      components_.state_machine.handle_overdue_leader();
    }
    components_.metrics.term.Set(static_cast<double>(node_->get_term()));
  }
}

Task<> NodeDriver::write_log(raft::LogWrite log_write) {
  Result<void> result =
      co_await run_offloaded(components_.loop, WorkKind::kDisk,
                             [log_store = log_store_, log_write = std::move(log_write)] {
                               return log_store->write(log_write);
                             });
  if (!result) {
    handle_failure(std::move(result.error()));
    co_return;
  }
  components_.metrics.log_writes.Increment();
  modify_node().complete_log_write();
}

Task<> NodeDriver::run_job(Callback job) {
  Result<void> result = co_await executor_.run_job(std::move(job));
  if (!result) handle_failure(std::move(result.error()));
}

Task<> NodeDriver::apply_entries(std::vector<raft::Entry> entries) {
  uint64_t byte_count = 0;
  for (const raft::Entry& entry : entries) byte_count += sizeof(entry) + entry.data.size();
  if (unapplied_bytes_ == 0) applied_index_ = entries.front().index - 1;
  unapplied_bytes_ += byte_count;
  apply_queue_times_.push_back(components_.loop.get_time());
  co_await run_job([&] {
    const TimePoint start_time = components_.loop.get_time();
    for (const raft::Entry& entry : entries) {
      if (entry.type == raft::EntryType::kCommand) {
        if (Result<void> result = components_.state_machine.apply(entry); !result) {
          executor_.fail_jobs(std::move(result.error()));
          return;
        }
        components_.metrics.applied_commands.Increment();
      }
      applied_index_ = entry.index;
      components_.metrics.applied_index.Set(static_cast<double>(entry.index));
    }
    snapshots_.record_apply_duration(components_.loop.get_time() - start_time);
  });
  unapplied_bytes_ -= byte_count;
  apply_queue_times_.pop_front();
}

Task<> NodeDriver::start_services(std::shared_ptr<Leadership> leadership) {
  co_await run_job([&] {
    if (leadership->has_ended) return;
    spdlog::info("shard {}: leading term={}", components_.options.shard_id, leadership->term);
    leadership->has_started = true;
    components_.metrics.is_leading.Set(1);
    components_.state_machine.start_leading();
  });
}

void NodeDriver::execute_output(raft::Output output) {
  end_lost_leadership();
  if (output.log_write) storage_tasks_.spawn(write_log(std::move(*output.log_write)));
  for (const proto::RaftMessage& message : output.messages) send_message(message);
  for (raft::SnapshotRead& read : output.snapshot_reads) snapshots_.start_read(std::move(read));

  if (!output.committed_entries.empty()) {
    storage_tasks_.spawn(apply_entries(std::move(output.committed_entries)));
  }
  if (failure_) return;
  if (leadership_ && output.confirmed_read_id > leadership_->confirmed_read_id) {
    leadership_->confirmed_read_id = output.confirmed_read_id;
    leadership_->change.notify_all();
  }
  begin_won_leadership();
  snapshots_.maintain_snapshots();
  if (output.snapshot_step) snapshots_.start_step(std::move(*output.snapshot_step));
}

void NodeDriver::send_message(const proto::RaftMessage& message) {
  const ReplicaOptions& options = components_.options;
  // The membership may name a server that is only in a newer topology.
  if (message.to_server_index() >= options.config.metadata_servers.size()) return;
  Buffer payload = Buffer::allocate(message.ByteSizeLong());
  message.SerializeWithCachedSizesToArray(reinterpret_cast<uint8_t*>(payload.get_mutable_data()));
  proto::ReplicationMessage header;
  header.set_format_version(kReplicaFormatVersion);
  header.set_incarnation(incarnation_);
  header.set_payload_crc32c(compute_crc32c(payload.get_view()));
  const bool is_bulk = raft::is_bulk_message(message);
  components_.endpoint.send(
      options.config.get_replica_address(message.to_server_index(), options.shard_id), header,
      {.priority = is_bulk ? Priority::kNormal : Priority::kHigh,
       .connection_index = is_bulk ? kBulkConnectionIndex : kControlConnectionIndex,
       .payload = std::move(payload)});
}

Result<void> NodeDriver::deliver_message(const proto::ReplicationMessage& message,
                                         std::string_view payload) {
  if (message.format_version() != kReplicaFormatVersion) {
    return make_error(ErrorCode::kNotSupported, "format_version={}, but this program reads {}",
                      message.format_version(), kReplicaFormatVersion);
  }
  proto::RaftMessage raft_message;
  if (compute_crc32c(payload) != message.payload_crc32c() ||
      !raft_message.ParseFromArray(payload.data(), static_cast<int>(payload.size()))) {
    return make_error(ErrorCode::kCorrupt, "the payload of size={} is damaged", payload.size());
  }
  if (message.incarnation() != incarnation_) {
    if (raft_message.has_heartbeat()) {
      foreign_leader_end_time_ = components_.loop.get_time() + kForeignLeaderLifetime;
    }
    return make_error(ErrorCode::kInvalidArgument,
                      "its incarnation={:x} differs from the local incarnation={:x}; one of the "
                      "two state directories belongs to another file system",
                      message.incarnation(), incarnation_);
  }
  // Bounds the log of a follower whose store is slow. The leader sends the entries again.
  if (raft_message.has_append_request() &&
      unapplied_bytes_ > components_.options.raft_options.max_uncommitted_bytes) {
    return {};
  }
  return modify_node().receive(raft_message);
}

void NodeDriver::end_lost_leadership() {
  if (!leadership_ || (!failure_ && node_->is_leader() && node_->get_term() == leadership_->term)) {
    return;
  }
  const std::shared_ptr<Leadership> leadership = std::exchange(leadership_, nullptr);
  leadership->has_ended = true;
  leadership->change.notify_all();
  if (!leadership->has_started) return;
  spdlog::info("shard {}: stopped leading term={}", components_.options.shard_id, leadership->term);
  components_.metrics.is_leading.Set(0);
  storage_tasks_.spawn(
      executor_.run_after_jobs([this] { components_.state_machine.stop_leading(); }));
}

void NodeDriver::begin_won_leadership() {
  if (leadership_ || !node_->is_leader_ready()) return;
  leadership_ = std::make_shared<Leadership>(node_->get_term(), Condition(components_.loop));
  storage_tasks_.spawn(start_services(leadership_));
}

void NodeDriver::handle_failure(Error error) {
  if (!failure_) failure_ = std::move(error);
  executor_.fail_jobs(*failure_);
  end_lost_leadership();
  wakeup_.notify_all();
}

}  // namespace capfs
