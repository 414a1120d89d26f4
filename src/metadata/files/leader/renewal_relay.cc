#include "metadata/files/leader/renewal_relay.h"

namespace capfs::files {

RenewalRelay::RenewalRelay(ReplicaContext& context,
                           std::function<void(const proto::MisdirectedRenewals&)> handle_report)
    : context_(context) {
  context.get_endpoint().register_message_handler<proto::MisdirectedRenewals>(
      {Role::kServer}, [this, handle_report = std::move(handle_report)](
                           const RequestContext&, const proto::MisdirectedRenewals& message) {
        if (message.incarnation() != context_.get_incarnation()) return;
        record_report(message);
        handle_report(message);
      });
}

void RenewalRelay::record_report(const proto::MisdirectedRenewals& message) {
  erase_old_reports();
  const TimePoint now = context_.get_loop().get_time();
  ReportTimes& times = report_times_[message.server_index()];
  for (const SessionId session_id : message.session_ids()) times.sessions[session_id] = now;
  for (const uint64_t key : message.opening_keys()) times.openings[key] = now;
}

void RenewalRelay::erase_old_reports() {
  const TimePoint min_time =
      context_.get_loop().get_time() - (context_.get_config().lease_duration / 2);
  const auto is_old = [min_time](const auto& entry) { return entry.second < min_time; };
  for (auto& [server_index, times] : report_times_) {
    std::erase_if(times.sessions, is_old);
    std::erase_if(times.openings, is_old);
  }
}

std::set<uint32_t> RenewalRelay::list_reachable_servers(size_t session_count) {
  erase_old_reports();
  std::set<uint32_t> server_indices;
  for (const auto& [server_index, times] : report_times_) {
    const size_t opening_count = times.openings.size();
    if (2 * (times.sessions.size() + opening_count) > session_count + opening_count) {
      server_indices.insert(server_index);
    }
  }
  return server_indices;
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
  message.set_server_index(context_.get_server_index());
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
