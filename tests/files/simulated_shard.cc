#include "files/simulated_shard.h"

#include <numeric>

#include "protocol/limits.h"
#include "support/result_assertions.h"

namespace capfs::files {

SimulatedReplica::SimulatedReplica(sim::World& world, const std::string& host_name,
                                   const FileLimits& limits, ClusterConfig config)
    : address{host_name, 7000},
      process(world.get_host(host_name).start_process()),
      config_(std::move(config)),
      endpoint_(process.get_loop(), process.get_transport()),
      service_(create_service(*this, limits)) {
  EXPECT_OK(endpoint_.listen(address));
  tasks_.spawn(run_log());
}

Result<void> SimulatedReplica::propose(ServiceId /*service_id*/, std::string command) {
  EXPECT_TRUE(is_leading_);
  EXPECT_LE(command.size(), kMaxCommandBytes);
  if (is_log_full) return make_error(ErrorCode::kOverloaded, "the log is full");
  uncommitted_commands.push_back(std::move(command));
  return {};
}

Task<> SimulatedReplica::run_log() {
  while (true) {
    co_await sleep_for(get_loop(), 2ms);
    for (; !holds_commits && !uncommitted_commands.empty(); uncommitted_commands.pop_front()) {
      EXPECT_TRUE(committed_commands.emplace_back().ParseFromString(uncommitted_commands.front()));
      service_->apply({.index = committed_commands.size(),
                       .wall_time_ns = get_loop().get_wall_time_ns(),
                       .bytes = uncommitted_commands.front()});
    }
  }
}

Task<Result<void>> SimulatedReplica::confirm_leadership() {
  const uint64_t term = term_;
  do {
    co_await sleep_for(get_loop(), 1ms);
    if (!is_leading_ || term != term_) co_return make_error(ErrorCode::kNotLeader, "not leading");
  } while (holds_confirmations);
  co_return Result<void>();
}

void SimulatedReplica::start_leading() {
  is_leading_ = true;
  ++term_;
  service_->start_leading();
}

void SimulatedReplica::stop_leading() {
  is_leading_ = false;
  uncommitted_commands.clear();
  service_->stop_leading();
}

void SimulatedReplica::copy_state(const SimulatedReplica& source) {
  store_.records = source.store_.records;
  EXPECT_OK(service_->load_state(source.service_->save_state()));
}

SimulatedClient::SimulatedClient(sim::World& world, const std::string& host_name, Address leader,
                                 Role role)
    : process(world.get_host(host_name).start_process(role)),
      leader_address(std::move(leader)),
      world_(world),
      endpoint_(process.get_loop(), process.get_transport()) {
  handle.set_key(world.get_random().generate());
  endpoint_.register_message_handler<proto::SessionEvents>(
      {Role::kServer},
      [this](const RequestContext&, proto::SessionEvents message) { receive_events(message); });
}

Result<void> SimulatedClient::open_session() {
  proto::OpenSessionRequest request;
  request.set_key(handle.key());
  CAPFS_ASSIGN_OR_RETURN(const auto response, call<proto::OpenSessionResponse>(request));
  handle.set_session_id(response.session_id());
  CAPFS_RETURN_IF_ERROR(renew());
  process.spawn_task(run_renewals());
  return {};
}

proto::RenewSessionRequest SimulatedClient::make_renewal() const {
  proto::RenewSessionRequest request;
  *request.mutable_session() = handle;
  request.set_received_event_sequence(events.size());
  for (const InodeId inode_id : progressing_inode_ids) request.add_progressing_inode_ids(inode_id);
  const Duration send_time =
      Duration(leader_time_.time_ns()) + world_.get_time() - response_time_ - renewal_delay;
  request.mutable_earliest_send_time()->set_term_id(leader_time_.term_id());
  request.mutable_earliest_send_time()->set_time_ns(std::max(send_time, Duration()).count());
  return request;
}

Task<> SimulatedClient::run_renewals() {
  while (true) {
    co_await sleep_for(process.get_loop(), 500ms);
    if (!is_renewing) continue;
    const auto reply = co_await endpoint_.call<proto::RenewSessionResponse>(
        leader_address, make_renewal(), {.timeout = 500ms, .priority = Priority::kHigh});
    if (!reply) continue;
    leader_time_ = reply->body.reply_time();
    response_time_ = world_.get_time();
    std::vector<uint64_t> sequences(requests_.size() - reply->body.received_request_sequence());
    std::iota(sequences.begin(), sequences.end(), reply->body.received_request_sequence() + 1);
    if (!sequences.empty()) send_requests(sequences);
  }
}

uint64_t SimulatedClient::submit(Request request) {
  request.set_sequence(requests_.size() + 1);
  if (acknowledges_events) request.set_acknowledged_event_sequence(events.size());
  requests_.push_back(std::move(request));
  send_requests({requests_.size()});
  return requests_.size();
}

uint64_t SimulatedClient::send_unsequenced(Request lookup) {
  const uint64_t lookup_id = kUnsequencedFlag | ++unsequenced_count_;
  lookup.set_sequence(lookup_id);
  lookup.set_acknowledged_event_sequence(
      std::max<uint64_t>(lookup.acknowledged_event_sequence(), events.size()));
  proto::SessionRequests message;
  *message.mutable_session() = handle;
  *message.add_requests() = std::move(lookup);
  endpoint_.send(leader_address, message);
  return lookup_id;
}

void SimulatedClient::send_requests(const std::vector<uint64_t>& sequences) {
  proto::SessionRequests message;
  *message.mutable_session() = handle;
  for (const uint64_t sequence : sequences) *message.add_requests() = requests_.at(sequence - 1);
  endpoint_.send(leader_address, message);
}

void SimulatedClient::receive_events(const proto::SessionEvents& message) {
  hint_count += message.should_renew() ? 1 : 0;
  accepted_sequence = std::max(accepted_sequence, message.accepted_request_sequence());
  for (const proto::UnloggedReply& unlogged : message.unlogged_replies()) {
    replies_.emplace(unlogged.reply().request_sequence(), unlogged.reply());
  }
  for (const proto::SessionEvent& event : message.events()) {
    if (event.sequence() != events.size() + 1) continue;
    events.push_back(event);
    if (event.has_reply()) {
      EXPECT_TRUE(replies_.emplace(event.reply().request_sequence(), event.reply()).second);
    }
    if (event.has_revoke() && acknowledges_revokes) submit(make_acknowledgement(event));
  }
}

const proto::OperationReply* SimulatedClient::find_reply(uint64_t request_sequence) const {
  const auto entry = replies_.find(request_sequence);
  return entry == replies_.end() ? nullptr : &entry->second;
}

proto::OperationReply SimulatedClient::wait_for_reply(uint64_t request_sequence) {
  if (world_.run_until([&] { return find_reply(request_sequence) != nullptr; })) {
    return *find_reply(request_sequence);
  }
  ADD_FAILURE() << "no reply to request_sequence=" << request_sequence;
  return {};
}

}  // namespace capfs::files
