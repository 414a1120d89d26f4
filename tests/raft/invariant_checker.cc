#include "raft/invariant_checker.h"

#include <gtest/gtest.h>

#include "raft/membership.h"

namespace capfs::raft {
namespace {

void check_message_is_durable(const DiskContent& disk, const proto::RaftMessage& message) {
  if (is_granted_vote(message)) {
    ASSERT_GE(disk.log.hard_state.term, message.term()) << "a vote was sent before its write";
    if (disk.log.hard_state.term == message.term()) {
      ASSERT_EQ(disk.log.hard_state.voted_for, message.to_replica_id());
    }
  }
  const LogIndex snapshot_index = disk.snapshot ? disk.snapshot->manifest.position().index() : 0;
  ASSERT_LE(message.append_reply().durable_index(),
            std::max(snapshot_index, disk.log.base.index + disk.log.entries.size()));
}

}  // namespace

void InvariantChecker::check_output(const MemoryHost& host, const Output& output) {
  for (const proto::RaftMessage& message : output.messages) {
    check_message_is_durable(host.disk, message);
    if (is_granted_vote(message)) {
      record_vote(message.term(), message.from_replica_id(), message.to_replica_id());
    }
  }
  if (output.log_write) check_log_matching(*output.log_write);
  ASSERT_FALSE(output.log_write && host.log_write) << "two log writes are outstanding";
  ASSERT_FALSE(output.snapshot_step && host.snapshot_step) << "two snapshot steps are outstanding";

  LogIndex index = host.applied_index;
  uint32_t state = host.state;
  for (const Entry& entry : output.committed_entries) {
    ASSERT_EQ(entry.index, ++index);
    state = compute_next_state(state, entry);
    if (index > history_.size()) history_.push_back({entry.term, host.node->get_term(), state});
    ASSERT_EQ(state, history_.at(index - 1).state) << "replicas diverge at index=" << index;
  }
  std::deque<PendingRead>& reads = processes_[host.disk.log.replica_id].reads;
  for (; !reads.empty() && reads.front().read_id <= output.confirmed_read_id; reads.pop_front()) {
    ASSERT_GE(index, reads.front().min_index) << "a read is stale";
  }
}

void InvariantChecker::check_log_matching(const LogWrite& log_write) {
  Term previous_term = log_write.previous.term;
  for (const Entry& entry : log_write.entries) {
    const std::pair content(std::exchange(previous_term, entry.term), compute_next_state(0, entry));
    ASSERT_EQ(written_entries_.try_emplace({entry.term, entry.index}, content).first->second,
              content)
        << "two entries have term=" << entry.term << " index=" << entry.index;
  }
}

void InvariantChecker::record_vote(Term term, ReplicaId voter_id, ReplicaId candidate_id) {
  votes_[{voter_id, term}] = candidate_id;
  check_election_quorum(term);
}

void InvariantChecker::check_election_quorum(Term term) {
  if (!leaders_.contains(term)) return;
  const Status& leader = leaders_.at(term);
  const auto vote_count = std::ranges::count_if(leader.membership, [&](const Member& member) {
    return member.is_voter && votes_[{member.replica_id, term}] == leader.replica_id;
  });
  ASSERT_GT(vote_count * 2, count_voters(leader.membership))
      << "no majority remembers its vote for the leader of term=" << term;
}

void InvariantChecker::discard_forgotten_promises(const MemoryHost& host, const Status& previous,
                                                  const Status& status) {
  if (previous.restart_state == RestartState::kWaiting &&
      status.restart_state != RestartState::kWaiting) {
    for (auto& [key, candidate_id] : votes_) {
      if (key.first != status.replica_id || key.second <= status.term) continue;
      candidate_id = 0;
      check_election_quorum(key.second);
    }
  }
  if (previous.restart_state != RestartState::kComplete &&
      status.restart_state == RestartState::kComplete) {
    const LogPosition stored = host.disk.get_last_position();
    for (auto& [key, index] : stored_indexes_) {
      if (key.first == status.replica_id && key.second >= stored.term) index = 0;
    }
  }
}

void InvariantChecker::check_host(const MemoryHost& host) {
  const Status status = host.node->get_status();
  const Status previous = std::exchange(processes_[status.replica_id].status, status);
  discard_forgotten_promises(host, previous, status);
  if (host.disk.log.hard_state.voted_for == status.replica_id) {
    record_vote(host.disk.log.hard_state.term, status.replica_id, status.replica_id);
  }
  const LogPosition stored = host.disk.get_last_position();
  LogIndex& stored_index = stored_indexes_[{status.replica_id, stored.term}];
  stored_index = std::max(stored_index, stored.index);

  ASSERT_GE(status.term, previous.term);
  ASSERT_GE(status.commit_index, previous.commit_index);
  ASSERT_LE(status.applied_index, status.commit_index);
  ASSERT_LE(status.commit_index, status.last_index);
  ASSERT_LE(status.durable_index, status.last_index);
  ASSERT_EQ(status.applied_index, host.applied_index);
  if (host.applied_index > 0) ASSERT_EQ(host.state, history_.at(host.applied_index - 1).state);
  if (status.role != Role::kLeader) return;
  if (previous.role != Role::kLeader) {
    check_new_leader(host, status);
  } else if (status.commit_index > previous.commit_index) {
    check_commit_quorum(status);
  }
}

void InvariantChecker::check_new_leader(const MemoryHost& host, const Status& status) {
  ASSERT_TRUE(leaders_.try_emplace(status.term, status).second)
      << "a second leader was elected in term=" << status.term;
  check_election_quorum(status.term);
  ASSERT_TRUE(is_voter(status.membership, status.replica_id));
  LogIndex index = history_.size();
  while (index > 0 && history_[index - 1].applied_term >= status.term) --index;
  ASSERT_TRUE(index == 0 || host.disk.contains({history_[index - 1].term, index}))
      << "the leader of term=" << status.term << " lacks committed index=" << index;
}

void InvariantChecker::check_commit_quorum(const Status& status) {
  const auto copy_count = std::ranges::count_if(status.membership, [&](const Member& member) {
    return member.is_voter &&
           stored_indexes_[{member.replica_id, status.term}] >= status.commit_index;
  });
  ASSERT_GT(copy_count * 2, count_voters(status.membership))
      << "no majority has stored commit_index=" << status.commit_index;
}

void InvariantChecker::record_read(const MemoryHost& host, ReadId read_id) {
  processes_[host.disk.log.replica_id].reads.push_back({read_id, get_applied_index()});
}

void InvariantChecker::record_crash(const MemoryHost& host) {
  processes_.erase(host.disk.log.replica_id);
}

}  // namespace capfs::raft
