#include "metadata/files/leader/renewal_relay.h"

#include <algorithm>

#include "metadata/replica/connection_relay.h"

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
  const auto record_values = [&](auto& reports, const auto& values, const auto& connection_ids) {
    for (int index = 0; index < std::min(values.size(), connection_ids.size()); ++index) {
      reports[values[index]] = {now, connection_ids[index]};
    }
  };
  record_values(times.sessions, message.session_ids(), message.session_connection_ids());
  record_values(times.openings, message.opening_keys(), message.opening_connection_ids());
}

void RenewalRelay::erase_old_reports() {
  const TimePoint min_time =
      context_.get_loop().get_time() - (context_.get_config().lease_duration / 2);
  const auto is_old = [min_time](const auto& entry) { return entry.second.time < min_time; };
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

void RenewalRelay::request_relays(const LeaseTracker& leases) {
  erase_old_reports();
  const ClusterConfig& config = context_.get_config();
  std::optional<Duration> majority_contact_time;
  for (auto& [server_index, times] : report_times_) {
    proto::StartRelays message;
    const auto add_connections = [&](std::map<uint64_t, Report>& reports, auto needs_relay) {
      for (auto& [value, report] : reports) {
        if (!report.connection_id) continue;
        if (!majority_contact_time) majority_contact_time = leases.find_majority_contact_time();
        if (!(leases.*needs_relay)(value, *majority_contact_time)) continue;
        message.add_connection_ids(*report.connection_id);
        report.connection_id.reset();
      }
    };
    add_connections(times.sessions, &LeaseTracker::needs_session_relay);
    add_connections(times.openings, &LeaseTracker::needs_opening_relay);
    if (message.connection_ids().empty() || server_index >= config.metadata_servers.size())
      continue;
    message.set_server_index(context_.get_server_index());
    context_.get_endpoint().send(config.get_replica_address(server_index, context_.get_shard_id()),
                                 message, {.priority = Priority::kHigh});
  }
}

void RenewalRelay::announce_leader(
    const std::function<std::set<ConnectionId>()>& list_attached_connections) {
  const TimePoint now = context_.get_loop().get_time();
  if (now < announcement_time_ + context_.get_config().lease_duration) return;
  announcement_time_ = now;
  RpcEndpoint& endpoint = context_.get_endpoint();
  const std::vector<ConnectionId> connection_ids = endpoint.list_client_connections();
  if (std::ranges::none_of(connection_ids, ConnectionRelay::is_relayed)) return;
  const std::set<ConnectionId> attached_ids = list_attached_connections();
  if (std::ranges::none_of(attached_ids, ConnectionRelay::is_relayed)) return;
  proto::ElectionNotice notice;
  notice.set_shard_id(context_.get_shard_id());
  notice.set_is_sender_leading(true);
  for (const ConnectionId connection_id : connection_ids) {
    if (ConnectionRelay::is_relayed(connection_id) || attached_ids.contains(connection_id))
      continue;
    endpoint.send(connection_id, notice, {.priority = Priority::kHigh});
  }
}

void RenewalRelay::report_renewal(SessionId session_id, ConnectionId connection_id) {
  add_to_report(unreported_session_ids_, session_id, connection_id);
}

void RenewalRelay::report_opening(uint64_t key, ConnectionId connection_id) {
  add_to_report(unreported_opening_keys_, key, connection_id);
}

void RenewalRelay::add_to_report(std::map<uint64_t, ConnectionId>& values, uint64_t value,
                                 ConnectionId connection_id) {
  constexpr size_t kMaxValueCount = 16'384;
  if (!context_.find_leader_server_index() || values.size() >= kMaxValueCount ||
      ConnectionRelay::is_relayed(connection_id)) {
    return;
  }
  const bool is_first = unreported_session_ids_.empty() && unreported_opening_keys_.empty();
  values[value] = connection_id;
  if (is_first) tasks_.spawn(send_report());
}

Task<> RenewalRelay::send_report() {
  const ClusterConfig& config = context_.get_config();
  co_await sleep_for(context_.get_loop(), config.lease_duration / 20);
  proto::MisdirectedRenewals message;
  message.set_incarnation(context_.get_incarnation());
  message.set_server_index(context_.get_server_index());
  for (const auto& [session_id, connection_id] : unreported_session_ids_) {
    message.add_session_ids(session_id);
    message.add_session_connection_ids(connection_id);
  }
  for (const auto& [key, connection_id] : unreported_opening_keys_) {
    message.add_opening_keys(key);
    message.add_opening_connection_ids(connection_id);
  }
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
