#pragma once

#include <deque>
#include <functional>
#include <vector>

#include "base/async.h"
#include "metadata/files/leader/credit_policy.h"
#include "metadata/files/leader/file_metrics.h"
#include "metadata/files/leader/name_filter_server.h"
#include "metadata/files/leader/unlogged_holders.h"
#include "metadata/replica/replicated_service.h"

namespace capfs::files {

// Serves the unsequenced lookups of one term of leadership. It answers from the applied state those
// that fail or have an unlogged grant, and passes the others to the log. It works in short slices,
// so that renewals and Raft messages do not wait behind a flood. See docs/protocol/lookups.md.
class LookupServer {
 public:
  struct Handlers {
    std::function<void(const Session&, proto::SessionRequest)> log_lookup;
    std::function<void(SessionId, proto::UnloggedReply)> send_reply;
  };

  // The referenced objects must outlive it.
  LookupServer(ReplicaContext& context, const FileState& state, FileMetrics& metrics,
               NameFilterServer& name_filters, CreditPolicy& credits, Handlers handlers);

  // Returns false, and drops `request`, if the queue is full or `request` is too large.
  bool add_lookup(SessionId session_id, proto::SessionRequest request);
  // Returns how long a lookup that is added now waits for its examination.
  Duration estimate_wait() const;
  UnloggedHolders& get_holders() { return holders_; }

 private:
  using Reply = std::pair<SessionId, proto::UnloggedReply>;

  Task<> serve_queued_lookups();
  void serve_slice(size_t lookup_count);
  void serve_lookup(const Session& session, proto::SessionRequest request);
  bool grant_unlogged(const Session& session, const proto::SessionRequest& request);
  bool can_fail_unlogged(const Session& session, const proto::SessionRequest& request) const;
  Task<> send_after_confirmation(std::vector<Reply> replies);

  ReplicaContext& context_;
  const FileState& state_;
  FileMetrics& metrics_;
  NameFilterServer& name_filters_;
  CreditPolicy& credits_;
  Handlers handlers_;
  UnloggedHolders holders_;
  std::deque<std::pair<SessionId, proto::SessionRequest>> queued_lookups_;
  // Of the current slice.
  std::vector<Reply> unconfirmed_replies_;
  // Of all slices.
  size_t unconfirmed_count_ = 0;
  Condition lookups_queued_;
  TaskScope tasks_;
};

}  // namespace capfs::files
