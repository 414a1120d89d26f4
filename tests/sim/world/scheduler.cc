#include "sim/world/scheduler.h"

#include "base/check.h"

namespace capfs::sim {
namespace {

constexpr uint64_t kMaxEventCountPerInstant = 50'000'000;
constexpr uint64_t kHashMultiplier = 0x9e3779b97f4a7c15;

}  // namespace

Scheduler::EventId Scheduler::schedule_event(EventGroup& group, Duration delay, Callback callback) {
  if (group.is_stopped) return ~EventId{0};
  if (free_slot_indexes_.empty()) {
    free_slot_indexes_.push_back(slots_.size());
    slots_.emplace_back();
  }
  const uint32_t slot_index = free_slot_indexes_.back();
  free_slot_indexes_.pop_back();
  Slot& slot = slots_[slot_index];
  slot.callback = std::move(callback);
  slot.group = &group;
  const EventId event_id = (uint64_t{slot.generation} << 32) | slot_index;
  if (delay <= 0ns) {
    immediate_entries_.push_back({time_, next_sequence_++, event_id});
  } else {
    delayed_entries_.push(
        {time_ + std::min(delay, Duration::max() - time_), next_sequence_++, event_id});
  }
  return event_id;
}

Scheduler::Slot* Scheduler::find_slot(EventId event_id) {
  const auto slot_index = static_cast<uint32_t>(event_id);
  if (slot_index >= slots_.size() || slots_[slot_index].generation != event_id >> 32) {
    return nullptr;
  }
  return &slots_[slot_index];
}

Callback Scheduler::release_slot(uint32_t slot_index) {
  Slot& slot = slots_[slot_index];
  slot.group = nullptr;
  ++slot.generation;
  free_slot_indexes_.push_back(slot_index);
  return std::exchange(slot.callback, nullptr);
}

void Scheduler::cancel_event(EventId event_id) {
  if (find_slot(event_id) != nullptr) release_slot(static_cast<uint32_t>(event_id));
}

void Scheduler::resume_group(EventGroup& group) {
  group.is_paused = false;
  for (const QueueEntry& entry : group.overdue_entries) delayed_entries_.push(entry);
  group.overdue_entries.clear();
}

void Scheduler::stop_group(EventGroup& group) {
  group.is_stopped = true;
  for (uint32_t slot_index = 0; slot_index < slots_.size(); ++slot_index) {
    if (slots_[slot_index].group == &group) release_slot(slot_index);
  }
}

void Scheduler::run_after_event(Callback callback) {
  if (is_running_event_) {
    after_event_callbacks_.push_back(std::move(callback));
  } else {
    callback();
  }
}

void Scheduler::run_event(const QueueEntry& entry) {
  if (entry.time > time_) {
    time_ = entry.time;
    event_count_at_time_step_ = event_count_;
  }
  ++event_count_;
  CAPFS_CHECK(event_count_ - event_count_at_time_step_ < kMaxEventCountPerInstant,
              "livelock: events keep running at time_ns={}", time_.count());
  trace_hash_ = (((trace_hash_ ^ time_.count()) * kHashMultiplier) >> 1) + entry.sequence;
  is_running_event_ = true;
  release_slot(static_cast<uint32_t>(entry.event_id))();
  is_running_event_ = false;
  for (Callback& callback : std::exchange(after_event_callbacks_, {})) callback();
}

bool Scheduler::run_next_event(Duration deadline) {
  CAPFS_CHECK(!is_running_event_, "an event must not advance the simulation");
  while (true) {
    QueueEntry entry{};
    if (!immediate_entries_.empty() &&
        (delayed_entries_.empty() || delayed_entries_.top() > immediate_entries_.front())) {
      entry = immediate_entries_.front();
      immediate_entries_.pop_front();
    } else if (!delayed_entries_.empty() && delayed_entries_.top().time <= deadline) {
      entry = delayed_entries_.top();
      delayed_entries_.pop();
    } else {
      time_ = std::max(time_, deadline);
      event_count_at_time_step_ = event_count_;
      return false;
    }
    const Slot* slot = find_slot(entry.event_id);
    if (slot == nullptr) continue;
    if (slot->group->is_paused) {
      slot->group->overdue_entries.push_back(entry);
      continue;
    }
    run_event(entry);
    return true;
  }
}

}  // namespace capfs::sim
