#pragma once

#include <deque>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <span>
#include <vector>

#include "base/cancellation.h"
#include "base/metrics.h"
#include "client/chunk_sequences.h"
#include "client/grant_declarer.h"
#include "client/renewal_sender.h"
#include "client/request_window.h"
#include "client/stream_attachment.h"
#include "client/unsequenced_lookups.h"
#include "protocol/session.pb.h"
#include "rpc/leader_client.h"

namespace capfs {

class Session;

// Receives a session's events, in stream order, and the changes of its lease.
class SessionListener {
 public:
  virtual ~SessionListener() = default;

  // `submit_time` is when the request that caused the report was created.
  virtual void handle_report(const proto::InodeReport& report, TimePoint submit_time) = 0;
  virtual void handle_revoke(uint64_t event_sequence, const proto::Revoke& revoke) = 0;
  virtual void handle_attribute_query(uint64_t event_sequence,
                                      const proto::AttributeQuery& attribute_query) = 0;
  virtual void handle_lock_query(ShardId shard_id, const proto::LockQuery& query) = 0;
  virtual std::vector<InodeId> find_progressing_revokes(ShardId shard_id) = 0;
  virtual void add_link_hints(proto::SessionRequest& request) = 0;

  virtual void handle_session_open(ShardId shard_id, const proto::SessionHandle& handle) = 0;
  // Runs before the sessions of earlier processes, the newest first, are closed, and during the
  // constructor of `session`. It is repeated if it fails.
  virtual Task<Result<void>> inherit_files(Session* /*session*/,
                                           std::vector<proto::SessionHandle> /*predecessors*/) {
    co_return {};
  }
  // Every capability, pin and buffered write of the shard is void.
  virtual void handle_session_end(ShardId shard_id) = 0;
  // As KernelCache::set_lease_deadline() and KernelCache::invalidate_shard().
  virtual void handle_lease_extension(ShardId shard_id, TimePoint deadline) = 0;
  virtual Task<> invalidate_shard(ShardId shard_id) = 0;
  // As KernelCache::invalidate_sealed_files().
  virtual Task<> invalidate_sealed_files(ShardId /*shard_id*/) { co_return; }
  // A leader has a newer topology, or no leader answers.
  virtual void request_topology() = 0;
  // The version of the client's cluster map, and a request for a newer one.
  virtual uint64_t get_map_version() const = 0;
  virtual void request_cluster_map() = 0;
  // As OpenSessionRequest::reports_uses and CloseSessionRequest::has_reported_uses.
  virtual bool reports_uses() const { return false; }
  virtual bool has_reported_uses(ShardId /*shard_id*/) const { return false; }
  // Called with each renewal. The IDs are in ascending order.
  virtual void handle_exhausted_quotas(ShardId /*shard_id*/, std::span<const InodeId> /*ids*/) {}
};

// The client's connection to one shard: the request and event streams of session.proto, and the
// lease. When a session ends, it opens the next one.
class Session {
 public:
  // Runs while the reply is processed: after its reports, and before any later event.
  using ReplyHandler = std::function<void(const proto::OperationReply&)>;

  // Also closes the sessions that earlier processes left open. `previous_closes` has the newest
  // first.
  Session(EventLoop& loop, RpcEndpoint& endpoint, Metrics& metrics, const ClusterConfig& config,
          ShardId shard_id, std::string client_name, uint64_t mount_id, SessionListener& listener,
          RenewalSchedule& renewal_schedule, std::atomic<uint64_t>& incarnation,
          std::vector<proto::CloseSessionRequest> previous_closes);

  // True if capabilities may be used at this moment.
  bool has_lease() const;
  // True from a renewal until a later callback has found that has_lease() is false.
  bool is_serving() const { return is_open_ && is_serving_; }
  Duration get_remaining_lease() const { return serve_deadline_ - loop_.get_time(); }
  // Fails after close(), and between sessions while the shard refuses the certificate.
  Task<Result<void>> wait_for_lease();
  // Resumes when the sessions of earlier processes are closed. Fails like wait_for_lease().
  Task<Result<void>> wait_for_predecessor();
  // Resumes when the shard has executed the requests so far. Fails if the session ends first.
  Task<Result<void>> wait_for_posted_requests();
  bool has_unaccepted_close_report() const;
  // Returns the inodes of this shard that are still incomplete after a loss of this mount, if an
  // earlier process had a session here, or after resume_loss_queries(). Asks the shard until it has
  // none, not even in the trash.
  Task<Result<std::vector<InodeId>>> list_earlier_losses();
  void resume_loss_queries() {
    may_have_earlier_losses_ = true;
    ++loss_query_generation_;
  }
  // Increases when a session ends.
  uint64_t get_generation() const { return generation_; }
  ShardId get_shard() const { return shard_id_; }
  SessionId get_id() const { return handle_.session_id(); }
  uint64_t get_incarnation() const { return incarnation_; }

