#pragma once

#include <absl/container/btree_set.h>

#include <functional>
#include <optional>
#include <string_view>

#include "base/ids.h"
#include "base/result.h"
#include "metadata/files/files.pb.h"
#include "metadata/files/namespace/garbage_log.h"
#include "metadata/files/namespace/namespace_view.h"
#include "metadata/files/namespace/work_budget.h"
#include "metadata/store/key_value_store.h"

namespace capfs::files {

// The segment indices in [begin, end).
struct IndexRange {
  uint64_t begin = 0;
  uint64_t end = 0;
};

// The records of one shard's namespace, laid out as in docs/formats/namespace.md. It maintains the
// totals and the chunk index, and enforces no file system rule. A record that does not parse is a
// storage error and stops the process. Visitors return false to stop, and must not write.
class NamespaceStore final : public NamespaceView {
 public:
  template <typename... Arguments>
  using Visitor = std::function<bool(Arguments...)>;
  using SegmentVisitor = Visitor<uint64_t, const proto::ExtentPage&>;

  NamespaceStore(KeyValueStore& store, ShardId shard_id) : store_(store), shard_id_(shard_id) {}

  ShardId get_shard_id() const { return shard_id_; }
  // The totals are kept in memory. The owner saves and restores them.
  const proto::NamespaceTotals& get_totals() const { return totals_; }
  // Call whenever the content of the store was replaced.
  void restore_totals(const proto::NamespaceTotals& totals);

  // That of the current command.
  WorkBudget& get_work_budget() { return work_budget_; }
  void set_format_version(uint32_t format_version) { format_version_ = format_version; }

  // On the first call, creates the root directory if this is its shard.
  void initialize(const proto::FileTime& time);

  Result<proto::Attributes> get_inode(InodeId inode_id) const override;
  // put_inode() consumes the ID that these two return.
  InodeId get_next_inode_id() const;
  Result<InodeId> get_new_inode_id(ShardId shard_id) const override;
  // Consumes an ID for a later put_inode(). If none is left, the result is a name ID.
  InodeId reserve_inode_id();
  // Consumes `count` consecutive IDs and returns the first, if that many are left.
  std::optional<InodeId> reserve_inode_ids(uint64_t count);
  // Skips the IDs below an offset that depends on the shard, so that the low 32 bits of the IDs of
  // N shards differ until one has used about 2^32 / N. Some programs keep only those bits.
  void skip_to_shard_offset();
  InodeId allocate_name_id();
  // An inode without links is also recorded as an orphan.
  void put_inode(const proto::Attributes& inode);
  bool is_orphan(InodeId inode_id) const { return orphan_ids_.contains(inode_id); }
  // Lists the inode under `mount_id`, unless that is 0, until it is complete or has no link.
  void record_loss(uint64_t mount_id, InodeId inode_id);
  void scan_losses(uint64_t mount_id, InodeId after_inode_id,
                   const Visitor<InodeId>& visitor) const;
  // Deletes an orphan with its extents.
  void delete_inode(InodeId inode_id);
  void scan_inodes(const Visitor<const proto::Attributes&>& visitor,
                   InodeId after_inode_id = 0) const;
  // Visits the directories from `first_inode_id` on for which needs_quota_scan() holds.
  void scan_quota_scans(InodeId first_inode_id, const Visitor<InodeId>& visitor) const;

  std::optional<proto::DirectoryEntry> find_entry(InodeId parent_id,
                                                  std::string_view name) const override;
  bool has_entries(InodeId directory_id) const override;
  bool has_trash(InodeId directory_id) const override;
  std::optional<proto::DirectoryEntry> find_last_version(
      InodeId parent_id, std::string_view trash_name) const override;
  uint32_t get_pending_retention(InodeId /*directory_id*/) const override {
    return totals_.pending_retention_seconds();
  }
  // Raises the pending retention to `seconds`, unless that is 0.
  void announce_retention(uint32_t seconds);
  // Clears the pending retention, unless `serial` is outdated.
  void finish_retention(uint64_t serial);
  // An `entry` with inode_id 0 erases the name.
  void put_entry(InodeId parent_id, const proto::DirectoryEntry& entry);
  // Visits the entries after `after_name` in byte order, except the trash entries.
  void scan_entries(InodeId parent_id, std::string_view after_name,
                    const Visitor<const proto::DirectoryEntry&>& visitor) const;
  // Also visits the trash entries, which come first.
  void scan_stored_entries(InodeId parent_id, std::string_view after_name,
                           const Visitor<const proto::DirectoryEntry&>& visitor) const;
  // Visits the trash entries of all directories with their parent, by ascending get_due_time_ns().
  // `after_position` is empty, or from make_trash_position().
  void scan_trash_by_expiry(const Visitor<InodeId, const proto::DirectoryEntry&>& visitor,
                            std::string_view after_position = "") const;
  static std::string make_trash_position(InodeId parent_id, const proto::DirectoryEntry& entry);

