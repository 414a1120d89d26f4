#pragma once

#include <deque>
#include <queue>
#include <tuple>
#include <utility>
#include <vector>

#include "base/event_loop.h"
#include "sim/world/random.h"

namespace capfs::sim {

// The single event queue of a simulation. Events run in order of time, then of scheduling.
class Scheduler {
 public:
  using EventId = uint64_t;  // Never 0.

  struct QueueEntry {
    Duration time;
    uint64_t sequence;
    EventId event_id;

    bool operator>(const QueueEntry& other) const {
      return std::tie(time, sequence) > std::tie(other.time, other.sequence);
    }
  };

  // Events that are paused and dropped together. It must outlive them.
  struct EventGroup {
    bool is_paused = false;
    bool is_stopped = false;
    std::vector<QueueEntry> overdue_entries;
  };

  explicit Scheduler(uint64_t seed) : random_(seed) {}

  // The true time since the start of the simulation, which no process can observe.
  Duration get_time() const { return time_; }
  Random& get_random() { return random_; }
  uint64_t get_event_count() const { return event_count_; }
  // A hash of the times and the order of all events so far.
  uint64_t get_trace_hash() const { return trace_hash_; }

  // Drops `callback` if `group` is stopped.
  EventId schedule_event(EventGroup& group, Duration delay, Callback callback);
  // Has no effect on an event that has run or was cancelled.
  void cancel_event(EventId event_id);
  // Unpauses `group`. Its overdue events run next, in their original order.
  void resume_group(EventGroup& group);
  // Destroys the pending callbacks of `group` and refuses new ones.
  void stop_group(EventGroup& group);
  // Runs `callback` when the current event returns, or at once outside an event.
  void run_after_event(Callback callback);

  // Runs the next event that is due by `deadline`. Without one, advances the time to `deadline`
  // and returns false.
  bool run_next_event(Duration deadline);

 private:
  struct Slot {
    Callback callback;
    EventGroup* group = nullptr;
    uint32_t generation = 1;
  };

  Slot* find_slot(EventId event_id);
  Callback release_slot(uint32_t slot_index);
  void run_event(const QueueEntry& entry);

  Random random_;
  Duration time_{};
  uint64_t next_sequence_ = 0;
  uint64_t event_count_ = 0;
  uint64_t event_count_at_time_step_ = 0;
  uint64_t trace_hash_ = 0;
  bool is_running_event_ = false;
  std::vector<Slot> slots_;
  std::vector<uint32_t> free_slot_indexes_;
  // Most events have no delay, and bypass the heap. Cancelled entries are skipped when popped.
  std::deque<QueueEntry> immediate_entries_;
  std::priority_queue<QueueEntry, std::vector<QueueEntry>, std::greater<>> delayed_entries_;
  std::vector<Callback> after_event_callbacks_;
};

}  // namespace capfs::sim
