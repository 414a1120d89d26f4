// Runs groups under random faults. CAPFS_RAFT_FIRST_SEED and CAPFS_RAFT_SEED_COUNT select other
// seeds than the default ones.

#include <gtest/gtest.h>

#include <cstdlib>
#include <deque>
#include <set>

#include "raft/membership.h"
#include "raft/test_cluster.h"

namespace capfs::raft {
namespace {

constexpr uint64_t kShardCount = 8;
constexpr uint64_t kDefaultSeedCount = 400;
constexpr int kStepCount = 12'000;

// How often the rare events happened, by name.
using EventCounts = std::map<std::string, uint64_t>;

class RandomRun {
 public:
  // With a `max_old_disk_count` of 2, the group has at least five voters at all times.
  RandomRun(uint64_t seed, size_t max_old_disk_count, EventCounts& event_counts)
      : random_(seed),
        max_old_disk_count_(max_old_disk_count),
        voter_count_(max_old_disk_count > 1 ? 5
                                            : std::array{1, 2, 3, 3, 3, 4, 5, 5, 5}[draw_below(9)]),
        cluster_(voter_count_, draw_options(), draw_below(3)),
        event_counts_(event_counts),
        // Nothing can protect a group of one voter from an old disk.
        has_old_disks_(max_old_disk_count > 1 || (voter_count_ > 1 && draw_below(4) != 0)),
        has_targeted_faults_(draw_below(2) == 0) {}

  void run_faults() {
    // Each seed has its own mix, in which some faults are absent and others dominate.
    const std::vector<std::pair<void (RandomRun::*)(), double>> actions{
        {&RandomRun::deliver_message, 500},
        {&RandomRun::tick_server, 150},
        {&RandomRun::complete_io, 150.0 + draw_below(200)},
        {&RandomRun::submit_request, 40},
        {&RandomRun::start_server, 10},
        {&RandomRun::advance_snapshot, draw_weight(15)},
        {&RandomRun::lose_message, draw_weight(30)},
        {&RandomRun::delay_message, draw_weight(30)},
        {&RandomRun::change_partition, draw_weight(3)},
        {&RandomRun::crash_server, draw_weight(3)},
        {&RandomRun::crash_all_servers, draw_weight(0.2)},
        {&RandomRun::copy_or_restore_disk, draw_weight(10)},
        {&RandomRun::erase_disk, 1 + draw_weight(5)},
        {&RandomRun::change_membership, draw_weight(5)},
        {&RandomRun::repair_membership, 5},
        {&RandomRun::transfer_leadership, draw_weight(2)}};
    std::vector<double> weights;
    weights.reserve(actions.size());
    for (const auto& [action, weight] : actions) weights.push_back(weight);
    std::discrete_distribution<size_t> distribution(weights.begin(), weights.end());

    for (int step = 0; step < kStepCount && !testing::Test::HasFailure(); ++step) {
      if (target_ && draw_below(500) == 0) {
        target_.reset();
        blocked_links_.clear();
      }
      if (max_old_disk_count_ > 1) advance_double_rollback(step);
      index_ = draw_below(cluster_.get_server_count());
      (this->*actions[distribution(random_)].first)();
      if (!is_running(index_)) continue;
      cluster_.check_server(index_);
      if (draw_below(4) != 0) cluster_.execute_output(index_);
    }
    event_counts_["applied entries"] += cluster_.get_applied_index();
  }

