#pragma once

#include <map>
#include <optional>

#include "metadata/access/authorizer.h"
#include "metadata/files/subscriptions/feed_table.h"

namespace capfs::files {

// Passes the chunks that writers announce to the subscribers of their files. It logs nothing, and
// writers and subscribers rebuild its state in each term. The constructor's arguments must outlive
// it. See docs/protocol/subscriptions.md.
class SubscriptionServer {
 public:
  SubscriptionServer(ReplicaContext& context, const FileState& state, const SessionLeader& leader,
                     TransactionParticipant& participant, Authorizer& authorizer);

  // Call after each applied command.
  void handle_effects(const CommandEffects& effects);
  void end_term();

  Task<Result<proto::AnnounceChunksResponse>> announce_chunks(RequestContext caller,
                                                              proto::AnnounceChunksRequest request);
  Task<Result<proto::PollSubscriptionResponse>> poll_subscription(
      RequestContext caller, proto::PollSubscriptionRequest request);

 private:
  struct CachedDirectory {
    proto::Attributes attributes;
    TimePoint expiry_time;
  };

  // Exists from the first poll of a term.
  struct Term {
    uint64_t id = 0;
    FeedTable feeds;
    // Polls see the changes up to this one.
    uint64_t published_sequence = 0;
    size_t response_count = 0;  // Since the last publication.
    std::map<InodeId, TimePoint> subscription_expiry_times;
    bool has_new_directory = false;
    std::map<SessionId, TimePoint> notice_expiry_times;
    std::map<InodeId, CachedDirectory> directories;
    TaskScope tasks;
  };

  Result<void> check_term(uint64_t term_id) const;
  void renew_subscription(InodeId inode_id);
  void send_notice(std::optional<ConnectionId> connection_id, proto::SubscriberNotice notice);
  Task<Result<PermissionChain>> read_chain(uint64_t term_id, proto::LinkHint link);
  bool has_subscription(const PermissionChain& chain) const;
  bool has_bit(SessionId session_id, InodeId inode_id, CapabilityBits bit) const;
  // Requires the store.
  void remove_uncommitted_extents(InodeId inode_id, proto::AnnouncedSegment& segment) const;
  // Returns the files whose feeds the subscriber of `request` may read.
  Task<Result<std::vector<InodeId>>> list_readable_feeds(
      const PeerIdentity* peer, const proto::PollSubscriptionRequest* request);
  Task<> run_publications();
  Task<> run_maintenance();
  Task<> finish_feed(InodeId inode_id);

  ReplicaContext& context_;
  const FileState& state_;
  const SessionLeader& leader_;
  RecordReader records_;
  Authorizer& authorizer_;
  Counter& announcement_count_;
  Counter& poll_count_;
  Condition feeds_changed_;
  Condition changes_published_;
  std::unique_ptr<Term> term_;
};

}  // namespace capfs::files
