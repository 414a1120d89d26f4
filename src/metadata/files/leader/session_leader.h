#pragma once

#include <optional>

#include "base/async.h"
#include "metadata/files/leader/event_sender.h"
#include "metadata/files/leader/file_metrics.h"
#include "metadata/files/leader/lease_handover.h"
#include "metadata/files/leader/lease_tracker.h"
#include "metadata/files/leader/lookup_server.h"
#include "metadata/files/leader/proposal_queue.h"
#include "metadata/files/leader/renewal_relay.h"
#include "metadata/files/leader/revoke_timer.h"
#include "metadata/files/leader/session_quota.h"
#include "metadata/files/state_machine/file_state.h"
#include "metadata/replica/replicated_service.h"
#include "metadata/topology/data_server_survey.h"

namespace capfs::files {

// The leader's side of the sessions: it proposes their requests, sends their events and times
// their leases. It never changes `state`, and loses only what clients resend when its term ends.
// The constructor's arguments must outlive it. Calls fail with kNotLeader outside a term.
class SessionLeader {
 public:
  using RequestHandler = std::function<void(const RequestContext&, proto::SessionRequests)>;

  // `admit_requests` gets the requests of a renewal, and passes them to receive_requests().
  SessionLeader(ReplicaContext& context, const FileState& state, FileMetrics& metrics,
                NameFilterServer& name_filters, RequestHandler admit_requests);

  void start_term();
  void end_term();
  // Suspends the paced requests to this server for the election, at most once per lease.
  void handle_overdue_leader();
  // Starts the timers of new sessions and events, and forgets the ended sessions. Idempotent.
  void track_sessions(const CommandEffects& effects);
  // Call after each applied command.
  void handle_effects(const CommandEffects& effects, Duration apply_duration);

  // True if the shard refuses its first session because no server has the creation token.
  Task<bool> lacks_creation_token();
  // Call for each OpenSessionRequest, also if it is refused, and also outside a term.
  void record_opening(uint64_t key, ConnectionId connection_id);
  Task<Result<proto::OpenSessionResponse>> open_session(RequestContext context,
                                                        proto::OpenSessionRequest request);
  Task<Result<proto::RenewSessionResponse>> renew_session(RequestContext context,
                                                          proto::RenewSessionRequest request);
  Task<Result<proto::CloseSessionResponse>> close_session(RequestContext context,
                                                          proto::CloseSessionRequest request);
  Task<Result<proto::RequireClusterMapResponse>> require_cluster_map(
      RequestContext context, proto::RequireClusterMapRequest request);
  void receive_requests(const RequestContext& context, proto::SessionRequests message);

  // Every renewal reports these from now on.
  void set_exhausted_quotas(std::vector<InodeId> quota_ids) {
    exhausted_quota_ids_ = std::move(quota_ids);
  }

  // While they are suspended, steps stay queued, and renewals continue.
  void suspend_proposals(bool is_suspended);
  bool has_unapplied_commands() const { return term_ && term_->proposals.has_unapplied_commands(); }

  // Lets an open session's lease run out. Returns false if it was not renewable.
  bool stop_renewals(SessionId session_id);

  // The connection of the session's last renewal in this term.
  std::optional<ConnectionId> find_connection(SessionId session_id) const {
    return term_ ? term_->events.find_connection(session_id) : std::nullopt;
  }
  std::vector<SessionId> list_unlogged_holders(InodeId inode_id) const {
    return term_ ? term_->lookups->get_holders().list_holders(inode_id) : std::vector<SessionId>();
  }
  std::optional<std::vector<InodeId>> list_unlogged_grants(SessionId session_id) const {
    return term_ ? term_->lookups->get_holders().list_grants(session_id) : std::nullopt;
  }
  // Requires an open session.
  Duration get_remaining_lease(SessionId session_id) const {
    return term_ ? term_->leases.get_remaining_lease(session_id) : 0s;
  }

  // Queues a step of a transaction. It is applied unless the term ends first. Fails with kNotLeader
  // or kOverloaded.
  Result<void> queue_step(const proto::FileCommand::Step& step);

  bool is_overloaded() const {
    return term_ && (term_->credits.is_withholding_credits() || term_->leases.are_renewals_late());
  }

  Result<void> check_leading() const;
  // Fails with kNotLeader or kSessionFenced. An old leader does not know the newest sessions, so
  // report kSessionFenced only after confirming the leadership.
  Result<const Session*> authenticate(const PeerIdentity& peer,
                                      const proto::SessionHandle& handle) const;
  // Searches the applied state, also on a follower. Returns null if `peer` has no such session.
  const Session* find_own_session(const PeerIdentity& peer,
                                  const proto::SessionHandle& handle) const;

 private:
  struct Term {
    LeaseTracker leases;
    ProposalQueue proposals;
    EventSender events;
    CreditPolicy credits;
    SessionQuota quota;
    // When the latest successful confirmation of the leadership began, and the latest of all.
    TimePoint confirmed_time = TimePoint::min();
    TimePoint confirmation_start_time;
    // The last event of each session for which a timer was considered.
    absl::flat_hash_map<SessionId, uint64_t> timed_sequences;
    std::unique_ptr<LookupServer> lookups;
  };

  Task<> run_lease_timer();
  Task<> run_proposals();
  Task<> run_event_delivery();
  void send_election_notices(Duration suspension);
  void postpone_disconnected_sessions();
  void maintain_relays();
  void queue_evictions();
  LookupServer::Handlers make_lookup_handlers();
  void count_admission(ProposalQueue::Admission admission);
  Task<Result<void>> confirm_term();
  Task<> refresh_confirmation();
  // Returns the age of a recent confirmation, if there is one.
  std::optional<Duration> reuse_confirmation();
  void update_credits();
  void wake_senders();
  // Returns false if the client should renew, because something before `message` is missing.
  bool queue_requests(const Session& session, proto::SessionRequests message);
  Duration get_max_lease_duration(const Session& session) const;
  proto::RenewSessionResponse make_renewal_response(const Session& session) const;
  void track_session(const Session& session);
  // Waits until `is_done`, which is tested after each applied opening or end of a session. Fails
  // with kNotLeader or kTimeout.
  Task<Result<void>> wait_for_sessions(std::function<bool()> is_done);

  ReplicaContext& context_;
  const FileState& state_;
  const SessionTable& sessions_;
  FileMetrics& metrics_;
  NameFilterServer& name_filters_;
  RequestHandler admit_requests_;
  RevokeTimer revoke_timer_;
  FirstSessionGuard first_session_guard_{context_};
  Duration lease_duration_;
  RenewalRelay renewal_relay_;
  LeaseHandover lease_handover_{context_};
  std::optional<Term> term_;
  bool are_proposals_suspended_ = false;
  TimePoint term_end_time_ = TimePoint::min();
  TimePoint overdue_notice_time_ = TimePoint::min();
  uint64_t ended_term_count_ = 0;
  std::vector<InodeId> exhausted_quota_ids_;
  Condition term_started_;
  Condition proposals_queued_;
  Condition events_scheduled_;
  Condition sessions_changed_;
  TaskScope tasks_;
};

}  // namespace capfs::files
