#pragma once

#include <deque>
#include <map>

#include "metadata/access/subtree_checker.h"
#include "protocol/access.pb.h"

namespace capfs::files {

// Enforces the AccessScope of certificates on a shard's leader, before a request is proposed, and
// serves CheckSessionRequest and ResolveDirectoryRequest. The constructor's arguments must outlive
// it. See docs/security.md.
class Authorizer {
 public:
  Authorizer(ReplicaContext& context, const FileState& state, SessionLeader& leader,
             TransactionParticipant& participant);

  // Passes `message` to the SessionLeader, in arrival order, and at once if the sender has no
  // restriction. A refused operation is replaced by its error, which keeps the stream in sequence.
  void receive_requests(const RequestContext& sender, proto::SessionRequests message);
  // Reports as progressing the inodes for which an answer of the session waits here, so
  // that the leader's own delay does not make the session stuck.
  void add_delayed_answers(proto::RenewSessionRequest& renewal) const;
  // For queries. Fails with kPermissionDenied, kStaleInode or kOverloaded.
  Task<Result<void>> check_directory(const PeerIdentity& peer, InodeId directory_id) {
    return subtrees_.check_directory(peer.scope.subtree, directory_id);
  }
  // The same for a file. A session that still has kRead may read it, wherever it is.
  Task<Result<void>> check_file_query(const AccessScope* scope, SessionId session_id,
                                      InodeId inode_id);

 private:
  struct QueuedMessage {
    RequestContext sender;
    proto::SessionRequests message;
    size_t charged_bytes = 0;
    std::vector<InodeId> answered_inode_ids;
  };
  struct SessionQueue {
    std::deque<QueuedMessage> messages;
    size_t charged_bytes = 0;
  };

  Task<> drain_queue(SessionId session_id);
  Task<> authorize_message(const RequestContext* sender, proto::SessionRequests message);
  // True if the session has requests before `sequence` that are not applied yet.
  bool has_unapplied_predecessor(SessionId session_id, uint64_t sequence) const;
  Task<Result<void>> authorize_request(const AccessScope* scope, SessionId session_id,
                                       proto::SessionRequest* request);
  // These fail with kStaleInode or kOverloaded unless a recorded or hinted link of `file`, or its
  // last link before its removal, is in the subtree.
  Task<Result<void>> check_links(const AccessScope* scope, const proto::Attributes* file,
                                 const proto::SessionRequest* request);
  Task<Result<void>> check_last_link(const AccessScope* scope, const proto::Attributes* file);
  Task<Result<void>> check_restore(const AccessScope* scope, const proto::SessionRequest* request);
  Task<Result<void>> check_inode(const AccessScope* scope, SessionId session_id, InodeId inode_id,
                                 proto::SessionRequest* request);
  Task<Result<Reply<proto::CheckSessionResponse>>> check_session(
      RequestContext caller, proto::CheckSessionRequest request);
  Task<Result<Reply<proto::ResolveDirectoryResponse>>> resolve_directory(
      RequestContext caller, proto::ResolveDirectoryRequest request);

  ReplicaContext& context_;
  const FileState& state_;
  SessionLeader& leader_;
  RecordReader records_;
  SubtreeChecker subtrees_;
  Counter& refusal_count_;
  std::map<SessionId, SessionQueue> queues_;  // A queue exists while its drain_queue() runs.
  size_t charged_bytes_ = 0;
  TaskScope tasks_;
};

}  // namespace capfs::files
