#include "metadata/files/tables/transaction_table.h"

#include <algorithm>
#include <set>

#include "protocol/trash.h"

namespace capfs::files {
namespace {

template <typename Map>
const typename Map::mapped_type* find_value(const Map& values, const typename Map::key_type& key) {
  const auto position = values.find(key);
  return position == values.end() ? nullptr : &position->second;
}

}  // namespace

Result<void> validate_lock_set(const proto::LockSet& lock_set, ShardId shard_id) {
  const std::set<InodeId> inode_ids(lock_set.inode_ids().begin(), lock_set.inode_ids().end());
  bool is_valid = std::max({lock_set.entries_size(), lock_set.inode_ids_size(),
                            lock_set.removed_directory_ids_size(),
                            lock_set.unlinked_file_ids_size()}) <= kMaxLockedRecordCount &&
                  std::cmp_equal(inode_ids.size(), lock_set.inode_ids_size());
  for (const InodeId inode_id : inode_ids) is_valid &= get_shard_id(inode_id) == shard_id;
  for (const InodeId inode_id : lock_set.removed_directory_ids()) {
    is_valid &= inode_ids.contains(inode_id);
  }
  for (const proto::EntryKey& key : lock_set.entries()) {
    is_valid &=
        get_shard_id(key.parent_id()) == shard_id && key.name().size() <= kMaxTrashNameLength;
  }
  if (is_valid) return {};
  return make_error(ErrorCode::kInvalidArgument,
                    "the lock set with entry_count={} inode_count={} is invalid for shard_id={}",
                    lock_set.entries_size(), lock_set.inode_ids_size(), shard_id);
}

TransactionTable::LockKey TransactionTable::make_lock_key(
    const proto::AcquireLockRequest& request) {
  return {request.attempt().shard_id(), request.attempt().nonce(), request.lock_index()};
}

const TransactionTable::Transaction* TransactionTable::find_transaction(Ticket ticket) const {
  return find_value(transactions_, ticket);
}

const TransactionTable::Lock* TransactionTable::find_lock(Ticket ticket) const {
  return find_value(locks_, ticket);
}

const TransactionTable::Lock* TransactionTable::find_lock(
    const proto::AcquireLockRequest& request) const {
  const Ticket* ticket = find_value(tickets_by_key_, make_lock_key(request));
  return ticket == nullptr ? nullptr : find_lock(*ticket);
}

void TransactionTable::put_transaction(Transaction transaction) {
  const Ticket ticket = transaction.ticket();
  transactions_[ticket] = std::move(transaction);
}

void TransactionTable::put_lock(Lock lock) {
  const Ticket ticket = lock.ticket();
  tickets_by_key_[make_lock_key(lock.request())] = ticket;
  if (lock.state() != Lock::WAITING) {
    const proto::LockSet& lock_set = lock.request().lock_set();
    for (const InodeId inode_id : lock_set.inode_ids()) tickets_by_inode_[inode_id] = ticket;
    for (const InodeId name_id : lock.name_ids()) tickets_by_inode_[name_id] = ticket;
    for (const proto::EntryKey& key : lock_set.entries()) {
      tickets_by_entry_[{key.parent_id(), key.name()}] = ticket;
    }
  }
  locks_[ticket] = std::move(lock);
}

TransactionTable::Lock TransactionTable::remove_lock(Ticket ticket) {
  Lock lock = std::move(locks_.at(ticket));
  locks_.erase(ticket);
  tickets_by_key_.erase(make_lock_key(lock.request()));
  if (lock.state() == Lock::WAITING) return lock;
  const proto::LockSet& lock_set = lock.request().lock_set();
  for (const InodeId inode_id : lock_set.inode_ids()) tickets_by_inode_.erase(inode_id);
  for (const InodeId name_id : lock.name_ids()) tickets_by_inode_.erase(name_id);
  for (const proto::EntryKey& key : lock_set.entries()) {
    tickets_by_entry_.erase({key.parent_id(), key.name()});
  }
  return lock;
}

const TransactionTable::Lock* TransactionTable::find_inode_lock(InodeId inode_id) const {
  const Ticket* ticket = find_value(tickets_by_inode_, inode_id);
  return ticket == nullptr ? nullptr : find_lock(*ticket);
}

const TransactionTable::Lock* TransactionTable::find_entry_lock(InodeId parent_id,
                                                                std::string_view name) const {
  if (tickets_by_entry_.empty()) return nullptr;
  const Ticket* ticket = find_value(tickets_by_entry_, {parent_id, std::string(name)});
  return ticket == nullptr ? nullptr : find_lock(*ticket);
}

std::vector<Ticket> TransactionTable::list_frozen_entry_locks(InodeId directory_id) const {
  std::vector<Ticket> tickets;
  for (auto next = tickets_by_entry_.lower_bound({directory_id, ""});
       next != tickets_by_entry_.end() && next->first.first == directory_id; ++next) {
    if (locks_.at(next->second).state() == Lock::FROZEN) tickets.push_back(next->second);
  }
  return tickets;
}

bool TransactionTable::has_entry_lock(InodeId directory_id) const {
  const auto first = tickets_by_entry_.lower_bound({directory_id, ""});
  return first != tickets_by_entry_.end() && first->first.first == directory_id;
}

bool TransactionTable::is_locked(InodeId inode_id) const {
  return tickets_by_inode_.contains(inode_id) || has_entry_lock(inode_id);
}

CapabilityBits TransactionTable::get_locked_bits(InodeId inode_id) const {
  if (tickets_by_inode_.contains(inode_id)) return kAllBits;
  return has_entry_lock(inode_id) ? kList | kCreate : 0;
}

std::optional<InodeId> TransactionTable::find_conflict(const proto::LockSet& lock_set) const {
  for (const InodeId inode_id : lock_set.inode_ids()) {
    if (tickets_by_inode_.contains(inode_id)) return inode_id;
  }
  for (const InodeId inode_id : lock_set.removed_directory_ids()) {
    if (has_entry_lock(inode_id)) return inode_id;
  }
  for (const proto::EntryKey& key : lock_set.entries()) {
    const Lock* parent_lock = find_inode_lock(key.parent_id());
    if (find_entry_lock(key.parent_id(), key.name()) != nullptr ||
        (parent_lock != nullptr &&
         std::ranges::count(parent_lock->request().lock_set().removed_directory_ids(),
                            key.parent_id()) > 0)) {
      return key.parent_id();
    }
  }
  return std::nullopt;
}

void TransactionTable::save(proto::SavedFileState& state) const {
  for (const auto& [ticket, transaction] : transactions_) *state.add_transactions() = transaction;
  for (const auto& [ticket, lock] : locks_) *state.add_transaction_locks() = lock;
}

Result<void> TransactionTable::load(const proto::SavedFileState& state, ShardId shard_id) {
  const auto refuse = [](Ticket ticket) {
    return make_error(ErrorCode::kCorrupt,
                      "the saved transaction or lock with ticket={} is duplicated or invalid",
                      ticket);
  };
  const Ticket last_ticket = state.totals().last_ticket();
  for (const Transaction& transaction : state.transactions()) {
    if (transaction.ticket() > last_ticket || transactions_.contains(transaction.ticket())) {
      return refuse(transaction.ticket());
    }
    put_transaction(transaction);
  }
  for (const Lock& lock : state.transaction_locks()) {
    const proto::LockSet& lock_set = lock.request().lock_set();
    if (lock.ticket() > last_ticket || locks_.contains(lock.ticket()) ||
        find_lock(lock.request()) != nullptr || !Lock::State_IsValid(lock.state()) ||
        !validate_lock_set(lock_set, shard_id) ||
        (lock.state() != Lock::WAITING && find_conflict(lock_set))) {
      return refuse(lock.ticket());
    }
    put_lock(lock);
  }
  return {};
}

void LocalView::record_read(InodeId inode_id, const TransactionTable::Lock* lock) const {
  if (lock != nullptr && lock->state() == TransactionTable::Lock::FROZEN) {
    frozen_inode_id_ = inode_id;
  }
}

Result<proto::Attributes> LocalView::get_inode(InodeId inode_id) const {
  record_read(inode_id, transactions_.find_inode_lock(inode_id));
  return store_.get_inode(inode_id);
}

std::optional<proto::DirectoryEntry> LocalView::find_entry(InodeId parent_id,
                                                           std::string_view name) const {
  record_read(parent_id, transactions_.find_entry_lock(parent_id, name));
  return store_.find_entry(parent_id, name);
}

bool LocalView::has_entries(InodeId directory_id) const {
  if (!transactions_.list_frozen_entry_locks(directory_id).empty()) frozen_inode_id_ = directory_id;
  return store_.has_entries(directory_id);
}

std::optional<proto::DirectoryEntry> LocalView::find_last_version(
    InodeId parent_id, std::string_view trash_name) const {
  // A transaction that adds a version also freezes the original name.
  find_entry(parent_id, get_original_name(trash_name));
  return store_.find_last_version(parent_id, trash_name);
}

bool LocalView::has_trash(InodeId directory_id) const {
  if (!transactions_.list_frozen_entry_locks(directory_id).empty()) frozen_inode_id_ = directory_id;
  return store_.has_trash(directory_id);
}

}  // namespace capfs::files
