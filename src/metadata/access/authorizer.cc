#include "metadata/access/authorizer.h"

#include <sys/stat.h>

#include <ranges>

#include "metadata/access/root_squash.h"
#include "protocol/request_access.h"
#include "protocol/session_limits.h"
#include "protocol/trash.h"

namespace capfs::files {
namespace {

// A message beyond either limit is dropped, and the client resends it.
constexpr size_t kMaxQueuedBytes = 256 * kMiB;
constexpr size_t kMaxSessionQueuedBytes = 16 * kMiB;
constexpr size_t kRequestOverheadBytes = 256;
// Keeps a refused lookup below the size at which the LookupServer drops one.
constexpr size_t kMaxRefusalMessageSize = 512;
constexpr Duration kPredecessorTimeout = 250ms;
constexpr Duration kPredecessorPollInterval = 1ms;

// This code makes the kernel look the path up again.
tl::unexpected<Error> make_file_refusal(const AccessScope& scope, const proto::Attributes& file) {
  return make_error(ErrorCode::kStaleInode, "inode_id={} has no known link in the {}",
                    file.inode_id(), scope.format());
}

// Returns the inodes whose revoke or attribute query may wait for a request in `message`.
std::vector<InodeId> list_answered_inodes(const proto::SessionRequests& message) {
  std::vector<InodeId> inode_ids;
  for (const proto::SessionRequest& request : message.requests()) {
    for (const InodeId inode_id :
         {request.acknowledge_revoke().inode_id(), request.answer_attribute_query().inode_id(),
          request.create().batched_inode_id() != 0 ? request.create().parent_id() : 0}) {
      if (inode_id != 0) inode_ids.push_back(inode_id);
    }
  }
  return inode_ids;
}

}  // namespace

Authorizer::Authorizer(ReplicaContext& context, const FileState& state, SessionLeader& leader,
                       TransactionParticipant& participant)
    : context_(context),
      state_(state),
      leader_(leader),
      records_(context, participant),
      subtrees_(context.get_loop(), records_),
      refusal_count_(context.get_metrics().add_counter(
          "capfs_shard_unauthorized_requests_total",
          "Requests refused for a subtree or read-only restriction",
          {{"shard", std::to_string(context.get_shard_id())}})) {
  RpcEndpoint& endpoint = context.get_endpoint();
  endpoint.register_call_handler<proto::CheckSessionRequest, proto::CheckSessionResponse>(
      {Role::kServer}, std::bind_front(&Authorizer::check_session, this));
  endpoint.register_call_handler<proto::ResolveDirectoryRequest, proto::ResolveDirectoryResponse>(
      kAllRoles, std::bind_front(&Authorizer::resolve_directory, this));
}

void Authorizer::receive_requests(const RequestContext& sender, proto::SessionRequests message) {
  if (!sender.peer.scope.is_restricted()) {
    leader_.receive_requests(sender, std::move(message));
    return;
  }
  if (!leader_.authenticate(sender.peer, message.session())) {
    // The leader answers with a hint to renew.
    message.clear_requests();
    leader_.receive_requests(sender, std::move(message));
    return;
  }
  if (charged_bytes_ >= kMaxQueuedBytes) return;
  const SessionId session_id = message.session().session_id();
  const auto [entry, is_new] = queues_.try_emplace(session_id);
  SessionQueue& queue = entry->second;
  if (queue.charged_bytes >= kMaxSessionQueuedBytes) return;
  const size_t charged_bytes =
      message.ByteSizeLong() + ((message.requests_size() + 1) * kRequestOverheadBytes);
  std::vector<InodeId> answered_inode_ids = list_answered_inodes(message);
  queue.messages.push_back({{.connection_id = sender.connection_id, .peer = sender.peer},
                            std::move(message),
                            charged_bytes,
                            std::move(answered_inode_ids)});
  queue.charged_bytes += charged_bytes;
  charged_bytes_ += charged_bytes;
  if (is_new) tasks_.spawn(drain_queue(session_id));
}

void Authorizer::add_delayed_answers(proto::RenewSessionRequest& renewal) const {
  const auto queue = queues_.find(renewal.session().session_id());
  if (queue == queues_.end()) return;
  for (const QueuedMessage& queued : queue->second.messages) {
    renewal.mutable_progressing_inode_ids()->Add(queued.answered_inode_ids.begin(),
                                                 queued.answered_inode_ids.end());
  }
}

Task<> Authorizer::drain_queue(SessionId session_id) {
  SessionQueue& queue = queues_.at(session_id);
  for (; !queue.messages.empty(); queue.messages.pop_front()) {
    QueuedMessage& queued = queue.messages.front();
    co_await authorize_message(&queued.sender, std::move(queued.message));
    queue.charged_bytes -= queued.charged_bytes;
    charged_bytes_ -= queued.charged_bytes;
  }
  queues_.erase(session_id);
}

Task<> Authorizer::authorize_message(const RequestContext* sender, proto::SessionRequests message) {
  const SessionId session_id = message.session().session_id();
  google::protobuf::RepeatedPtrField<proto::SessionRequest> requests;
  requests.Swap(message.mutable_requests());
  // The message counts as received only with its last part.
  const uint64_t message_number = message.message_number();
  message.clear_message_number();
  for (proto::SessionRequest& request : requests) {
    const auto may_depend_on_predecessor = [&] {
      return !request.has_lookup() && has_unapplied_predecessor(session_id, request.sequence());
    };
    const bool had_predecessor = may_depend_on_predecessor();
    Result<void> result = co_await authorize_request(&sender->peer.scope, session_id, &request);
    // An earlier request of the stream may create or pin the inode.
    if (has_error(result, ErrorCode::kStaleInode) && had_predecessor) {
      leader_.receive_requests(*sender, message);
      message.clear_requests();
      const TimePoint deadline = context_.get_loop().get_time() + kPredecessorTimeout;
      while (may_depend_on_predecessor() && context_.get_loop().get_time() < deadline) {
        co_await sleep_for(context_.get_loop(), kPredecessorPollInterval);
      }
      // The client resends the remaining requests.
      if (may_depend_on_predecessor()) co_return;
      result = co_await authorize_request(&sender->peer.scope, session_id, &request);
    }
    request.clear_link_hints();
    if (!result) {
      if (!has_error(result, ErrorCode::kOverloaded)) refusal_count_.Increment();
      request.mutable_refusal()->set_error_code(static_cast<uint32_t>(result.error().code));
      request.mutable_refusal()->set_error_message(
          result.error().message.substr(0, kMaxRefusalMessageSize));
    }
    *message.add_requests() = std::move(request);
  }
  message.set_message_number(message_number);
  leader_.receive_requests(*sender, std::move(message));
}

bool Authorizer::has_unapplied_predecessor(SessionId session_id, uint64_t sequence) const {
  const Session* session = state_.get_tables().sessions.find(session_id);
  return session != nullptr && sequence > session->accepted_request_sequence + 1;
}

Task<Result<void>> Authorizer::authorize_request(const AccessScope* scope, SessionId session_id,
                                                 proto::SessionRequest* request) {
  const std::optional<RequestAccess> access = get_request_access(*request);
  if (!access || (access->is_write && scope->is_read_only)) {
    co_return make_error(ErrorCode::kPermissionDenied,
                         "operation={} is not allowed for a certificate with {}",
                         static_cast<int>(request->operation_case()), scope->format());
  }
  if (!scope->subtree.empty()) {
    for (const RequestAccess::Entry& entry : access->entries) {
      CAPFS_CO_RETURN_IF_ERROR(co_await subtrees_.check_directory(scope->subtree, entry.parent_id));
    }
    for (const InodeId inode_id : access->inode_ids) {
      CAPFS_CO_RETURN_IF_ERROR(co_await check_inode(scope, session_id, inode_id, request));
    }
    if (request->has_trash() && request->trash().action() == proto::TrashOperation::RESTORE) {
      CAPFS_CO_RETURN_IF_ERROR(co_await check_restore(scope, request));
    }
  }
  if (access->is_write && scope->squashes_root) apply_root_squash(*request);
  co_return {};
}

Task<Result<void>> Authorizer::check_links(const AccessScope* scope, const proto::Attributes* file,
                                           const proto::SessionRequest* request) {
  Result<void> refusal = make_file_refusal(*scope, *file);
  for (const proto::LinkRecord::Link& link : file->link_record().links()) {
    const Result<void> access =
        co_await subtrees_.check_directory(scope->subtree, link.parent_id());
    if (access) co_return {};
    if (has_error(access, ErrorCode::kOverloaded)) refusal = access;
  }
  size_t hint_count = 0;
  for (const proto::LinkHint& hint : request->link_hints()) {
    if (hint.inode_id() != file->inode_id() || ++hint_count > kMaxLinkHintCount) continue;
    const Result<void> access =
        co_await subtrees_.check_directory(scope->subtree, hint.parent_id());
    if (!access) {
      if (!has_error(refusal, ErrorCode::kOverloaded)) refusal = access;
      continue;
    }
    CAPFS_CO_ASSIGN_OR_RETURN(const auto entry,
                              co_await records_.read_entry(hint.parent_id(), hint.name()));
    if (entry.inode_id() == file->inode_id() && !entry.has_trash()) co_return {};
  }
  co_return refusal;
}

Task<Result<void>> Authorizer::check_last_link(const AccessScope* scope,
                                               const proto::Attributes* file) {
  const proto::LinkRecord& record = file->link_record();
  // It was removed before format version 7.
  if (record.last_parent_id() == 0) co_return {};
  Result<void> access = co_await subtrees_.check_directory(scope->subtree, record.last_parent_id());
  // A removed directory was inside if its nearest remaining ancestor is.
  for (const InodeId ancestor_id : std::views::reverse(record.last_ancestor_ids())) {
    if (!has_error(access, ErrorCode::kStaleInode)) break;
    access = co_await subtrees_.check_directory(scope->subtree, ancestor_id);
  }
  if (access || has_error(access, ErrorCode::kOverloaded)) co_return access;
  co_return make_file_refusal(*scope, *file);
}

// A pin authorizes nothing by itself, because the file may have left the subtree since.
Task<Result<void>> Authorizer::check_inode(const AccessScope* scope, SessionId session_id,
                                           InodeId inode_id, proto::SessionRequest* request) {
  CAPFS_CO_ASSIGN_OR_RETURN(const auto inode, co_await records_.read_inode(inode_id));
  if (S_ISDIR(inode.mode())) co_return co_await subtrees_.check_directory(scope->subtree, inode_id);
  proto::SessionRequest::AuthorizedFile& file = *request->add_authorized_files();
  file.set_inode_id(inode_id);
  file.set_lost_link_count(inode.link_record().lost_link_count());
  // A new daemon knows no link of the file that its predecessor had synced.
  if (const Session* session = state_.get_tables().sessions.find(session_id);
      session != nullptr && inode.lost_session_id() != 0 &&
      request->recover().synced_session_id() == inode.lost_session_id() &&
      std::ranges::count(inode.lost_mount_ids(), session->identity.mount_id()) > 0) {
    co_return {};
  }
  if (count_visible_links(inode) > 0) co_return co_await check_links(scope, &inode, request);
  if (request->has_link() || !state_.get_tables().capabilities.find_holder(session_id, inode_id)) {
    co_return make_file_refusal(*scope, inode);
  }
  co_return co_await check_last_link(scope, &inode);
}

// A restore adds a link, so the file must not have left the subtree through another one.
Task<Result<void>> Authorizer::check_restore(const AccessScope* scope,
                                             const proto::SessionRequest* request) {
  CAPFS_CO_ASSIGN_OR_RETURN(
      const auto entry,
      co_await records_.read_entry(request->trash().parent_id(), request->trash().name()));
  if (entry.inode_id() == 0)
    co_return make_error(ErrorCode::kNotFound, "the trash entry is absent");
  if (S_ISDIR(entry.type())) co_return {};
  CAPFS_CO_ASSIGN_OR_RETURN(const auto file, co_await records_.read_inode(entry.inode_id()));
  const Result<void> access =
      co_await (count_visible_links(file) > 0 ? check_links(scope, &file, request)
                                              : check_last_link(scope, &file));
  if (access || has_error(access, ErrorCode::kOverloaded)) co_return access;
  // An unrecorded link proves nothing. kNotPermitted makes the client search for it, as a hint.
  const bool has_unrecorded_link =
      std::cmp_less(file.link_record().links_size(), count_visible_links(file));
  co_return make_error(
      has_unrecorded_link ? ErrorCode::kNotPermitted : ErrorCode::kPermissionDenied, "{}",
      access.error().message);
}

Task<Result<void>> Authorizer::check_file_query(const AccessScope* scope, SessionId session_id,
                                                InodeId inode_id) {
  const auto holder = state_.get_tables().capabilities.find_holder(session_id, inode_id);
  if (!holder || has_bits(holder->bits, kRead)) co_return {};
  CAPFS_CO_ASSIGN_OR_RETURN(const auto file, co_await records_.read_inode(inode_id));
  // A query has no hints, which a file from before format version 7 would need.
  if (!file.has_link_record()) co_return {};
  proto::SessionRequest request;
  co_return co_await check_inode(scope, session_id, inode_id, &request);
}

Task<Result<Reply<proto::CheckSessionResponse>>> Authorizer::check_session(
    RequestContext /*caller*/, proto::CheckSessionRequest request) {
  const PeerIdentity owner{.name = request.peer_name()};
  // A follower also confirms, because the data server may not reach the leader.
  if (leader_.find_own_session(owner, request.session()) == nullptr) {
    CAPFS_CO_RETURN_IF_ERROR(co_await context_.confirm_leadership());
    CAPFS_CO_RETURN_IF_ERROR(leader_.authenticate(owner, request.session()));
  }
  co_return Reply<proto::CheckSessionResponse>();
}

Task<Result<Reply<proto::ResolveDirectoryResponse>>> Authorizer::resolve_directory(
    RequestContext caller, proto::ResolveDirectoryRequest request) {
  CAPFS_CO_ASSIGN_OR_RETURN(const std::string path, normalize_path(request.path()));
  if (!caller.peer.scope.contains_path(path)) {
    refusal_count_.Increment();
    co_return make_error(ErrorCode::kPermissionDenied, "the path is outside the certificate's {}",
                         caller.peer.scope.format());
  }
  CAPFS_CO_RETURN_IF_ERROR(co_await context_.confirm_leadership());
  CAPFS_CO_ASSIGN_OR_RETURN(const InodeId inode_id, co_await subtrees_.resolve_directory(path));
  Reply<proto::ResolveDirectoryResponse> reply;
  reply.body.set_inode_id(inode_id);
  co_return reply;
}

}  // namespace capfs::files
