#include "raft/log.h"

#include <algorithm>

#include "base/check.h"
#include "raft/encoding.h"

namespace capfs::raft {
namespace {

// The slot, the reference count and the allocator's headers.
constexpr uint64_t kEntryOverheadBytes = 96;

}  // namespace

Log::Log(StoredLog stored, LogPosition snapshot_position, Membership snapshot_membership)
    : hard_state_(stored.hard_state), base_(stored.base) {
  memberships_.emplace(snapshot_position.index, snapshot_membership);
  for (Entry& entry : stored.entries) append(std::move(entry));
  written_index_ = durable_index_ = get_last_index();
  written_ = durable_ = get_disk_state(stored.commit_index);
  // The process stopped after the snapshot became durable and before the log caught up with it.
  if (!contains(snapshot_position)) reset(snapshot_position, std::move(snapshot_membership));
  if (hard_state_.term < snapshot_position.term) hard_state_ = {.term = snapshot_position.term};
}

LogPosition Log::get_position(LogIndex index) const {
  CAPFS_CHECK(index >= base_.index && index <= get_last_index(), "index={} is outside [{}, {}]",
              index, base_.index, get_last_index());
  return index == base_.index ? base_ : LogPosition{get_entry(index).term, index};
}

bool Log::contains(LogPosition position) const {
  return position.index >= base_.index && position.index <= get_last_index() &&
         get_position(position.index) == position;
}

LogIndex Log::find_possible_match(LogPosition limit) const {
  if (limit.index < base_.index) return limit.index;
  if (limit.term < base_.term) return base_.index - 1;
  const auto end = std::ranges::partition_point(
      slots_, [&](const Slot& slot) { return slot.entry.term <= limit.term; });
  return std::min<LogIndex>(limit.index, base_.index + (end - slots_.begin()));
}

uint64_t Log::get_end_offset(LogIndex index) const {
  return index <= base_.index ? base_offset_ : slots_[index - base_.index - 1].end_offset;
}

uint64_t Log::count_bytes(LogIndex after_index, LogIndex last_index) const {
  return after_index >= last_index ? 0 : get_end_offset(last_index) - get_end_offset(after_index);
}

LogIndex Log::find_batch_end(LogIndex after_index, LogIndex max_index, uint64_t max_bytes) const {
  LogIndex end_index = after_index + 1;
  while (end_index < max_index && count_bytes(after_index, end_index + 1) <= max_bytes) ++end_index;
  return end_index;
}

LogIndex Log::find_suffix_start(LogIndex last_index, uint64_t max_bytes) const {
  if (count_bytes(base_.index, last_index) <= max_bytes) return base_.index;
  return std::ranges::lower_bound(slots_, get_end_offset(last_index) - max_bytes, {},
                                  &Slot::end_offset)
      ->entry.index;
}

const Membership& Log::get_membership_at(LogIndex index) const {
  return std::prev(memberships_.upper_bound(index))->second;
}

void Log::append(Entry entry) {
  CAPFS_CHECK(entry.index == get_last_index() + 1, "index={} does not follow last_index={}",
              entry.index, get_last_index());
  if (entry.type == EntryType::kMembership && entry.index > get_membership_index()) {
    memberships_.emplace(entry.index, decode_membership(entry));
  }
  const uint64_t end_offset =
      get_end_offset(get_last_index()) + entry.data.size() + kEntryOverheadBytes;
  slots_.push_back({.entry = std::move(entry), .end_offset = end_offset});
}

void Log::truncate_after(LogIndex index) {
  slots_.resize(index - base_.index);
  memberships_.erase(memberships_.upper_bound(index), memberships_.end());
  written_index_ = std::min(written_index_, index);
  durable_index_ = std::min(durable_index_, index);
}

void Log::reset(LogPosition position, Membership membership) {
  slots_.clear();
  base_ = position;
  memberships_ = {{position.index, membership}};
  written_index_ = durable_index_ = position.index;
  needs_reset_ = true;
  for (DiskState* state : {&written_, &durable_}) {
    *state = {.hard_state = state->hard_state, .last_position = position, .membership = membership};
  }
}

void Log::compact(LogIndex index) {
  if (index <= base_.index) return;
  const LogPosition new_base = get_position(index);
  base_offset_ = get_end_offset(index);
  slots_.erase(slots_.begin(), slots_.begin() + static_cast<ptrdiff_t>(index - base_.index));
  base_ = new_base;
  while (memberships_.size() > 1 && std::next(memberships_.begin())->first <= index) {
    memberships_.erase(memberships_.begin());
  }
}

Log::DiskState Log::get_disk_state(LogIndex commit_index) const {
  const bool is_committed = memberships_.size() == 1 || get_membership_index() <= commit_index;
  return {.hard_state = hard_state_,
          .last_position = get_last_position(),
          .membership = get_membership(),
          .previous_membership =
              is_committed ? Membership() : get_membership_at(get_membership_index() - 1)};
}

bool Log::has_write(LogIndex commit_index) const {
  const bool has_new_membership_commit =
      !durable_.previous_membership.empty() && get_membership_index() <= commit_index;
  return !is_writing_ && (needs_reset_ || has_new_membership_commit || !is_hard_state_durable() ||
                          written_index_ < get_last_index());
}

LogWrite Log::take_write(LogIndex commit_index) {
  LogWrite log_write{.hard_state = hard_state_,
                     .is_reset = std::exchange(needs_reset_, false),
                     .previous = get_position(written_index_),
                     .commit_index = commit_index,
                     .compacted_index = base_.index};
  log_write.entries.reserve(get_last_index() - written_index_);
  while (written_index_ < get_last_index())
    log_write.entries.push_back(get_entry(++written_index_));
  written_ = get_disk_state(commit_index);
  is_writing_ = true;
  return log_write;
}

void Log::complete_write() {
  CAPFS_CHECK(is_writing_, "no log write is outstanding");
  is_writing_ = false;
  durable_index_ = written_index_;
  durable_ = written_;
}

}  // namespace capfs::raft
