#pragma once

#include <gtest/gtest.h>

#include <deque>

#include "files/counting_store.h"
#include "files/requests.h"
#include "metadata/files/file_service.h"
#include "metadata/files/leader/queries.h"
#include "sim/world/world.h"

namespace capfs::files {

// A file service whose log is under the test's control.
class SimulatedReplica : public ReplicaContext {
 public:
  SimulatedReplica(sim::World& world, const std::string& host_name, const FileLimits& limits,
                   ClusterConfig config = {});
  ~SimulatedReplica() override { endpoint_.cancel_handlers(); }

  EventLoop& get_loop() override { return process.get_loop(); }
  RpcEndpoint& get_endpoint() override { return endpoint_; }
  Metrics& get_metrics() override { return metrics_; }
  const ClusterConfig& get_config() const override { return config_; }
  ShardId get_shard_id() const override { return kRootShardId; }
  KeyValueStore& get_store() override { return store_; }
  uint64_t get_incarnation() const override { return 0xcafe; }
  bool is_leading() const override { return is_leading_; }
  uint64_t get_term() const override { return term_ + 1; }
  Duration get_time_since_previous_leader() const override { return time_since_previous_leader; }
  Result<void> propose(ServiceId service_id, std::string command) override;
  Task<Result<void>> confirm_leadership() override;

  void start_leading();
  // Loses the uncommitted proposals.
  void stop_leading();
  // Installs a snapshot of `source`.
  void copy_state(const SimulatedReplica& source);
  const FileState& get_state() const { return get_file_state(*service_); }

  const Address address;
  sim::SimulatedProcess& process;
  Duration time_since_previous_leader{};
  bool holds_commits = false;
  bool holds_confirmations = false;
  bool is_log_full = false;
  std::deque<std::string> uncommitted_commands;
  std::vector<proto::FileCommand> committed_commands;

 private:
  Task<> run_log();

  ClusterConfig config_;
  Metrics metrics_;
  CountingStore store_;
  RpcEndpoint endpoint_;
  bool is_leading_ = false;
  uint64_t term_ = 0;
  std::unique_ptr<ReplicatedService> service_;
  TaskScope tasks_;
};

// The client's end of a session: it renews, resends, and receives events in sequence.
class SimulatedClient {
 public:
  SimulatedClient(sim::World& world, const std::string& host_name, Address leader,
                  Role role = Role::kWorker);

  template <typename Response, typename Message>
  sim::PendingTask<Result<Reply<Response>>> start_call(Message message) {
    return process.start_task(endpoint_.call<Response>(leader_address, std::move(message)));
  }
  template <typename Response, typename Message>
  Result<Response> call(Message message) {
    CAPFS_ASSIGN_OR_RETURN(
        auto reply, world_.run_task(process, endpoint_.call<Response>(leader_address, message)));
    return reply.body;
  }

  // Also starts to renew twice a second, while `is_renewing`.
  Result<void> open_session();
  proto::RenewSessionRequest make_renewal() const;
  Result<proto::RenewSessionResponse> renew() {
    return call<proto::RenewSessionResponse>(make_renewal());
  }

  // Returns the request's sequence.
  uint64_t submit(Request request);
  // Sends a lookup once, outside the stream, and returns its ID.
  uint64_t send_unsequenced(Request lookup);
  // Sends the submitted requests with these sequences in one message.
  void send_requests(const std::vector<uint64_t>& sequences);
  const proto::OperationReply* find_reply(uint64_t request_sequence) const;
  // Fails the test unless the reply arrives within a minute.
  proto::OperationReply wait_for_reply(uint64_t request_sequence);
  proto::OperationReply execute(Request request) { return wait_for_reply(submit(request)); }

  sim::SimulatedProcess& process;
  Address leader_address;
  proto::SessionHandle handle;
  bool is_renewing = true;
  // Makes each renewal appear to have been sent this long ago.
  Duration renewal_delay{};
  bool acknowledges_events = true;
  bool acknowledges_revokes = false;
  std::vector<InodeId> progressing_inode_ids;
  std::vector<proto::SessionEvent> events;
  uint64_t accepted_sequence = 0;
  size_t hint_count = 0;

 private:
  void receive_events(const proto::SessionEvents& message);
  Task<> run_renewals();

  sim::World& world_;
  RpcEndpoint endpoint_;
  std::vector<Request> requests_;
  proto::LeaderTime leader_time_;
  Duration response_time_{};
  uint64_t unsequenced_count_ = 0;
  std::map<uint64_t, proto::OperationReply> replies_;
};

}  // namespace capfs::files
