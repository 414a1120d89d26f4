#pragma once

#include <memory>
#include <random>

#include "raft/log.h"
#include "raft/options.h"
#include "raft/output.h"

namespace capfs::raft {

// The state that a Node shares with the classes that implement its roles.
struct ReplicaState {
  ReplicaState(const Options& node_options, ReplicaId own_id, Log own_log);

  Term get_term() const { return log.get_hard_state().term; }
  LogIndex get_snapshot_index() const { return snapshot ? snapshot->position().index() : 0; }
  // Adds a message without a body to the output. The reference is valid until the next call.
  proto::RaftMessage& add_message(const Member& recipient, uint64_t message_round);
  // Addresses the sender of `request`, and echoes its round.
  proto::RaftMessage& add_reply(const proto::RaftMessage& request);

  const Options options;
  const ReplicaId replica_id;
  std::mt19937_64 random;
  Log log;
  // The newest durable snapshot, or null.
  std::shared_ptr<const SnapshotManifest> snapshot;
  LogIndex commit_index = 0;
  LogIndex applied_index = 0;
  bool declines_leadership = false;
  ReadId last_read_id = 0;
  uint64_t last_snapshot_read_sequence = 0;
  // See the fields of the same names in RaftMessage.
  uint64_t restart_epoch;
  uint64_t round;
  Output output;
};

// Returns the address of the sender. Member::is_voter has no meaning there.
inline Member get_sender(const proto::RaftMessage& message) {
  return {.replica_id = message.from_replica_id(), .server_index = message.from_server_index()};
}

}  // namespace capfs::raft