  // Appends `request` to the stream at once. A lookup bypasses the stream unless it could overtake
  // an operation or `must_be_logged`. The task returns the reply, the reply's error, or
  // kSessionFenced if the session ends first, in which case the outcome is unknown.
  Task<Result<proto::OperationReply>> submit(proto::SessionRequest request,
                                             ReplyHandler handle_reply = {},
                                             bool must_be_logged = false) {
    return submit_with_credit(std::move(request), std::move(handle_reply), must_be_logged, {});
  }
  // Like submit(), but starts when it is awaited. A change of names or attributes, a mixed write
  // or a request for a lock (not an unlock) fails with kInterrupted if the task's Cancellation
  // comes before its execution.
  Task<Result<proto::OperationReply>> submit_unless_cancelled(proto::SessionRequest request,
                                                              ReplyHandler handle_reply = {},
                                                              bool must_be_logged = false,
                                                              Semaphore::Permit credit = {});
  // The same, but first waits for a credit and a lease, and retries after kOverloaded.
  Task<Result<proto::OperationReply>> execute_request(proto::SessionRequest request,
                                                      ReplyHandler handle_reply = {},
                                                      bool must_be_logged = false);
  // True if the request was sent in the current session, and its reply has not been processed.
  bool is_request_pending(SessionId session_id, uint64_t sequence) const {
    return session_id == handle_.session_id() && pending_replies_.contains(sequence);
  }
  // Appends a request that has no reply. Has no effect between sessions.
  void post(proto::SessionRequest request) { append_request(std::move(request), {}); }

  // Sends an unlogged query until a leader answers. Fails with kSessionFenced if the session ends.
  // A query that `is_optional` fails with kUnavailable instead of being repeated.
  template <typename Response, typename Request>
  Task<Result<Response>> query(Request request, bool is_optional = false) {
    Backoff backoff = make_backoff();
    Duration timeout = 4 * renewals_.get_answer_timeout();
    for (const uint64_t generation = generation_; is_open_ && generation == generation_;) {
      *request.mutable_session() = handle_;
      co_await pace_query();
      if (generation != generation_) break;
      const Promise<std::optional<Result<Reply<Response>>>> outcome(loop_);
      TaskScope attempt;
      attempt.spawn(call_leader<Response>(request, timeout, &backoff, outcome));
      attempt.spawn(end_with_attachment(outcome));
      auto reply = co_await outcome.wait();
      if (reply && *reply) co_return std::move((*reply)->body);
      if (is_optional)
        co_return make_error(ErrorCode::kUnavailable, "shard_id={} did not answer a query",
                             shard_id_);
      if (!reply) continue;
      if (!is_transient(reply->error())) co_return tl::unexpected(reply->error());
      if (has_error(*reply, ErrorCode::kTimeout)) timeout = std::min(2 * timeout, kMaxCallTimeout);
    }
    co_return make_fenced_error();
  }

  // False while the shard requires a newer cluster map for new chunks.
  bool has_required_map() const { return listener_.get_map_version() >= required_map_version_; }
  // True if a repair waits for the commit of a chunk that was sent under an older cluster map.
  bool has_awaited_chunks() const {
    return chunk_sequences_.get_oldest_map_version().value_or(UINT64_MAX) < required_map_version_;
  }
  // The chunk can be committed only while the element that is appended to `holds` exists.
  proto::ChunkId allocate_chunk_id(std::vector<ChunkSequences::Hold>& holds);

  // Ends the current session, which loses its buffered writes.
  void abandon_session(std::string_view reason);
  // Ends the current session and opens no other.
  Task<> close();

  void handle_events(const proto::SessionEvents& events);
  void handle_new_leader(const Address& address);
  // Has an effect only if the leader is on the server of `address`, while it sets a send interval.
  void suspend_paced_requests(const Address& address, Duration duration);
  void handle_disconnect(const Address& address) { renewals_.handle_disconnect(address); }

  // Null if too many requests already wait for the creators of write-once files. Such a wait has no
  // bound, so these requests must leave slots for the others.
  Semaphore::Permit try_acquire_creator_wait_slot() { return creator_wait_slots_.try_acquire(); }

 private:
  struct PendingReply {
    TimePoint submit_time;
    ReplyHandler handle_reply;
    Promise<Result<proto::OperationReply>> promise;
    const Cancellation* cancellation = nullptr;
    std::unique_ptr<proto::OperationReply> preliminary_reply{};
  };

  struct UnacceptedRequest {
    uint64_t get_sequence() const { return request.sequence(); }

    proto::SessionRequest request;
    Semaphore::Permit credit;
    TimePoint submit_time;
  };

  static constexpr Duration kMaxCallTimeout = 8s;

  // A transient error is reported after the delay of the retry.
  template <typename Response, typename Request, typename Outcome>
  Task<> call_leader(Request request, Duration timeout, Backoff* backoff,
                     Promise<Outcome> outcome) {
    auto reply = co_await leader_.call<Response>(std::move(request), {.timeout = timeout});
    if (!reply && is_transient(reply.error())) co_await sleep_for(loop_, backoff->take_delay());
    outcome.set_value(std::move(reply));
  }
  template <typename Outcome>
  Task<> end_with_attachment(Promise<Outcome> outcome) {
    co_await attachment_ended_.wait();
    outcome.set_value(std::nullopt);
  }

