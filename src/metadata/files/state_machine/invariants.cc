#include "metadata/files/state_machine/invariants.h"

#include <sys/stat.h>

#include <utility>

#include "metadata/files/namespace/quota_accounting.h"
#include "metadata/files/state_machine/capability_arbiter.h"
#include "protocol/extent_map.h"
#include "protocol/limits.h"
#include "protocol/trash.h"
#include "protocol/tree_checker.h"

namespace capfs::files {
namespace {

// Keeps the first violation.
class Verdict {
 public:
  // Returns false once any check has failed, which stops a scan.
  template <typename... Arguments>
  bool require(bool condition, fmt::format_string<Arguments...> format, Arguments&&... arguments) {
    if (!condition && result_) {
      result_ = make_error(ErrorCode::kCorrupt, format, std::forward<Arguments>(arguments)...);
    }
    return result_.has_value();
  }
  const Result<void>& get_result() const { return result_; }

 private:
  Result<void> result_;
};

void check_holder(const CapabilityTable& capabilities, SessionId session_id, InodeId inode_id,
                  Verdict& verdict) {
  const Holder holder = capabilities.find_holder(session_id, inode_id).value();
  const auto require = [&](bool condition, std::string_view violation) {
    verdict.require(condition, "session_id={} with bits={:#x} on inode_id={} has {}", session_id,
                    holder.bits, inode_id, violation);
  };
  require((holder.get_blocking_bits() & (kWriteBits | kCreate)) == 0 ||
              !capabilities.has_other_holder(inode_id, session_id, kAllBits & ~kName),
          "a conflicting holder");
  require(has_bits(holder.bits, kWrite) ||
              (!has_bits(holder.bits, kBuffer) && !capabilities.find_intent(session_id, inode_id)),
          "kBuffer or an intent without kWrite");
  require(!holder.attribute_query || has_bits(holder.bits, kBuffer),
          "an attribute query without kBuffer");
}

void check_waiter(const FileTables& tables, const Waiter& waiter, Verdict& verdict) {
  const auto require = [&](bool condition, std::string_view violation) {
    verdict.require(condition, "the waiter with ticket={} and session_id={} {}", waiter.ticket,
                    waiter.session_id, violation);
  };
  const proto::SavedTransactionLock* lock = tables.transactions.find_lock(waiter.ticket);
  require(lock == nullptr || lock->state() == proto::SavedTransactionLock::WAITING,
          "is a granted lock");
  require(tables.sessions.find(waiter.session_id) != nullptr ||
              (lock != nullptr && waiter.session_id == 0),
          "has no session");
  if (waiter.claims.front().access == Access::kAwaitUnlock) {
    require(tables.transactions.is_locked(waiter.claims.front().inode_id) ||
                tables.totals.has_listing_scopes() || tables.scopes.get_last_serial() > 0,
            "waits for no lock");
    return;
  }
  const CapabilityTable& capabilities = tables.capabilities;
  if (waiter.claims.front().access == Access::kAwaitClose) {
    require(capabilities.is_pinned(waiter.claims.front().inode_id), "waits for no creator");
    return;
  }
  const bool is_deferred = tables.waiters.get_deferred_tickets().contains(waiter.ticket);
  require(!is_deferred || capabilities.get_outstanding_revoke_count() > 0,
          "is deferred without an outstanding revoke");
  bool is_blocked = false;
  for (const Claim& claim : waiter.claims) {
    is_blocked |= is_claim_blocked(tables, waiter, claim);
    if (claim.access == Access::kAttributeQuery) {
      const auto writer = capabilities.find_holder(
          find_buffering_session(capabilities, claim.inode_id), claim.inode_id);
      require(!writer || writer->attribute_query, "has no outstanding attribute query");
    } else if (!is_deferred && !tables.waiters.has_predecessor(claim, waiter.ticket)) {
      const CapabilityTable::Filter filter{.any_bits = get_conflicting_bits(waiter, claim),
                                           .excluded_session_id = waiter.session_id,
                                           .excludes_revoked = true};
      require(capabilities.find_holders(claim.inode_id, filter).empty(),
              "conflicts with a holder that has no outstanding revoke");
    }
  }
  require(is_blocked, "could run");
}

void check_lock(const FileTables& tables, const proto::SavedTransactionLock& lock,
                Verdict& verdict) {
  if (lock.state() == proto::SavedTransactionLock::WAITING) {
    verdict.require(tables.waiters.get_waiters().contains(lock.ticket()),
                    "the waiting lock with ticket={} is not queued", lock.ticket());
    return;
  }
  const auto require_revoked = [&](InodeId inode_id, CapabilityBits bits) {
    verdict.require(!tables.capabilities.has_other_holder(inode_id, lock.session_id(), bits),
                    "the lock with ticket={} conflicts with a holder of inode_id={}", lock.ticket(),
                    inode_id);
  };
  const proto::LockSet& lock_set = lock.request().lock_set();
  for (const InodeId inode_id : lock_set.inode_ids()) {
    // A writer that waits for space has suspended all its bits, and does not delay a removal.
    const auto writer = tables.capabilities.find_holder(
        find_buffering_session(tables.capabilities, inode_id), inode_id);
    if (std::ranges::count(lock_set.unlinked_file_ids(), inode_id) == 0 || !writer ||
        (writer->get_retained_bits() & kAllBits) != 0) {
      require_revoked(inode_id, kAllBits);
    }
  }
  for (const InodeId name_id : lock.name_ids()) require_revoked(name_id, kAllBits);
  for (const proto::EntryKey& key : lock_set.entries()) {
    if (!is_trash_name(key.name())) require_revoked(key.parent_id(), kList | kCreate);
  }
}

class NamespaceChecker {
 public:
  explicit NamespaceChecker(const FileState& state)
      : store_(state.get_namespace()), tables_(state.get_tables()) {}