  // Visits the entries of all directories after the given one, by parent and name.
  void scan_all_entries(InodeId after_parent_id, std::string_view after_name,
                        const Visitor<InodeId, const proto::DirectoryEntry&>& visitor) const;

  proto::ExtentPage get_segment(InodeId inode_id, uint64_t segment_index) const;
  // Visits the nonempty segments with an index in [begin_index, end_index).
  void scan_segments(InodeId inode_id, uint64_t begin_index, uint64_t end_index,
                     const SegmentVisitor& visitor) const;

  struct SegmentChange {
    uint64_t removed_bytes = 0;
    uint64_t added_bytes = 0;
  };
  // Both add their effect to `change`. erase_segments() detaches the part of the range
  // that exceeds the work budget.
  void put_segment(InodeId inode_id, uint64_t segment_index, const proto::ExtentPage& segment,
                   SegmentChange& change);
  void erase_segments(InodeId inode_id, uint64_t begin_index, uint64_t end_index,
                      SegmentChange& change);

  // A detached range reads as a hole at once. Its records and chunks remain until they are erased
  // or overwritten, and may count in the file's allocated_bytes until then.
  void erase_detached_segments(WorkBudget budget);
  // Lowers the allocated_bytes of `inode` to `max_bytes`, an upper bound of its attached extents.
  // The caller stores `inode`.
  void limit_allocated_bytes(proto::Attributes& inode, uint64_t max_bytes);
  proto::DetachedTotals get_detached_totals(InodeId inode_id) const;
  void scan_detached_ranges(InodeId first_inode_id,
                            const Visitor<InodeId, IndexRange>& visitor) const;
  // Also visits detached segments. Returns false if `visitor` has stopped the scan.
  bool scan_segment_records(InodeId inode_id, IndexRange range,
                            const SegmentVisitor& visitor) const;

  // Has the chunks that left the index. The caller adds those that were never committed.
  GarbageLog& get_garbage_log() { return garbage_log_; }
  const GarbageLog& get_garbage_log() const { return garbage_log_; }
  // A chunk is live while a segment references it.
  bool is_chunk_live(const proto::ChunkId& chunk_id) const;
  // The number of those segments, including detached ones.
  uint64_t get_reference_count(const proto::ChunkId& chunk_id) const;
  // Counts the live chunks of a session with a sequence in [begin_sequence, end_sequence).
  uint64_t count_live_chunks(SessionId session_id, uint64_t begin_sequence,
                             uint64_t end_sequence) const;
  // Visits the live chunks of a copyset after `after_id`, by ascending ID.
  void scan_copyset_chunks(CopysetId copyset_id, const std::optional<proto::ChunkId>& after_id,
                           const Visitor<const proto::ChunkId&>& visitor) const;

  // Counts all records by a full scan.
  uint64_t count_records() const;

 private:
  void replace_totals(const proto::Attributes* old_inode, const proto::Attributes* new_inode);

  // Call before `entry`, which has a trash name, is stored.
  void update_trash_index(InodeId parent_id, const proto::DirectoryEntry& entry);

  proto::ExtentPage get_segment_record(InodeId inode_id, uint64_t segment_index) const;
  // Updates the chunk index, and returns the length of the old record's extents.
  uint64_t replace_segment_record(InodeId inode_id, uint64_t segment_index,
                                  const proto::ExtentPage& segment);
  // Returns the first detached range that ends after `segment_index`.
  std::optional<IndexRange> find_detached_range(InodeId inode_id, uint64_t segment_index) const;
  void detach_range(InodeId inode_id, IndexRange range);
  // Removes `erased`, whose old extents had `erased_bytes`, from `detached`. Returns the part of
  // `erased_bytes` that the file's allocated_bytes includes.
  uint64_t reattach_range(InodeId inode_id, IndexRange detached, IndexRange erased,
                          uint64_t erased_bytes);
  void add_detached_range(InodeId inode_id, IndexRange range, proto::DetachedTotals& totals);
  void erase_detached_range(InodeId inode_id, IndexRange range, proto::DetachedTotals& totals);
  void put_detached_totals(InodeId inode_id, const proto::DetachedTotals& totals);
  // Returns the next inode with a detached range, in cyclic order. Requires that one exists.
  InodeId advance_erasure_cursor();

  KeyValueStore& store_;
  ShardId shard_id_;
  proto::NamespaceTotals totals_;
  // A copy of the table, which every release of a last pin reads. Each orphan has a holder.
  absl::btree_set<InodeId> orphan_ids_;
  GarbageLog garbage_log_;
  WorkBudget work_budget_;
  uint32_t format_version_ = 0;
};

// The work of writing or erasing the record of `segment` and those of both chunk tables.
uint64_t get_segment_work(const proto::ExtentPage& segment);

}  // namespace capfs::files
