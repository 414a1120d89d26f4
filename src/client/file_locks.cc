#include "client/file_locks.h"

namespace capfs {
namespace {

constexpr Duration kInterruptionPollInterval = 50ms;
// A holder that does not answer a LockQuery within this time counts as holding its lock.
constexpr Duration kQueryTimeout = 3s;

proto::SessionRequest make_lock_request(InodeId inode_id, const proto::FileLock& lock) {
  proto::SessionRequest request;
  request.mutable_lock()->set_inode_id(inode_id);
  *request.mutable_lock()->mutable_lock() = lock;
  return request;
}

// Later requests of this client follow it in the stream, so nobody waits for the reply.
void post_unlock(const CachedInode& inode, bool is_flock, uint64_t owner) {
  proto::FileLock lock;
  lock.set_is_flock(is_flock);
  lock.set_owner(owner);
  lock.set_end(kUnboundedEnd);
  inode.session.post(make_lock_request(inode.id, lock));
}

void post_wait_cancellation(const CachedInode& inode, uint64_t wait_id) {
  proto::SessionRequest request;
  request.mutable_cancel_lock_wait()->set_inode_id(inode.id);
  request.mutable_cancel_lock_wait()->set_wait_id(wait_id);
  inode.session.post(std::move(request));
}

}  // namespace

Task<Result<std::optional<proto::FileLock>>> FileLocks::test_lock(std::shared_ptr<OpenFile> file,
                                                                  proto::FileLock lock) {
  proto::SessionRequest request = make_lock_request(file->inode->id, lock);
  request.mutable_lock()->set_is_test(true);
  request.mutable_lock()->set_queries_holder(true);
  while (true) {
    request.mutable_lock()->set_wait_id(++last_wait_id_);
    TaskScope cancellation;
    cancellation.spawn(cancel_after_query_timeout(file->inode, last_wait_id_));
    const auto reply = co_await file->inode->session.execute_request(request);
    CAPFS_CO_RETURN_IF_ERROR(file->check_for_lost_locks());
    if (has_error(reply, ErrorCode::kSessionFenced)) continue;
    CAPFS_CO_RETURN_IF_ERROR(reply);
    co_return reply->has_conflicting_lock() ? std::optional(reply->conflicting_lock())
                                            : std::nullopt;
  }
}

Task<Result<void>> FileLocks::set_lock(std::shared_ptr<OpenFile> file, LockRequest request) {
  const CachedInode& inode = *file->inode;
  const proto::FileLock& lock = request.lock;
  const bool is_unlock = lock.type() == proto::FileLock::NONE;
  const OwnerKey key{inode.id, lock.is_flock(), lock.owner()};
  const Cancellation* caller_cancellation = co_await get_cancellation();
  while (true) {
    // An unlock is safe without a lease. A waiting request takes none of the session's slots.
    if (!is_unlock) {
      CAPFS_CO_RETURN_IF_ERROR(co_await inode.session.wait_for_lease());
      CAPFS_CO_RETURN_IF_ERROR(file->check_for_lost_locks());
      CAPFS_CO_RETURN_IF_ERROR(co_await check_not_cancelled());
    }
    const bool may_have_grant = withdraw_cancelled_requests(inode, key);
    if (is_unlock && !may_have_grant && !files_by_owner_.contains(key)) co_return Result<void>();
    proto::SessionRequest message = make_lock_request(inode.id, lock);
    TaskScope cancellation;
    if (!is_unlock) {
      message.mutable_lock()->set_wait_id(++last_wait_id_);
      message.mutable_lock()->set_queries_holder(!request.should_wait);
      cancellation.spawn(request.should_wait
                             ? cancel_when_interrupted(file.get(), &request, last_wait_id_)
                             : cancel_after_query_timeout(file->inode, last_wait_id_));
    }
    const auto unanswered = unanswered_requests_.emplace(
        key, UnansweredRequest{.cancellation = is_unlock ? nullptr : caller_cancellation,
                               .wait_id = message.lock().wait_id(),
                               .is_whole_file_unlock =
                                   is_unlock && lock.begin() == 0 && lock.end() == kUnboundedEnd});
    const auto reply = co_await inode.session.submit_unless_cancelled(
        std::move(message),
        [&](const proto::OperationReply& answer) { record_reply(*file, lock, answer); });
    const bool must_repeat = unanswered_requests_.extract(unanswered).mapped().must_repeat;
    if (has_error(reply, ErrorCode::kSessionFenced)) {
      if (is_unlock) co_return Result<void>();
      continue;
    }
    if (has_error(reply, ErrorCode::kOverloaded)) {
      co_await sleep_for(loop_, kInterruptionPollInterval);
      continue;
    }
    CAPFS_CO_RETURN_IF_ERROR(reply);
    // A repeated unlock could follow the request of another process with the same owner ID.
    if (is_unlock) co_return Result<void>();
    if (must_repeat && !file->is_closed) continue;
    // The shard may have evicted the session since it sent the grant.
    CAPFS_CO_RETURN_IF_ERROR(co_await inode.session.wait_for_lease());
    co_return file->check_for_lost_locks();
  }
}

Task<> FileLocks::cancel_when_interrupted(OpenFile* file, const LockRequest* request,
                                          uint64_t wait_id) {
  do {
    co_await sleep_for(loop_, kInterruptionPollInterval);
  } while (!file->is_closed && !(request->is_interrupted && request->is_interrupted()));
  post_wait_cancellation(*file->inode, wait_id);
}

// It repeats, because a cancellation has no effect while its request still waits for a lease.
Task<> FileLocks::cancel_after_query_timeout(InodePointer inode, uint64_t wait_id) {
  while (true) {
    co_await sleep_for(loop_, kQueryTimeout);
    if (inode->session.has_lease()) post_wait_cancellation(*inode, wait_id);
  }
}

void FileLocks::handle_query(Session& session, const proto::LockQuery& query) {
  tasks_.spawn(answer_query(&session, query));
}

Task<> FileLocks::answer_query(Session* session, proto::LockQuery query) {
  co_await kernel_cache_.wait_for_closes(query.inode_id());
  proto::SessionRequest request;
  *request.mutable_answer_lock_query() = std::move(query);
  session->post(std::move(request));
}

bool FileLocks::withdraw_cancelled_requests(const CachedInode& inode, const OwnerKey& key) {
  bool has_cancelled_request = false;
  const auto [first, last] = unanswered_requests_.equal_range(key);
  for (auto request = first; request != last; ++request) {
    if (request->second.is_whole_file_unlock) has_cancelled_request = false;
    if (!request->second.is_cancelled()) continue;
    has_cancelled_request = true;
    if (const uint64_t wait_id = std::exchange(request->second.wait_id, 0); wait_id != 0) {
      post_wait_cancellation(inode, wait_id);
    }
  }
  return has_cancelled_request;
}

void FileLocks::record_reply(OpenFile& file, const proto::FileLock& lock,
                             const proto::OperationReply& reply) {
  const OwnerKey key{file.inode->id, lock.is_flock(), lock.owner()};
  // A refusal by the authorizer has no `owner_has_locks`. Only a flock() conversion that has waited
  // can fail after it has released a lock.
  const auto error_code = static_cast<ErrorCode>(reply.error_code());
  if (reply.error_code() != 0 && error_code != ErrorCode::kInterrupted &&
      error_code != ErrorCode::kNoLocks) {
    return;
  }
  // Nor has the kInterrupted of a request that was cancelled before it reached the lock table,
  // which sets `inode_id` in each of its replies.
  if (reply.error_code() != 0 && reply.inode_id() == 0) return;
  if (!reply.owner_has_locks()) {
    remove_owner(key);
  } else if (reply.error_code() == 0 && lock.type() != proto::FileLock::NONE) {
    add_owner(file, {lock.owner(), lock.is_flock()});
  }
}

void FileLocks::add_owner(OpenFile& file, LockOwner owner) {
  const OwnerKey key(file.inode->id, owner.is_flock, owner.id);
  files_by_owner_[key].insert(&file);
  owners_by_file_[&file].insert(key);
  if (file.is_closed) handle_close(file);
}

void FileLocks::remove_owner(const OwnerKey& key) {
  const auto owner = files_by_owner_.extract(key);
  if (!owner) return;
  for (const OpenFile* file : owner.mapped()) {
    std::set<OwnerKey>& keys = owners_by_file_.at(file);
    keys.erase(key);
    if (keys.empty()) owners_by_file_.erase(file);
  }
}

std::vector<LockOwner> FileLocks::list_owners(OpenFile& file) const {
  std::vector<LockOwner> owners;
  const auto keys = owners_by_file_.find(&file);
  if (keys == owners_by_file_.end()) return owners;
  for (const auto& [inode_id, is_flock, owner] : keys->second) owners.push_back({owner, is_flock});
  return owners;
}

bool FileLocks::has_locks(InodeId inode_id) const {
  for (auto request = unanswered_requests_.lower_bound({inode_id, false, 0});
       request != unanswered_requests_.end() && std::get<0>(request->first) == inode_id;
       ++request) {
    if (request->second.is_cancelled()) return true;
  }
  const auto first = files_by_owner_.lower_bound({inode_id, false, 0});
  return first != files_by_owner_.end() && std::get<0>(first->first) == inode_id;
}

void FileLocks::handle_close(OpenFile& file) {
  file.is_closed = true;
  const auto keys = owners_by_file_.extract(&file);
  if (!keys) return;
  for (const OwnerKey& key : keys.mapped()) {
    const auto entry = files_by_owner_.find(key);
    entry->second.erase(&file);
    if (!entry->second.empty()) continue;
    const auto [inode_id, is_flock, owner] = entry->first;
    post_unlock(*file.inode, is_flock, owner);
    const auto [first, last] = unanswered_requests_.equal_range(entry->first);
    for (auto request = first; request != last; ++request) request->second.must_repeat = true;
    files_by_owner_.erase(entry);
  }
}

void FileLocks::handle_session_end(ShardId shard_id) {
  std::erase_if(owners_by_file_, [shard_id](const auto& entry) {
    return get_shard_id(std::get<0>(*entry.second.begin())) == shard_id;
  });
  std::erase_if(files_by_owner_, [shard_id](const auto& entry) {
    if (get_shard_id(std::get<0>(entry.first)) != shard_id) return false;
    for (OpenFile* file : entry.second) file->has_lost_lock = true;
    return true;
  });
}

}  // namespace capfs
