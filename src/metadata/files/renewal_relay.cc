#include "metadata/files/renewal_relay.h"

namespace capfs::files {

RenewalRelay::RenewalRelay(ReplicaContext& context,
                           std::function<void(const proto::MisdirectedRenewals&)> handle_report)
    : context_(context) {
  context.get_endpoint().register_message_handler<proto::MisdirectedRenewals>(
      {Role::kServer}, [&context, handle_report = std::move(handle_report)](
                           const RequestContext&, const proto::MisdirectedRenewals& message) {
        if (message.incarnation() == context.get_incarnation()) handle_report(message);
      });
}

void RenewalRelay::report_renewal(SessionId session_id) {
  add_to_report(unreported_session_ids_, session_id);
}

void RenewalRelay::report_opening(uint64_t key) { add_to_report(unreported_opening_keys_, key); }

void RenewalRelay::add_to_report(std::set<uint64_t>& values, uint64_t value) {
  constexpr size_t kMaxValueCount = 16'384;
  if (!context_.find_leader_server_index() || values.size() >= kMaxValueCount) return;
  const bool is_first = unreported_session_ids_.empty() && unreported_opening_keys_.empty();
  values.insert(value);
  if (is_first) tasks_.spawn(send_report());
}

Task<> RenewalRelay::send_report() {
  const ClusterConfig& config = context_.get_config();
  co_await sleep_for(context_.get_loop(), config.lease_duration / 20);
  proto::MisdirectedRenewals message;
  message.set_incarnation(context_.get_incarnation());
  message.mutable_session_ids()->Assign(unreported_session_ids_.begin(),
                                        unreported_session_ids_.end());
  message.mutable_opening_keys()->Assign(unreported_opening_keys_.begin(),
                                         unreported_opening_keys_.end());
  unreported_session_ids_.clear();
  unreported_opening_keys_.clear();
  const std::optional<uint32_t> leader_index = context_.find_leader_server_index();
  if (context_.is_leading() || !leader_index || *leader_index >= config.metadata_servers.size()) {
    co_return;
  }
  context_.get_endpoint().send(config.get_replica_address(*leader_index, context_.get_shard_id()),
                               message, {.priority = Priority::kHigh});
}

}  // namespace capfs::files
