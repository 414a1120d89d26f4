#pragma once

#include <deque>
#include <map>
#include <vector>

#include "raft/memory_host.h"

namespace capfs::raft {

inline bool is_granted_vote(const proto::RaftMessage& message) {
  return message.vote_reply().is_granted() && !message.vote_reply().is_pre_vote();
}

// Checks Raft's safety properties across a group. A violation is a GoogleTest failure.
class InvariantChecker {
 public:
  // The greatest index that any replica has applied.
  LogIndex get_applied_index() const { return history_.size(); }

  // Call before executing `output`.
  void check_output(const MemoryHost& host, const Output& output);
  // Call after every step of `host`.
  void check_host(const MemoryHost& host);
  void record_read(const MemoryHost& host, ReadId read_id);
  void record_crash(const MemoryHost& host);

 private:
  struct AppliedEntry {
    Term term = 0;
    // The entry was committed in this term or an earlier one.
    Term applied_term = 0;
    uint32_t state = 0;
  };

  struct PendingRead {
    ReadId read_id = 0;
    LogIndex min_index = 0;
  };

  struct Process {
    Status status;
    std::deque<PendingRead> reads;
  };

  void check_log_matching(const LogWrite& log_write);
  // Discards the votes and stored entries that a restarted replica has forgotten and no longer
  // protects.
  void discard_forgotten_promises(const MemoryHost& host, const Status& previous,
                                  const Status& status);
  void record_vote(Term term, ReplicaId voter_id, ReplicaId candidate_id);
  void check_election_quorum(Term term);
  void check_new_leader(const MemoryHost& host, const Status& status);
  void check_commit_quorum(const Status& status);

  std::vector<AppliedEntry> history_;
  // The status of each leader at its election.
  std::map<Term, Status> leaders_;
  // The last candidate for which each replica voted in each term.
  std::map<std::pair<ReplicaId, Term>, ReplicaId> votes_;
  // The preceding term and a checksum of every entry that was ever written.
  std::map<LogPosition, std::pair<Term, uint32_t>> written_entries_;
  // The greatest index of each term that each replica has stored and must still protect.
  std::map<std::pair<ReplicaId, Term>, LogIndex> stored_indexes_;
  std::map<ReplicaId, Process> processes_;
};

}  // namespace capfs::raft