  // Without faults, every server must become a voter and apply a new command.
  void expect_progress() {
    for (index_ = 0; index_ < cluster_.get_server_count(); ++index_) start_server();
    std::ranges::move(delayed_messages_, std::back_inserter(cluster_.network));
    const LogIndex old_index = cluster_.get_applied_index();
    const auto is_healed = [&] {
      const std::optional<ServerIndex> leader = cluster_.find_leader();
      if (!leader) return false;
      bool is_complete = true;
      for (index_ = 0; index_ < cluster_.get_server_count(); ++index_) {
        repair_membership();
        const Status status = cluster_.get_status(index_);
        is_complete &= status.applied_index > old_index &&
                       status.restart_state == RestartState::kComplete &&
                       count_voters(status.membership) == cluster_.get_server_count() &&
                       status.membership.size() == cluster_.get_server_count();
      }
      std::ignore = cluster_.get_node(*leader).propose(Buffer::copy_from("final"));
      return is_complete;
    };
    if (cluster_.run_until(is_healed, kRecoveryTicks)) return;
    for (index_ = 0; index_ < cluster_.get_server_count(); ++index_) {
      const Status status = cluster_.get_status(index_);
      ADD_FAILURE() << fmt::format(
          "no progress: server_index={} role={} term={} restart_state={} applied_index={} "
          "last_index={} member_count={} voter_count={} is_voter={}",
          index_, static_cast<int>(status.role), status.term,
          static_cast<int>(status.restart_state), status.applied_index, status.last_index,
          status.membership.size(), count_voters(status.membership),
          is_voter(status.membership, status.replica_id));
    }
  }

 private:
  struct Target {
    ServerIndex collector = 0;
    ServerIndex replier = 0;
    LogIndex last_index = 0;
    bool has_forgotten = false;
  };

  struct DoubleRollback {
    ServerIndex leader = 0;
    std::array<ServerIndex, 2> followers{};
    LogIndex last_index = 0;
  };

  uint64_t draw_below(uint64_t limit) { return random_() % limit; }
  double draw_weight(double maximum) {
    return maximum * std::array{0.0, 0.2, 1.0, 3.0}[draw_below(4)];
  }
  bool is_running(ServerIndex index) { return cluster_.get_server(index).host != nullptr; }