  Result<void> check_namespace() {
    store_.scan_inodes([&](const proto::Attributes& inode) {
      return inodes_.emplace(inode.inode_id(), inode).second;
    });
    check_detached_ranges();
    for (const auto& [inode_id, inode] : inodes_) {
      if (S_ISDIR(inode.mode()) && inode.link_count() > 0) check_directory(inode);
      if (S_ISREG(inode.mode())) check_segments(inode);
    }
    check_links();
    check_chunk_index();
    check_totals();
    return verdict_.get_result();
  }

 private:
  void check_directory(const proto::Attributes& directory) {
    store_.scan_stored_entries(directory.inode_id(), "", [&](const proto::DirectoryEntry& entry) {
      ++record_count_;
      if (entry.has_trash()) ++trash_entry_count_;
      tree_bytes_ += entry.trash().tree_bytes();
      const bool is_remote = get_shard_id(entry.inode_id()) != store_.get_shard_id();
      return verdict_.require(is_remote == is_name_id(entry.name_id()),
                              "the entry of inode_id={} in parent_id={} has name_id={}",
                              entry.inode_id(), directory.inode_id(), entry.name_id());
    });
  }

  // Returns the length of the extents, which must end at or before `max_end`.
  uint64_t check_segment(InodeId inode_id, uint64_t segment_index, const proto::ExtentPage& segment,
                         uint64_t max_end) {
    ++record_count_;
    uint64_t previous_end = 0;
    uint64_t byte_count = 0;
    std::set<ChunkKey> segment_chunks;
    for (const proto::Extent& extent : segment.extents()) {
      verdict_.require(validate_extent(extent) && extent.offset() >= previous_end &&
                           extent.offset() / kSegmentSize == segment_index &&
                           extent.offset() + extent.length() <= max_end,
                       "inode_id={} has an invalid extent at offset={}", inode_id, extent.offset());
      previous_end = extent.offset() + extent.length();
      byte_count += extent.length();
      const ChunkKey key = make_chunk_key(extent.chunk().id());
      if (!extent.has_chunk() || !segment_chunks.insert(key).second) continue;
      ++reference_counts_[key];
      const CopysetId copyset_id = extent.chunk().copyset_id();
      verdict_.require(copyset_ids_.emplace(key, copyset_id).first->second == copyset_id,
                       "the chunk of inode_id={} at offset={} has two copysets", inode_id,
                       extent.offset());
    }
    return byte_count;
  }

