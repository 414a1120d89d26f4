#pragma once

#include <deque>
#include <map>

#include "raft/types.h"

namespace capfs::raft {

// The hard state and log in memory, and the part of them that is durable.
// Invariant: base index <= durable index <= written index <= last index.
class Log {
 public:
  struct DiskState {
    HardState hard_state;
    LogPosition last_position;
    Membership membership;
    // Empty if the disk records that `membership` is committed.
    Membership previous_membership;
  };

  // `snapshot_position` is not before `stored.base`, and is {0, 0} if there is no snapshot.
  Log(StoredLog stored, LogPosition snapshot_position, Membership snapshot_membership);

  const HardState& get_hard_state() const { return hard_state_; }
  void set_hard_state(HardState hard_state) { hard_state_ = hard_state; }
  bool is_hard_state_durable() const { return hard_state_ == durable_.hard_state; }

  LogIndex get_base_index() const { return base_.index; }
  LogIndex get_last_index() const { return base_.index + slots_.size(); }
  LogPosition get_last_position() const { return get_position(get_last_index()); }
  // Requires base index <= `index` <= last index.
  LogPosition get_position(LogIndex index) const;
  // Requires base index < `index` <= last index.
  const Entry& get_entry(LogIndex index) const { return slots_[index - base_.index - 1].entry; }
  bool contains(LogPosition position) const;
  // Returns the greatest index up to `limit.index` whose term is at most `limit.term`, or an index
  // below the base if that entry was compacted. Requires a `limit` that {0, 0} satisfies.
  LogIndex find_possible_match(LogPosition limit) const;

  // Returns the memory used by the retained entries in (`after_index`, `last_index`].
  uint64_t count_bytes(LogIndex after_index, LogIndex last_index) const;
  // Returns the last index of a batch that starts after `after_index` and has at least one entry.
  LogIndex find_batch_end(LogIndex after_index, LogIndex max_index, uint64_t max_bytes) const;
  // Returns the least index such that the entries from there to `last_index` fit in `max_bytes`.
  LogIndex find_suffix_start(LogIndex last_index, uint64_t max_bytes) const;

  const Membership& get_membership() const { return memberships_.rbegin()->second; }
  LogIndex get_membership_index() const { return memberships_.rbegin()->first; }
  // Requires an index that is not before the snapshot.
  const Membership& get_membership_at(LogIndex index) const;

  void append(Entry entry);
  void truncate_after(LogIndex index);
  // Replaces the log with a durable snapshot.
  void reset(LogPosition position, Membership membership);
  // Requires `index` <= durable index.
  void compact(LogIndex index);

  bool has_write(LogIndex commit_index) const;
  bool is_writing() const { return is_writing_; }
  LogWrite take_write(LogIndex commit_index);
  void complete_write();

  // The prefix of the log in memory that is also on disk.
  LogIndex get_durable_index() const { return durable_index_; }
  // Memory may have overwritten the entries that this describes.
  const DiskState& get_durable_state() const { return durable_; }

 private:
  struct Slot {
    Entry entry;
    uint64_t end_offset = 0;  // The cumulative size of the entries up to this one.
  };

  uint64_t get_end_offset(LogIndex index) const;
  DiskState get_disk_state(LogIndex commit_index) const;

  HardState hard_state_;
  LogPosition base_;
  uint64_t base_offset_ = 0;
  std::deque<Slot> slots_;
  // By the index at which each takes effect. Never empty.
  std::map<LogIndex, Membership> memberships_;

  // A truncation lowers both, so a write that completes later cannot vouch for replaced entries.
  LogIndex written_index_ = 0;
  LogIndex durable_index_ = 0;
  bool needs_reset_ = false;
  bool is_writing_ = false;
  DiskState written_;
  DiskState durable_;
};

}  // namespace capfs::raft