  Options draw_options() {
    return {.random_seed = random_(),
            .heartbeat_ticks = 2,
            .min_election_ticks = 5,
            .max_election_ticks = 10,
            .max_write_ticks = 30,
            .max_snapshot_silence_ticks = 30,
            .max_batch_bytes = 1 + draw_below(600),
            .max_in_flight_bytes = 1 + draw_below(2000),
            .snapshot_chunk_bytes = 8 + draw_below(100),
            .max_uncommitted_bytes = 500 + draw_below(5000),
            .min_retained_bytes = draw_below(2) * 500,
            .max_retained_bytes = 500 + draw_below(10'000)};
  }

  std::optional<Message> take_message() {
    std::deque<Message>& network = cluster_.network;
    if (network.empty()) return std::nullopt;
    const auto position = network.begin() + (draw_below(4) == 0 ? draw_below(network.size()) : 0);
    Message message = std::move(*position);
    network.erase(position);
    return message;
  }

  void deliver_message() {
    const std::optional<Message> message = take_message();
    if (!message) return;
    index_ = message->to_server_index();
    if (blocked_links_.contains({message->from_server_index(), index_})) {
      if (draw_below(4) == 0) delayed_messages_.push_back(*message);
    } else {
      cluster_.deliver_message(*message);
      if (has_targeted_faults_) advance_targeted_fault(*message);
    }
  }

  // Independent faults rarely hit a quorum that is being collected, so this one is directed. The
  // collector first reaches only one replica. That replica replies and forgets its reply, and
  // recovers while the collector is cut off. Then the collector reaches only the others.
  void advance_targeted_fault(const Message& message) {
    const ServerIndex from = message.from_server_index();
    const ServerIndex to = message.to_server_index();
    const bool is_vote_request =
        message.has_vote_request() && !message.vote_request().is_pre_vote();
    if (!target_) {
      if (is_vote_request ? draw_below(2) != 0
                          : !message.has_append_request() || draw_below(30) != 0)
        return;
      target_ = {.collector = from,
                 .replier = to,
                 .last_index = cluster_.get_server(to).disk.get_last_position().index};
      disk_copies_[to] = cluster_.get_server(to).disk;
      block_collector([&](ServerIndex other) { return other != to; });
    } else if (!target_->has_forgotten) {
      const bool is_promise =
          is_granted_vote(message) || message.append_reply().durable_index() > target_->last_index;
      if (from != target_->replier || to != target_->collector || !is_promise) return;
      target_->has_forgotten = restore_disk(from);
      block_collector([](ServerIndex) { return true; });
    } else if (is_running(target_->replier) &&
               cluster_.get_status(target_->replier).restart_state != RestartState::kWaiting) {
      block_collector([&](ServerIndex other) { return other == target_->replier; });
    }
  }

  // A directed fault too. The leader commits with only two followers. Both then forget that, and
  // the leader is cut off.
  void advance_double_rollback(int step) {
    constexpr int kPeriodStepCount = 3000;
    const std::optional<ServerIndex> leader = cluster_.find_leader();
    if (step % kPeriodStepCount == 0) {
      rollback_.reset();
      blocked_links_.clear();
    } else if (step % kPeriodStepCount == kPeriodStepCount / 3 && leader) {
      const ServerIndex count = cluster_.get_server_count();
      rollback_ = {.leader = *leader,
                   .followers = {(*leader + 1) % count, (*leader + 2) % count},
                   .last_index = cluster_.get_status(*leader).last_index};
      for (const ServerIndex index : rollback_->followers) {
        disk_copies_[index] = cluster_.get_server(index).disk;
      }
      block_links(*leader, [&](ServerIndex other) {
        return std::ranges::count(rollback_->followers, other) == 0;
      });
    } else if (rollback_ && cluster_.get_applied_index() > rollback_->last_index) {
      for (const ServerIndex index : rollback_->followers) restore_disk(index);
      block_links(rollback_->leader, [](ServerIndex) { return true; });
      rollback_.reset();
    }
  }

  void block_collector(const std::function<bool(ServerIndex)>& is_blocked) {
    block_links(target_->collector, is_blocked);
  }

  void block_links(ServerIndex index, const std::function<bool(ServerIndex)>& is_blocked) {
    blocked_links_.clear();
    for (ServerIndex other = 0; other < cluster_.get_server_count(); ++other) {
      if (!is_blocked(other)) continue;
      blocked_links_.emplace(index, other);
      blocked_links_.emplace(other, index);
    }
  }

  void lose_message() { take_message(); }

  // Delays a message or a duplicate of it for any length of time, or ends such a delay.
  void delay_message() {
    if (!delayed_messages_.empty() && draw_below(2) == 0) {
      std::swap(delayed_messages_[draw_below(delayed_messages_.size())], delayed_messages_.back());
      cluster_.network.push_front(std::move(delayed_messages_.back()));
      delayed_messages_.pop_back();
    } else if (const std::optional<Message> message = take_message()) {
      delayed_messages_.push_back(*message);
      if (draw_below(2) == 0) cluster_.network.push_front(*message);
    }
  }

  void change_partition() {
    blocked_links_.clear();
    const uint64_t kind = draw_below(4);
    const uint64_t side_bits = random_();
    for (ServerIndex from = 0; from < cluster_.get_server_count(); ++from) {
      for (ServerIndex to = 0; to < cluster_.get_server_count(); ++to) {
        const bool crosses_sides = ((side_bits >> from ^ side_bits >> to) & 1) != 0;
        if ((kind == 0 && crosses_sides) || (kind == 1 && draw_below(3) == 0)) {
          blocked_links_.emplace(from, to);
        }
      }
    }
    slow_disk_bits_ = random_() & random_();
  }

  void tick_server() {
    if (is_running(index_)) cluster_.get_node(index_).tick();
  }

  void complete_io() {
    if (!is_running(index_) || ((slow_disk_bits_ >> index_ & 1) != 0 && draw_below(10) != 0))
      return;
    MemoryHost& host = cluster_.get_host(index_);
    if (!host.snapshot_reads.empty()) host.complete_snapshot_read(draw_below(30) != 0);
    if (host.log_write && draw_below(4) != 0) host.complete_log_write();
    if (!host.snapshot_step || draw_below(4) == 0) return;
    if (host.snapshot_step->kind == SnapshotStep::Kind::kInstall) ++event_counts_["installations"];
    host.complete_snapshot_step(draw_below(30) != 0);
  }

  // Selects any running leader, deposed or not.
  Node* select_leader() {
    for (ServerIndex count = 0; count < cluster_.get_server_count(); ++count) {
      index_ = (index_ + 1) % cluster_.get_server_count();
      if (is_running(index_) && cluster_.get_node(index_).is_leader()) {
        return &cluster_.get_node(index_);
      }
    }
    return nullptr;
  }

  void submit_request() {
    Node* leader = select_leader();
    if (leader == nullptr) return;
    if (draw_below(3) == 0) {
      cluster_.request_read(index_);
    } else {
      std::ignore = leader->propose(Buffer::copy_from(std::to_string(random_())));
    }
  }

  void advance_snapshot() {
    if (!is_running(index_)) return;
    MemoryHost& host = cluster_.get_host(index_);
    if (host.unfinished_snapshot) {
      host.complete_snapshot();
    } else if (host.applied_index > 0) {
      host.begin_snapshot(draw_below(100));
    }
  }

  void start_server() {
    if (!is_running(index_)) cluster_.restart_server(index_);
  }

  // While a voter's disk is gone, a smaller group would wait for the operator, by design.
  bool can_restart() const { return lost_replica_id_ == 0 || voter_count_at_loss_ >= 5; }

  // The outstanding I/O may or may not have reached the disk.
  void crash_server() {
    if (!is_running(index_) || !can_restart()) return;
    MemoryHost& host = cluster_.get_host(index_);
    if (host.log_write) ++event_counts_["crashes before a sync"];
    if (host.log_write && draw_below(2) == 0) host.disk.apply_write(*host.log_write);
    if (host.snapshot_step && draw_below(2) == 0) host.execute_snapshot_step();
    cluster_.crash_server(index_);
  }

  void crash_all_servers() {
    for (index_ = 0; index_ < cluster_.get_server_count(); ++index_) crash_server();
    index_ = 0;
  }

  bool has_completed_restart(ServerIndex index) {
    return is_running(index) && cluster_.get_status(index).restart_state == RestartState::kComplete;
  }

  // A disk is old until its replica has caught up.
  bool restore_disk(ServerIndex index) {
    std::erase_if(old_disk_indices_, [&](ServerIndex old) { return has_completed_restart(old); });
    if (!has_old_disks_ || !can_restart() || !disk_copies_.contains(index) ||
        (!old_disk_indices_.contains(index) && old_disk_indices_.size() == max_old_disk_count_))
      return false;
    cluster_.restart_server(index, disk_copies_[index]);
    old_disk_indices_.insert(index);
    if (old_disk_indices_.size() == max_old_disk_count_) ++event_counts_["old disks"];
    return true;
  }

  void copy_or_restore_disk() {
    if (!disk_copies_.contains(index_) || draw_below(2) == 0) {
      disk_copies_[index_] = cluster_.get_server(index_).disk;
    } else {
      restore_disk(index_);
    }
  }

  void erase_disk() {
    const std::optional<ServerIndex> leader = cluster_.find_leader();
    if (!leader || lost_replica_id_ != 0 || max_old_disk_count_ > 1) return;
    const Membership membership = cluster_.get_status(*leader).membership;
    for (ServerIndex index = 0; index < cluster_.get_server_count(); ++index) {
      if (!has_completed_restart(index) || cluster_.get_status(index).membership != membership)
        return;
    }
    voter_count_at_loss_ = count_voters(membership);
    if (voter_count_at_loss_ < 3 || cluster_.get_applied_index() < last_change_index_) return;
    lost_replica_id_ = cluster_.get_replica_id(index_);
    disk_copies_.erase(index_);
    cluster_.restart_server(index_, cluster_.make_empty_disk());
    ++event_counts_["empty disks"];
  }

  void record_change(const Result<LogPosition>& position) {
    if (!position) return;
    last_change_index_ = std::max(last_change_index_, position->index);
    ++event_counts_["membership changes"];
  }

  void change_membership() {
    const ReplicaId replica_id = cluster_.get_replica_id(index_);
    Node* leader = select_leader();
    if (leader == nullptr || lost_replica_id_ != 0) return;
    const size_t min_voter_count = max_old_disk_count_ > 1 ? 5 : 2;
    if (has_old_disks_ && count_voters(leader->get_status().membership) <= min_voter_count) return;
    record_change(leader->remove_member(replica_id));
  }

  // Takes the next step towards making the selected server's identity its only member, a voter.
  void repair_membership() {
    const std::optional<ServerIndex> leader_index = cluster_.find_leader();
    if (!leader_index) return;
    Node& leader = cluster_.get_node(*leader_index);
    const Status status = leader.get_status();
    const ReplicaId replica_id = cluster_.get_replica_id(index_);
    const auto old_member = std::ranges::find_if(status.membership, [&](const Member& member) {
      return member.server_index == index_ && member.replica_id != replica_id;
    });
    if (find_member(status.membership, replica_id) == nullptr) {
      record_change(leader.add_learner(replica_id, index_));
    } else if (old_member != status.membership.end()) {
      record_change(leader.remove_member(old_member->replica_id));
    } else {
      record_change(leader.promote_learner(replica_id));
    }
    const auto has_stored_commit = [&](const Member& member) {
      return member.replica_id != lost_replica_id_ &&
             cluster_.get_server(member.server_index).disk.log.commit_index >= last_change_index_;
    };
    if (lost_replica_id_ != 0 && std::ranges::all_of(status.membership, has_stored_commit)) {
      lost_replica_id_ = 0;
      disk_copies_.clear();
    }
  }

  void transfer_leadership() {
    const ReplicaId replica_id = cluster_.get_replica_id(index_);
    if (Node* leader = select_leader()) std::ignore = leader->transfer_leadership(replica_id);
  }

  std::mt19937_64 random_;
  const size_t max_old_disk_count_;
  const size_t voter_count_;
  TestCluster cluster_;
  EventCounts& event_counts_;
  const bool has_old_disks_;
  const bool has_targeted_faults_;

  // The server on which the current step acts.
  ServerIndex index_ = 0;
  std::set<std::pair<ServerIndex, ServerIndex>> blocked_links_;
  std::optional<Target> target_;
  std::optional<DoubleRollback> rollback_;
  uint64_t slow_disk_bits_ = 0;
  std::vector<Message> delayed_messages_;
  std::map<ServerIndex, DiskContent> disk_copies_;
  std::set<ServerIndex> old_disk_indices_;
  // An erased identity whose removal is not yet durably committed.
  ReplicaId lost_replica_id_ = 0;
  size_t voter_count_at_loss_ = 0;
  LogIndex last_change_index_ = 0;
};

uint64_t read_environment_number(const char* name, uint64_t default_value) {
  const char* value = std::getenv(name);
  return value == nullptr ? default_value : std::stoull(value);
}

void run_seeds(uint64_t shard_index, size_t max_old_disk_count,
               const std::vector<const char*>& expected_events) {
  const uint64_t first_seed = read_environment_number("CAPFS_RAFT_FIRST_SEED", 0);
  const uint64_t seed_count = read_environment_number("CAPFS_RAFT_SEED_COUNT", kDefaultSeedCount);
  EventCounts event_counts;
  for (uint64_t offset = shard_index; offset < seed_count; offset += kShardCount) {
    SCOPED_TRACE(fmt::format("seed={}", first_seed + offset));
    RandomRun run(first_seed + offset, max_old_disk_count, event_counts);
    run.run_faults();
    if (!testing::Test::HasFailure()) run.expect_progress();
    if (testing::Test::HasFailure()) return;
  }
  if (seed_count < kDefaultSeedCount) return;
  for (const char* name : expected_events) {
    EXPECT_GT(event_counts[name], 0) << name;
    fmt::print("{}: {}\n", name, event_counts[name]);
  }
}

class RandomClusterTest : public testing::TestWithParam<uint64_t> {};

TEST_P(RandomClusterTest, IsSafeUnderFaultsAndProgressesAfterThem) {
  run_seeds(GetParam(), /*max_old_disk_count=*/1,
            {"applied entries", "installations", "crashes before a sync", "old disks",
             "empty disks", "membership changes"});
}

TEST_P(RandomClusterTest, IsSafeWithTwoOldDisks) {
  run_seeds(GetParam(), /*max_old_disk_count=*/2,
            {"applied entries", "old disks", "membership changes"});
}

INSTANTIATE_TEST_SUITE_P(Shards, RandomClusterTest, testing::Range<uint64_t>(0, kShardCount));

}  // namespace
}  // namespace capfs::raft