  void check_detached_ranges() {
    std::map<InodeId, std::vector<IndexRange>> ranges_by_inode;
    store_.scan_detached_ranges(0, [&](InodeId inode_id, IndexRange range) {
      ranges_by_inode[inode_id].push_back(range);
      return true;
    });
    for (const auto& entry : ranges_by_inode) {
      const InodeId inode_id = entry.first;
      const size_t range_count = entry.second.size();
      record_count_ += 1 + range_count;
      detached_range_count_ += range_count;
      verdict_.require(store_.get_detached_totals(inode_id).range_count() == range_count,
                       "the totals of inode_id={} differ from range_count={}", inode_id,
                       range_count);
      uint64_t previous_end = 0;
      for (const IndexRange range : entry.second) {
        verdict_.require(
            std::exchange(previous_end, range.end) <= range.begin && range.begin < range.end,
            "inode_id={} has an invalid detached range at begin_index={}", inode_id, range.begin);
        store_.scan_segment_records(inode_id, range, [&](uint64_t index, const auto& segment) {
          detached_bytes_[inode_id] += check_segment(inode_id, index, segment, kMaxFileSize);
          return true;
        });
      }
    }
  }

  void check_segments(const proto::Attributes& file) {
    const InodeId inode_id = file.inode_id();
    uint64_t attached_bytes = 0;
    store_.scan_segments(inode_id, 0, kUnboundedEnd, [&](uint64_t index, const auto& segment) {
      attached_bytes += check_segment(inode_id, index, segment, file.size());
      return true;
    });
    const uint64_t allocated_bytes = attached_bytes + detached_bytes_[inode_id] -
                                     store_.get_detached_totals(inode_id).uncounted_bytes();
    verdict_.require(allocated_bytes == file.allocated_bytes() && allocated_bytes >= attached_bytes,
                     "inode_id={} has allocated_bytes={}, expected {} and at least {}", inode_id,
                     file.allocated_bytes(), allocated_bytes, attached_bytes);
  }

  void check_links() {
    for (const auto& [inode_id, inode] : inodes_) {
      if (inode.link_count() > 0) continue;
      ++record_count_;
      verdict_.require(store_.is_orphan(inode_id) && tables_.capabilities.is_pinned(inode_id),
                       "inode_id={} has no link and is not a pinned orphan", inode_id);
    }
    for (const auto& [session_id, session] : tables_.sessions.get_sessions()) {
      for (const InodeId inode_id : tables_.capabilities.list_inodes(session_id)) {
        verdict_.require(inodes_.contains(inode_id) || is_name_id(inode_id),
                         "session_id={} pins the deleted inode_id={}", session_id, inode_id);
      }
    }
  }

  void check_chunk_index() {
    for (const auto& [key, expected_count] : reference_counts_) {
      proto::ChunkId chunk_id;
      chunk_id.set_session_id(key.first);
      chunk_id.set_sequence(key.second);
      const uint64_t stored_count = store_.get_reference_count(chunk_id);
      verdict_.require(stored_count == expected_count,
                       "the chunk with session_id={} sequence={} has reference_count={}, "
                       "expected {}",
                       key.first, key.second, stored_count, expected_count);
    }
    std::map<CopysetId, std::vector<ChunkKey>> expected_chunks;
    for (const auto& [key, copyset_id] : copyset_ids_) expected_chunks[copyset_id].push_back(key);
    for (const auto& [copyset_id, expected_keys] : expected_chunks) {
      std::vector<ChunkKey> keys;
      store_.scan_copyset_chunks(copyset_id, std::nullopt, [&](const proto::ChunkId& chunk_id) {
        keys.push_back(make_chunk_key(chunk_id));
        return true;
      });
      verdict_.require(keys == expected_keys, "the index of copyset_id={} differs from the maps",
                       copyset_id);
    }
  }

