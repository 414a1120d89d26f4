#pragma once

#include <functional>
#include <optional>

#include "base/backoff.h"
#include "base/metrics.h"
#include "client/renewal_schedule.h"
#include "protocol/session.pb.h"
#include "rpc/endpoint.h"

namespace capfs {

// Decides when one session renews, and finds the shard's leader. It sends regular renewals to the
// leader, early ones on request, and probes when an answer is overdue. It asks the other replicas
// only if the leader has failed or is silent. While the client's own traffic may delay renewals, it
// also sends copies on a second connection. See journal/renewals.md.
class RenewalSender {
 public:
  struct Handlers {
    std::function<proto::RenewSessionRequest(bool is_for_new_leader)> make_request;
    // Receives a leader's answers, except those that a later one has overtaken.
    std::function<void(const Address& leader_address, TimePoint send_time,
                       const Result<proto::RenewSessionResponse>&)>
        handle_answer;
    // The known replicas may be outdated.
    std::function<void()> handle_missing_leader;
  };

  // The referenced objects must outlive it.
  RenewalSender(EventLoop& loop, RpcEndpoint& endpoint, Metrics& metrics,
                const ClusterConfig& config, ShardId shard_id, RenewalSchedule& schedule,
                Handlers handlers);

  // Renews at once, and then until stop_renewals().
  Task<> run_renewals(Address leader_address);
  void stop_renewals();

  // Renews at once or, if a renewal is unanswered, after its answer.
  void request_renewal();
  // The replica at `address` has announced that it leads.
  void handle_new_leader(const Address& address);
  // Renews after a delay that grows until reset_retries().
  void schedule_retry();
  void reset_retries() { retry_backoff_.reset_delay(); }
  void handle_disconnect(const Address& address);

  // A probe follows a message of requests unless the leader sends something soon.
  void expect_events();
  void record_events() { request_probe_time_ = TimePoint::max(); }
  // Returns how long an answer may take before it counts as overdue.
  Duration get_answer_timeout() const;
  // Returns a lower bound of the clock of the leader that has answered last, if any has.
  std::optional<proto::LeaderTime> estimate_leader_time() const;

 private:
  // The calls that were started together.
  struct Round {
    uint64_t number = 0;
    TimePoint send_time;
  };

  bool admit_probe();
  // Returns false unless `address` is the leader's and this is its first failure.
  bool record_leader_loss(const Address& address);
  // Returns how long to wait for an announcement, because many searches would delay the election.
  Duration get_search_delay() const;
  Duration get_silence_timeout() const;
  void send_round(Priority priority, bool is_leader_silent);
  Task<> call_replica(Address address, proto::RenewSessionRequest request, Priority priority,
                      Round round);
  bool needs_second_connection() const;
  Task<> send_lease_only_copy(proto::RenewSessionRequest request);
  void record_answer(const Address& address, Round round,
                     const Result<proto::RenewSessionResponse>& answer);
  void record_failure(const Address& address, Round round);
  void schedule_early_renewal(Duration delay);

  EventLoop& loop_;
  RpcEndpoint& endpoint_;
  const ClusterConfig& config_;
  const ShardId shard_id_;
  RenewalSchedule& schedule_;
  Handlers handlers_;
  Counter& call_count_;
  Duration lease_duration_;
  Backoff retry_backoff_;

  bool is_running_ = false;
  Address leader_address_;
  std::optional<Address> announced_address_;  // Until the next round.
  bool is_leader_lost_ = false;
  bool is_renewal_requested_ = false;

  // TimePoint::max() stands for none.
  TimePoint early_time_ = TimePoint::max();
  TimePoint search_due_time_ = TimePoint::max();  // Of the first search after a loss.
  TimePoint request_probe_time_ = TimePoint::max();
  TimePoint leader_probe_time_ = TimePoint::max();
  TimePoint wakeup_time_;
  Condition schedule_changed_;

  uint64_t last_round_number_ = 0;
  uint64_t answered_round_number_ = 0;
  size_t running_call_count_ = 0;  // Of the last round.
  TimePoint silence_start_time_;   // Valid while a round is unanswered.
  TimePoint search_time_;
  Duration round_trip_time_{};
  std::optional<proto::RenewSessionResponse> last_response_;
  TimePoint response_time_;
  TaskScope calls_;
};

}  // namespace capfs