  static bool is_transient(const Error& error);
  tl::unexpected<Error> make_fenced_error() const;
  Backoff make_backoff() const;
  bool was_paused() const;

  Task<> run_sessions();
  Task<> open_session();
  // Returns true if the session has ended, or is not of this certificate's name.
  Task<bool> close_session(proto::CloseSessionRequest request);
  Task<> close_previous_sessions(std::vector<proto::CloseSessionRequest> requests);
  proto::RenewSessionRequest make_renewal(bool is_for_new_leader);
  void handle_renewal(const Address& leader_address, TimePoint send_time,
                      const Result<proto::RenewSessionResponse>& response);
  void extend_lease(TimePoint start_time);
  void connect_to_followers(uint32_t session_count);
  Task<> watch_lease();
  Task<> stop_serving();

  bool can_bypass_stream(const proto::SessionRequest& request) const;
  Task<Result<proto::OperationReply>> submit_with_credit(proto::SessionRequest request,
                                                         ReplyHandler handle_reply,
                                                         bool must_be_logged,
                                                         Semaphore::Permit credit);
  void append_request(proto::SessionRequest request, Semaphore::Permit credit);
  void update_streams(const Address& leader_address, TimePoint renewal_send_time,
                      const proto::RenewSessionResponse& response);
  void set_credits(const proto::SessionCredits& credits);
  Duration get_pacing_delay() const;
  Task<> pace_query();
  void schedule_send(Duration delay);
  void refuse_if_cancelled(proto::SessionRequest& request) const;
  Task<> send_at(TimePoint send_time, bool is_paced);
  void send_requests();
  // Keeps the session from counting as stuck while events or their answers are behind a transfer.
  void report_delayed_answers(proto::RenewSessionRequest& renewal) const;
  void add_outstanding_requests(proto::RenewSessionRequest& renewal);
  proto::SessionRequests make_message() const;
  bool send_message(const proto::SessionRequests& message);
  void drop_accepted_requests(uint64_t accepted_sequence);
  void process_reply(const proto::OperationReply& reply);
  void process_unlogged_reply(const proto::UnloggedReply& unlogged);

  EventLoop& loop_;
  RpcEndpoint& endpoint_;
  const ShardId shard_id_;
  const std::string client_name_;
  const uint64_t mount_id_;
  SessionListener& listener_;
  std::atomic<uint64_t>& incarnation_;  // 0 until the mount has had a session with the shard.
  LeaderClient leader_;
  Counter& lost_session_count_;
  Counter& lease_lapse_count_;
  Counter& request_count_;
  Counter& attachment_count_;

  // The open session or, between sessions, the one that remains to be closed (session_id 0: none).
  proto::SessionHandle handle_;
  bool is_open_ = false;
  bool is_closing_ = false;
  bool is_closed_ = false;
  bool is_previous_session_open_;
  bool may_have_earlier_losses_;
  uint64_t loss_query_generation_ = 0;
  std::optional<Error> refusal_;  // Of the certificate, since the last session ended.
  uint64_t generation_ = 0;

  Duration lease_duration_;
  // True from a renewal until the invalidation that follows `serve_deadline_` starts.
  bool is_serving_ = false;
  TimePoint serve_deadline_;
  TimePoint last_watch_time_;
  std::optional<TimePoint> follower_connection_time_;
  Condition state_changed_;
  Semaphore invalidation_lock_;
  RenewalSender renewals_;

  // The leader that confirmed the last renewal.
  std::optional<Address> stream_address_;
  StreamAttachment attachment_;
  Condition attachment_ended_;
  // A request keeps its credit until the shard has accepted or answered it.
  RequestWindow window_;
  Duration send_interval_{};
  TimePoint last_send_time_;
  TimePoint suspension_end_time_;
  Semaphore query_lock_;
  TimePoint last_query_time_;
  bool has_sent_queries_ = false;
  std::deque<UnacceptedRequest> unaccepted_requests_;
  uint64_t last_request_sequence_ = 0;
  uint64_t sent_request_sequence_ = 0;
  // The last request that a lookup must not overtake.
  uint64_t last_ordered_sequence_ = 0;
  uint64_t last_release_sequence_ = 0;
  UnsequencedLookups unsequenced_lookups_;
  GrantDeclarer grant_declarer_;
  bool is_send_scheduled_ = false;
  TimePoint delayed_send_time_ = TimePoint::max();
  TimePoint batch_deadline_;
  std::map<uint64_t, PendingReply> pending_replies_;
  // Of the changes that wait for the shard to close their session.
  std::multiset<const Cancellation*> fenced_changes_;
  Semaphore request_slots_;
  Semaphore creator_wait_slots_;
  uint64_t processed_event_sequence_ = 0;
  uint64_t acknowledged_event_sequence_ = 0;
  TimePoint acknowledgement_time_;

  ChunkSequences chunk_sequences_;
  uint64_t posted_watermark_ = 1;
  uint64_t required_map_version_ = 0;

  TaskScope tasks_;
};

}  // namespace capfs
