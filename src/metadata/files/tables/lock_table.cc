#include "metadata/files/tables/lock_table.h"

#include <algorithm>
#include <tuple>

#include "metadata/files/tables/lock_scanner.h"
#include "protocol/limits.h"
#include "protocol/range_set.h"

namespace capfs::files {
namespace {

using Lock = proto::FileLock;
using Operation = proto::LockOperation;
using Record = proto::SavedLock;

Result<void> validate_lock(const Lock& lock) {
  const bool is_whole_file = lock.begin() == 0 && lock.end() == kUnboundedEnd;
  if (Lock::Type_IsValid(lock.type()) && lock.begin() < lock.end() &&
      (is_whole_file || !lock.is_flock())) {
    return {};
  }
  return make_error(ErrorCode::kInvalidArgument,
                    "a lock with type={} begin={} end={} is_flock={} is invalid",
                    static_cast<int>(lock.type()), lock.begin(), lock.end(), lock.is_flock());
}

bool has_same_owner(const Record& left, const Record& right) {
  return left.session_id() == right.session_id() && left.lock().owner() == right.lock().owner() &&
         left.lock().is_flock() == right.lock().is_flock();
}

bool overlaps(const Lock& left, const Lock& right) {
  return left.begin() < right.end() && right.begin() < left.end();
}

bool is_conflicting(const Record& held, const Record& request) {
  const Lock& lock = request.lock();
  return overlaps(held.lock(), lock) && held.lock().is_flock() == lock.is_flock() &&
         !has_same_owner(held, request) &&
         (lock.type() == Lock::EXCLUSIVE || held.lock().type() == Lock::EXCLUSIVE);
}

const Record* find_conflict(const std::vector<Record>& held, const Record& request) {
  if (request.lock().type() == Lock::NONE) return nullptr;
  const auto conflict = std::ranges::find_if(
      held, [&](const Record& other) { return is_conflicting(other, request); });
  return conflict == held.end() ? nullptr : &*conflict;
}

bool has_queried_conflict(const std::vector<Record>& held, const Record& request) {
  return std::ranges::any_of(held, [&](const Record& other) {
    return other.session_id() == request.queried_session_id() && is_conflicting(other, request);
  });
}

// True if `request` would remove or downgrade a lock of its owner.
bool weakens_lock(const std::vector<Record>& held, const Record& request) {
  const Lock& lock = request.lock();
  return lock.type() != Lock::EXCLUSIVE && std::ranges::any_of(held, [&](const Record& other) {
           return has_same_owner(other, request) && overlaps(other.lock(), lock) &&
                  other.lock().type() != lock.type();
         });
}

Record make_record(SessionId session_id, uint64_t request_sequence, const Operation& operation) {
  Record record;
  record.set_inode_id(operation.inode_id());
  record.set_session_id(session_id);
  record.set_request_sequence(request_sequence);
  record.set_wait_id(operation.wait_id());
  record.set_is_test(operation.is_test());
  // The copy has no unknown fields.
  const Lock& source = operation.lock();
  Lock& copy = *record.mutable_lock();
  copy.set_type(source.type());
  copy.set_is_flock(source.is_flock());
  copy.set_owner(source.owner());
  copy.set_begin(source.begin());
  copy.set_end(source.end());
  copy.set_process_id(source.process_id());
  return record;
}

Record make_held_record(Record record, uint64_t begin, uint64_t end) {
  record.clear_request_sequence();
  record.clear_wait_id();
  record.clear_queried_session_id();
  record.mutable_lock()->set_begin(begin);
  record.mutable_lock()->set_end(end);
  return record;
}

// True if `request` replaces `held`, or merges with it.
bool is_replaced_by(const Record& held, const Record& request) {
  return has_same_owner(held, request) && held.lock().begin() <= request.lock().end() &&
         request.lock().begin() <= held.lock().end();
}

// Returns the locks that the owner of `request` holds instead of those that it has `replaced`.
std::vector<Record> make_replacements(const std::vector<Record>& replaced, const Record& request) {
  const Lock& lock = request.lock();
  std::vector<Record> replacements;
  uint64_t begin = lock.begin();
  uint64_t end = lock.end();
  for (const Record& held : replaced) {
    const Lock& old_lock = held.lock();
    if (old_lock.type() == lock.type()) {
      begin = std::min(begin, old_lock.begin());
      end = std::max(end, old_lock.end());
      continue;
    }
    if (old_lock.begin() < lock.begin()) {
      replacements.push_back(make_held_record(held, old_lock.begin(), lock.begin()));
    }
    if (old_lock.end() > lock.end()) {
      replacements.push_back(make_held_record(held, lock.end(), old_lock.end()));
    }
  }
  if (lock.type() != Lock::NONE) replacements.push_back(make_held_record(request, begin, end));
  return replacements;
}

using OwnerKey = std::tuple<InodeId, uint64_t, bool>;

OwnerKey make_owner_key(InodeId inode_id, const Lock& lock) {
  return {inode_id, lock.owner(), lock.is_flock()};
}

void add_owners(const std::vector<Record>& records, SessionId session_id,
                std::set<OwnerKey>& owners) {
  for (const Record& record : records) {
    if (record.session_id() != session_id) continue;
    owners.insert(make_owner_key(record.inode_id(), record.lock()));
  }
}

// Erases the records whose element in `locks` is removed.
void erase_removed_records(const std::vector<CompactLock>& locks, std::vector<Record>& records) {
  size_t retained_count = 0;
  for (size_t index = 0; index < records.size(); ++index) {
    if (!locks[index].is_removed()) records[retained_count++].Swap(&records[index]);
  }
  records.resize(retained_count);
}

proto::OperationReply& add_reply(const std::vector<Record>& held, const Record& request,
                                 const Result<void>& result, LockTable::Events& events) {
  proto::OperationReply& reply =
      *events.emplace_back(request.session_id(), proto::SessionEvent()).second.mutable_reply();
  reply.set_request_sequence(request.request_sequence());
  reply.set_inode_id(request.inode_id());
  reply.set_owner_has_locks(std::ranges::any_of(
      held, [&](const Record& other) { return has_same_owner(other, request); }));
  if (!result) {
    reply.set_error_code(static_cast<uint32_t>(result.error().code));
    reply.set_error_message(result.error().message);
  }
  return reply;
}

void add_refusal(const std::vector<Record>& held, const Record& request,
                 LockTable::Events& events) {
  const Record& conflict = *find_conflict(held, request);
  if (!request.is_test()) {
    add_reply(held, request,
              make_error(ErrorCode::kWouldBlock, "inode_id={} is locked by session_id={}",
                         request.inode_id(), conflict.session_id()),
              events);
    return;
  }
  Lock& reported = *add_reply(held, request, {}, events).mutable_conflicting_lock();
  reported = conflict.lock();
  reported.clear_owner();
  if (conflict.session_id() != request.session_id()) reported.clear_process_id();
}

void query_holder(const std::vector<Record>& held, Record& request, LockTable::Events& events) {
  request.set_queried_session_id(find_conflict(held, request)->session_id());
  proto::LockQuery& query =
      *events.emplace_back(request.queried_session_id(), proto::SessionEvent())
           .second.mutable_lock_query();
  query.set_inode_id(request.inode_id());
  query.set_session_id(request.session_id());
  query.set_wait_id(request.wait_id());
}

}  // namespace

void LockTable::add_record(std::vector<Record>& records, Record record) {
  SessionUsage& usage = usage_[record.session_id()];
  ++usage.record_count;
  ++usage.record_counts_by_inode[record.inode_id()];
  records.push_back(std::move(record));
}

void LockTable::uncharge_record(const Record& record) {
  SessionUsage& usage = usage_.at(record.session_id());
  if (--usage.record_counts_by_inode.at(record.inode_id()) == 0) {
    usage.record_counts_by_inode.erase(record.inode_id());
  }
  if (--usage.record_count == 0) usage_.erase(record.session_id());
}

template <typename Predicate>
std::vector<Record> LockTable::extract_records(std::vector<Record>& records, Predicate matches) {
  std::vector<Record> extracted;
  std::erase_if(records, [&](const Record& record) {
    if (!matches(record)) return false;
    uncharge_record(record);
    extracted.push_back(record);
    return true;
  });
  return extracted;
}

LockTable::Events LockTable::execute(SessionId session_id, uint64_t request_sequence,
                                     const Operation& operation) {
  const Record request = make_record(session_id, request_sequence, operation);
  FileLocks& file = files_[operation.inode_id()];
  Events events;
  const Result<void> validity = validate_lock(request.lock());
  const Record* conflict = validity ? find_conflict(file.held, request) : nullptr;
  if (!validity || (operation.is_test() && conflict == nullptr)) {
    add_reply(file.held, request, validity, events);
  } else if (conflict == nullptr) {
    const bool may_unblock = !file.waiting.empty() && weakens_lock(file.held, request);
    const Result<void> result = assign_range(file, request);
    add_reply(file.held, request, result, events);
    if (may_unblock) grant_waiters(file, request.lock().begin(), request.lock().end(), events);
  } else if (operation.queries_holder() && operation.wait_id() != 0 &&
             check_capacity(file.count_records(), session_id, 1)) {
    add_record(file.waiting, request);
    query_holder(file.held, file.waiting.back(), events);
  } else if (operation.wait_id() == 0 || operation.is_test() || operation.queries_holder()) {
    add_refusal(file.held, request, events);
  } else if (const Result<void> capacity = check_capacity(file.count_records(), session_id, 1);
             !capacity) {
    add_reply(file.held, request, capacity, events);
  } else {
    // Otherwise two holders of a shared flock() that both convert it would deadlock.
    const bool has_released =
        request.lock().is_flock() && !extract_records(file.held, [&](const Record& held) {
                                        return has_same_owner(held, request);
                                      }).empty();
    add_record(file.waiting, request);
    if (has_released) grant_waiters(file, 0, kUnboundedEnd, events);
  }
  finish_change(operation.inode_id(), events);
  return events;
}

Result<void> LockTable::assign_range(FileLocks& file, const Record& request) {
  const auto is_replaced = [&](const Record& held) { return is_replaced_by(held, request); };
  std::vector<Record> replaced;
  std::ranges::copy_if(file.held, std::back_inserter(replaced), is_replaced);
  std::vector<Record> replacements = make_replacements(replaced, request);
  if (replacements.size() > replaced.size()) {
    CAPFS_RETURN_IF_ERROR(check_capacity(file.count_records(), request.session_id(),
                                         replacements.size() - replaced.size()));
  }
  extract_records(file.held, is_replaced);
  for (Record& record : replacements) add_record(file.held, std::move(record));
  return {};
}

Result<void> LockTable::check_capacity(size_t file_lock_count, SessionId session_id,
                                       size_t added_count) const {
  const auto usage = usage_.find(session_id);
  const size_t session_lock_count = usage == usage_.end() ? 0 : usage->second.record_count;
  if (session_lock_count + added_count <= kMaxSessionLocks &&
      file_lock_count + added_count <= kMaxFileLocks) {
    return {};
  }
  return make_error(ErrorCode::kNoLocks,
                    "session_lock_count={} (limit {}) or file_lock_count={} (limit {}) is too high",
                    session_lock_count, kMaxSessionLocks, file_lock_count, kMaxFileLocks);
}

// The removed records stay in `file` until the end, so that the scanner's indices remain valid.
void LockTable::grant_waiters(FileLocks& file, uint64_t begin, uint64_t end, Events& events) {
  if (std::ranges::none_of(file.waiting, [&](const Record& waiter) {
        return waiter.lock().begin() < end && begin < waiter.lock().end();
      })) {
    return;
  }
  LockScanner scanner(file.held, file.waiting, begin, end);
  size_t removed_count = 0;
  while (const std::optional<size_t> waiter_index = scanner.take_unblocked_waiter()) {
    const Record& waiter = file.waiting[*waiter_index];
    uncharge_record(waiter);
    ++removed_count;
    const LockScanner::OwnerLocks owner_locks = scanner.find_owner_locks();
    std::vector<Record> replaced;
    replaced.reserve(owner_locks.replaced_indices.size());
    for (const size_t index : owner_locks.replaced_indices) replaced.push_back(file.held[index]);
    std::vector<Record> replacements = make_replacements(replaced, waiter);
    Result<void> result;
    if (!waiter.is_test() && replacements.size() > replaced.size()) {
      result = check_capacity(file.count_records() - removed_count, waiter.session_id(),
                              replacements.size() - replaced.size());
    }
    const bool is_assigned = !waiter.is_test() && result;
    add_reply({}, waiter, result, events).set_owner_has_locks(is_assigned || owner_locks.has_locks);
    if (!is_assigned) continue;
    for (const size_t index : owner_locks.replaced_indices) {
      uncharge_record(file.held[index]);
      scanner.remove_lock(index);
    }
    removed_count += replaced.size();
    for (Record& record : replacements) {
      scanner.add_lock(record);
      add_record(file.held, std::move(record));
    }
    // A downgrade may unblock an earlier waiter.
    if (weakens_lock(replaced, waiter)) scanner.restart_scan(waiter.lock());
  }
  if (removed_count == 0) return;
  erase_removed_records(scanner.get_held_locks(), file.held);
  erase_removed_records(scanner.get_waiting_locks(), file.waiting);
}

LockTable::Events LockTable::cancel_wait(SessionId session_id,
                                         const proto::CancelLockWait& cancellation) {
  FileLocks& file = files_[cancellation.inode_id()];
  Events events;
  for (const Record& waiter : extract_records(file.waiting, [&](const Record& other) {
         return other.session_id() == session_id && other.wait_id() == cancellation.wait_id();
       })) {
    if (waiter.queried_session_id() != 0) {
      add_refusal(file.held, waiter, events);
      continue;
    }
    add_reply(file.held, waiter,
              make_error(ErrorCode::kInterrupted, "wait_id={} was cancelled", waiter.wait_id()),
              events);
  }
  finish_change(cancellation.inode_id(), events);
  return events;
}

LockTable::Events LockTable::answer_query(SessionId session_id, const proto::LockQuery& query) {
  FileLocks& file = files_[query.inode_id()];
  Events events;
  for (const Record& waiter : extract_records(file.waiting, [&](const Record& other) {
         return other.queried_session_id() == session_id &&
                other.session_id() == query.session_id() && other.wait_id() == query.wait_id();
       })) {
    add_refusal(file.held, waiter, events);
  }
  finish_change(query.inode_id(), events);
  return events;
}

LockTable::Events LockTable::remove_session(SessionId session_id) {
  Events events;
  const auto belongs_to_session = [&](const Record& record) {
    return record.session_id() == session_id;
  };
  while (usage_.contains(session_id)) {
    const InodeId inode_id = usage_.at(session_id).record_counts_by_inode.begin()->first;
    FileLocks& file = files_.at(inode_id);
    extract_records(file.waiting, belongs_to_session);
    extract_records(file.held, belongs_to_session);
    grant_waiters(file, 0, kUnboundedEnd, events);
    finish_change(inode_id, events);
  }
  return events;
}

Result<LockTable::Events> LockTable::move_locks(SessionId predecessor_id, SessionId successor_id,
                                                const proto::InheritOperation& operation) {
  const auto count_records = [this](SessionId session_id) {
    const auto usage = usage_.find(session_id);
    return usage == usage_.end() ? 0 : usage->second.record_count;
  };
  std::set<InodeId> inode_ids;
  std::set<OwnerKey> predecessor_owners;
  std::set<OwnerKey> successor_owners;
  std::vector<const proto::InheritOperation::Item*> items;
  for (const proto::InheritOperation::Item& item : operation.items()) {
    const auto file = files_.find(item.inode_id());
    if (!item.has_lock_owner() || file == files_.end()) continue;
    if (inode_ids.insert(item.inode_id()).second) {
      add_owners(file->second.held, predecessor_id, predecessor_owners);
      add_owners(file->second.held, successor_id, successor_owners);
      add_owners(file->second.waiting, successor_id, successor_owners);
    }
    const OwnerKey owner = make_owner_key(item.inode_id(), item.lock_owner());
    if (!predecessor_owners.contains(owner)) continue;
    if (successor_owners.contains(owner) ||
        count_records(predecessor_id) + count_records(successor_id) > kMaxSessionLocks) {
      return make_error(
          ErrorCode::kNoLocks,
          "session_id={} has locks that exclude those of session_id={} on inode_id={}",
          successor_id, predecessor_id, item.inode_id());
    }
    items.push_back(&item);
  }
  Events events;
  for (auto first = items.begin(); first != items.end();) {
    const InodeId inode_id = (*first)->inode_id();
    // The queries that are sent again depend on the state after each owner.
    const bool has_queries =
        std::ranges::any_of(files_.at(inode_id).waiting,
                            [](const Record& waiter) { return waiter.queried_session_id() != 0; });
    const auto last = std::find_if(first + 1, items.end(), [&](const auto* item) {
      return has_queries || item->inode_id() != inode_id;
    });
    move_file_locks(predecessor_id, successor_id, {first, last});
    finish_change(inode_id, events);
    first = last;
  }
  return events;
}

void LockTable::move_file_locks(SessionId predecessor_id, SessionId successor_id,
                                std::span<const proto::InheritOperation::Item* const> items) {
  const InodeId inode_id = items.front()->inode_id();
  std::map<OwnerKey, size_t> ranks;
  for (const auto* item : items) {
    ranks.try_emplace(make_owner_key(inode_id, item->lock_owner()), ranks.size());
  }
  std::vector<Record>& held = files_.at(inode_id).held;
  std::vector<Record> moved = extract_records(held, [&](const Record& record) {
    return record.session_id() == predecessor_id &&
           ranks.contains(make_owner_key(inode_id, record.lock()));
  });
  std::multimap<size_t, Record*> records_by_rank;
  for (Record& record : moved) {
    records_by_rank.emplace(ranks.at(make_owner_key(inode_id, record.lock())), &record);
  }
  for (const auto& [rank, record] : records_by_rank) {
    record->set_session_id(successor_id);
    add_record(held, std::move(*record));
  }
}

void LockTable::finish_change(InodeId inode_id, Events& events) {
  FileLocks& file = files_.at(inode_id);
  for (Record& waiter : file.waiting) {
    if (waiter.queried_session_id() != 0 && !has_queried_conflict(file.held, waiter)) {
      query_holder(file.held, waiter, events);
    }
  }
  if (file.held.empty() && file.waiting.empty()) files_.erase(inode_id);
}

std::span<const Record> LockTable::get_held_locks(InodeId inode_id) const {
  const auto file = files_.find(inode_id);
  return file == files_.end() ? std::span<const Record>() : file->second.held;
}

std::vector<const Record*> LockTable::list_waiting_requests() const {
  std::vector<const Record*> requests;
  for (const auto& [inode_id, file] : files_) {
    for (const Record& request : file.waiting) requests.push_back(&request);
  }
  return requests;
}

SessionId LockTable::find_blocking_session(const Record& request) const {
  const Record* conflict = find_conflict(files_.at(request.inode_id()).held, request);
  return conflict == nullptr ? 0 : conflict->session_id();
}

bool LockTable::is_blocking_others(SessionId session_id) const {
  const auto usage = usage_.find(session_id);
  if (usage == usage_.end()) return false;
  return std::ranges::any_of(usage->second.record_counts_by_inode, [&](const auto& entry) {
    const FileLocks& file = files_.at(entry.first);
    std::vector<Record> own_locks;
    std::ranges::copy_if(file.held, std::back_inserter(own_locks),
                         [&](const Record& held) { return held.session_id() == session_id; });
    return std::ranges::any_of(file.waiting, [&](const Record& request) {
      return request.session_id() != session_id && request.queried_session_id() == 0 &&
             find_conflict(own_locks, request) != nullptr;
    });
  });
}

void LockTable::save(proto::SavedFileState& state) const {
  for (const auto& [inode_id, file] : files_) {
    state.mutable_locks()->Add(file.held.begin(), file.held.end());
    state.mutable_locks()->Add(file.waiting.begin(), file.waiting.end());
  }
}

Result<void> LockTable::load(const proto::SavedFileState& state, const SessionTable& sessions) {
  for (const Record& record : state.locks()) {
    if (!validate_lock(record.lock()) || record.lock().type() == Lock::NONE ||
        sessions.find(record.session_id()) == nullptr) {
      return make_error(ErrorCode::kCorrupt,
                        "a saved lock of session_id={} on inode_id={} is invalid",
                        record.session_id(), record.inode_id());
    }
    FileLocks& file = files_[record.inode_id()];
    add_record(record.wait_id() == 0 ? file.held : file.waiting, record);
  }
  return {};
}

Result<void> LockTable::check_invariants() const {
  for (const auto& [inode_id, file] : files_) {
    const auto has_conflict = [&](const Record& record) {
      return find_conflict(file.held, record) != nullptr;
    };
    if (std::ranges::any_of(file.held, has_conflict) ||
        !std::ranges::all_of(file.waiting, has_conflict)) {
      return make_error(ErrorCode::kCorrupt,
                        "inode_id={} has conflicting locks or a waiter that could run", inode_id);
    }
  }
  return {};
}

}  // namespace capfs::files
