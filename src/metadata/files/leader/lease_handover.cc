#include "metadata/files/leader/lease_handover.h"

#include "base/shard_placement.h"

namespace capfs::files {
namespace {

// Raft's connection is open, and a server that shuts down has no time for a handshake.
constexpr uint32_t kRaftConnectionIndex = 1;

}  // namespace

LeaseHandover::LeaseHandover(ReplicaContext& context) : context_(context) {
  context.get_endpoint().register_message_handler<proto::LeaseAges>(
      {Role::kServer}, [this](const RequestContext&, proto::LeaseAges message) {
        received_ages_ = std::move(message);
        apply_received_ages();
      });
}

void LeaseHandover::start_term(LeaseTracker& leases) {
  leases_ = &leases;
  term_ = context_.get_term();
  apply_received_ages();
}

// The ages count from now, so no client loses the time of the election.
void LeaseHandover::apply_received_ages() {
  // The leader of a term in between may have renewed any session.
  if (leases_ == nullptr || received_ages_.term() + 1 != term_) return;
  if (received_ages_.incarnation() != context_.get_incarnation()) return;
  for (const proto::LeaseAges::SessionAge& session : received_ages_.sessions()) {
    leases_->inherit_lease_age(session.session_id(), Duration(session.age_ns()));
  }
  received_ages_.Clear();
}

void LeaseHandover::end_term() {
  proto::LeaseAges message;
  message.set_incarnation(context_.get_incarnation());
  message.set_term(term_);
  for (const auto& [session_id, age] : std::exchange(leases_, nullptr)->list_lease_ages()) {
    proto::LeaseAges::SessionAge& session = *message.add_sessions();
    session.set_session_id(session_id);
    session.set_age_ns(age.count());
  }
  if (message.sessions().empty()) return;
  const ClusterConfig& config = context_.get_config();
  const ShardId shard_id = context_.get_shard_id();
  for (const uint32_t server_index : get_shard_placement(config, shard_id).list_hosts()) {
    if (server_index == context_.get_server_index()) continue;
    context_.get_endpoint().send(
        config.get_replica_address(server_index, shard_id), message,
        {.priority = Priority::kHigh, .connection_index = kRaftConnectionIndex});
  }
}

}  // namespace capfs::files
