#include "raft/replica_state.h"

#include "raft/encoding.h"

namespace capfs::raft {

ReplicaState::ReplicaState(const Options& node_options, ReplicaId own_id, Log own_log)
    : options(node_options),
      replica_id(own_id),
      random(node_options.random_seed),
      log(std::move(own_log)),
      restart_epoch(random()),
      round(random()) {}

proto::RaftMessage& ReplicaState::add_message(const Member& recipient, uint64_t message_round) {
  proto::RaftMessage& message = output.messages.emplace_back();
  message.set_format_version(kMessageFormatVersion);
  message.set_from_replica_id(replica_id);
  message.set_from_server_index(options.server_index);
  message.set_to_replica_id(recipient.replica_id);
  message.set_to_server_index(recipient.server_index);
  message.set_term(get_term());
  message.set_restart_epoch(restart_epoch);
  message.set_round(message_round);
  return message;
}

proto::RaftMessage& ReplicaState::add_reply(const proto::RaftMessage& request) {
  return add_message(get_sender(request), request.round());
}

}  // namespace capfs::raft