  void check_totals() {
    proto::NamespaceTotals expected;
    expected.set_last_inode_sequence(store_.get_totals().last_inode_sequence());
    expected.set_last_name_sequence(store_.get_totals().last_name_sequence());
    expected.set_erasure_inode_id(store_.get_totals().erasure_inode_id());
    expected.set_detached_range_count(detached_range_count_);
    expected.set_trash_entry_count(trash_entry_count_);
    expected.set_trash_bytes(tree_bytes_);
    expected.set_pending_retention_seconds(store_.get_totals().pending_retention_seconds());
    expected.set_retention_serial(store_.get_totals().retention_serial());
    expected.set_inode_count(inodes_.size());
    uint64_t loss_count = 0;
    for (const auto& [inode_id, inode] : inodes_) {
      expected.set_allocated_bytes(expected.allocated_bytes() + inode.allocated_bytes());
      expected.set_trash_bytes(expected.trash_bytes() + count_trashed_bytes(inode));
      loss_count += inode.lost_mount_ids().size();
      replace_quota_usage(nullptr, &inode, expected);
      if (count_visible_links(inode) > 0 && !inode.incomplete_ranges().empty()) {
        expected.set_incomplete_file_count(expected.incomplete_file_count() + 1);
      }
    }
    verdict_.require(store_.get_totals().SerializeAsString() == expected.SerializeAsString(),
                     "the totals differ from inode_count={} allocated_bytes={} "
                     "incomplete_file_count={}",
                     inodes_.size(), expected.allocated_bytes(), expected.incomplete_file_count());
    record_count_ += trash_entry_count_;  // The index by expiry.
    const uint64_t expected_count = record_count_ + inodes_.size() + loss_count +
                                    expected.pending_quota_scan_count() + (2 * copyset_ids_.size());
    const uint64_t stored_count = store_.count_records();
    verdict_.require(stored_count == expected_count, "the store has record_count={}, expected {}",
                     stored_count, expected_count);
  }

  using ChunkKey = std::pair<SessionId, uint64_t>;
  static ChunkKey make_chunk_key(const proto::ChunkId& id) {
    return {id.session_id(), id.sequence()};
  }

  const NamespaceStore& store_;
  const FileTables& tables_;
  Verdict verdict_;
  std::map<InodeId, proto::Attributes> inodes_;
  std::map<ChunkKey, CopysetId> copyset_ids_;
  std::map<ChunkKey, uint64_t> reference_counts_;
  std::map<InodeId, uint64_t> detached_bytes_;
  uint64_t detached_range_count_ = 0;
  uint64_t trash_entry_count_ = 0;
  uint64_t tree_bytes_ = 0;
  uint64_t record_count_ = 0;  // Entries, segments, orphans, and detached ranges and totals.
};

}  // namespace

Result<void> check_table_invariants(const FileTables& tables) {
  Verdict verdict;
  for (const auto& [session_id, session] : tables.sessions.get_sessions()) {
    for (const InodeId inode_id : tables.capabilities.list_inodes(session_id)) {
      check_holder(tables.capabilities, session_id, inode_id, verdict);
    }
  }
  for (const auto& [ticket, waiter] : tables.waiters.get_waiters()) {
    check_waiter(tables, waiter, verdict);
  }
  for (const auto& [ticket, lock] : tables.transactions.get_locks())
    check_lock(tables, lock, verdict);
  return verdict.get_result();
}

Result<void> check_invariants(const FileState& state) {
  CAPFS_RETURN_IF_ERROR(check_table_invariants(state.get_tables()));
  CAPFS_RETURN_IF_ERROR(state.get_tables().locks.check_invariants());
  CAPFS_RETURN_IF_ERROR(NamespaceChecker(state).check_namespace());
  return state.get_tables().totals.has_other_shards() ? Result<void>() : check_tree({&state});
}

Result<void> check_tree(const std::vector<const FileState*>& states) {
  TreeChecker checker;
  for (const FileState* state : states) {
    const NamespaceStore& store = state->get_namespace();
    store.scan_inodes([&](const proto::Attributes& inode) {
      checker.add_inode(inode);
      return true;
    });
    store.scan_all_entries(0, "", [&](InodeId parent_id, const proto::DirectoryEntry& entry) {
      checker.add_entry(parent_id, entry);
      return true;
    });
  }
  const std::vector<TreeFault> faults = checker.find_faults();
  if (faults.empty()) return {};
  return make_error(ErrorCode::kCorrupt, "{}", faults.front().description);
}

}  // namespace capfs::files
