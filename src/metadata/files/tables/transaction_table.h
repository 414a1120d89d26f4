#pragma once

#include <map>
#include <optional>
#include <tuple>

#include "metadata/files/namespace/operation_plan.h"
#include "metadata/files/tables/capability_table.h"

namespace capfs::files {

// The lock of this ID on the root shard serializes the moves of directories. No inode has it.
inline constexpr InodeId kMoveLockId = 0;
// Per coordinating shard. Further requests fail with kOverloaded.
inline constexpr size_t kMaxTransactionCount = 4096;
// The entries, and the inodes, of one lock. Only a purge locks more than three.
inline constexpr int kMaxLockedRecordCount = 128;

// Fails with kInvalidArgument unless `lock_set` is small, has no duplicate and is on `shard_id`.
Result<void> validate_lock_set(const proto::LockSet& lock_set, ShardId shard_id);

// The transactions that a shard coordinates, and the locks that it keeps for any coordinator, both
// by ticket. A lock is waiting, granted or frozen. A waiting one is also in the WaitQueue and
// excludes nothing. No two of the others conflict. References stay valid until the removal.
class TransactionTable {
 public:
  using Lock = proto::SavedTransactionLock;
  using Transaction = proto::SavedTransaction;

  const std::map<Ticket, Transaction>& get_transactions() const { return transactions_; }
  // Return null if there is none.
  const Transaction* find_transaction(Ticket ticket) const;
  const Lock* find_lock(Ticket ticket) const;
  const Lock* find_lock(const proto::AcquireLockRequest& request) const;

  // Both add or replace.
  void put_transaction(Transaction transaction);
  void put_lock(Lock lock);
  void remove_transaction(Ticket ticket) { transactions_.erase(ticket); }
  // Requires a lock with `ticket`.
  Lock remove_lock(Ticket ticket);
  const std::map<Ticket, Lock>& get_locks() const { return locks_; }

  // The remaining queries ignore waiting locks.

  const Lock* find_inode_lock(InodeId inode_id) const;
  const Lock* find_entry_lock(InodeId parent_id, std::string_view name) const;
  // Returns the frozen locks of a directory's entries.
  std::vector<Ticket> list_frozen_entry_locks(InodeId directory_id) const;
  // Tests for a lock of the inode or of one of its entries.
  bool is_locked(InodeId inode_id) const;
  // Returns the bits on an inode or a name ID that must not be granted.
  CapabilityBits get_locked_bits(InodeId inode_id) const;
  // Returns an inode for which is_locked() holds, if a lock conflicts with `lock_set`.
  std::optional<InodeId> find_conflict(const proto::LockSet& lock_set) const;

  void save(proto::SavedFileState& state) const;
  // Requires an empty table. Fails with kCorrupt.
  Result<void> load(const proto::SavedFileState& state, ShardId shard_id);

 private:
  using LockKey = std::tuple<ShardId, uint64_t, uint32_t>;

  static LockKey make_lock_key(const proto::AcquireLockRequest& request);
  bool has_entry_lock(InodeId directory_id) const;

  std::map<Ticket, Transaction> transactions_;
  std::map<Ticket, Lock> locks_;
  std::map<LockKey, Ticket> tickets_by_key_;
  std::map<InodeId, Ticket> tickets_by_inode_;  // Also has the name IDs of the locked entries.
  std::map<std::pair<InodeId, std::string>, Ticket> tickets_by_entry_;
};

// A shard's own records. It notes when one that it returns is frozen: another shard may already
// show the transaction's result, so the reader must discard what it has read and wait.
class LocalView final : public NamespaceView {
 public:
  LocalView(const NamespaceStore& store, const TransactionTable& transactions)
      : store_(store), transactions_(transactions) {}

  Result<proto::Attributes> get_inode(InodeId inode_id) const override;
  std::optional<proto::DirectoryEntry> find_entry(InodeId parent_id,
                                                  std::string_view name) const override;
  bool has_entries(InodeId directory_id) const override;
  bool has_trash(InodeId directory_id) const override;
  std::optional<proto::DirectoryEntry> find_last_version(
      InodeId parent_id, std::string_view trash_name) const override;
  uint32_t get_pending_retention(InodeId directory_id) const override {
    return store_.get_pending_retention(directory_id);
  }
  Result<InodeId> get_new_inode_id(ShardId shard_id) const override {
    return store_.get_new_inode_id(shard_id);
  }

  // Returns the inode, or the parent of the entry, that was frozen.
  std::optional<InodeId> get_frozen_inode_id() const { return frozen_inode_id_; }

 private:
  void record_read(InodeId inode_id, const TransactionTable::Lock* lock) const;

  const NamespaceStore& store_;
  const TransactionTable& transactions_;
  mutable std::optional<InodeId> frozen_inode_id_;
};

}  // namespace capfs::files
