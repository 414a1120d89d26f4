#pragma once

#include <absl/functional/any_invocable.h>

#include <cstdint>

#include "base/units.h"

namespace capfs {

using Callback = absl::AnyInvocable<void()>;
using TimerId = uint64_t;

// Selects a thread pool, so that a slow disk does not delay hashing and copying.
enum class WorkKind : uint8_t { kCompute, kDisk };

// The only source of time, randomness and concurrency for protocol logic. Callbacks never run
// concurrently with each other, but successive ones may run on different threads.
//
// The owner stops the loop, which drops pending callbacks and waits for running work, before it
// destroys the objects that use the loop. Their destructors may still call the loop.
class EventLoop {
 public:
  virtual ~EventLoop() = default;

  // Monotonic, and advances during suspend. Thread-safe.
  virtual TimePoint get_time() const = 0;
  // Nanoseconds since 1970. May step in either direction: use it for file times only.
  virtual int64_t get_wall_time_ns() const = 0;
  virtual uint64_t generate_random() = 0;

  // Runs `callback` later, in first-in first-out order. Thread-safe.
  virtual void post(Callback callback) = 0;
  // Like post(), but may run `callback`, and those that it posts, on the calling thread if the
  // loop is idle. For threads outside the loop that hold no lock.
  virtual void dispatch(Callback callback) = 0;

  virtual TimerId start_timer(Duration delay, Callback callback) = 0;
  // The callback does not run after this call. Has no effect on an expired timer.
  virtual void cancel_timer(TimerId timer_id) = 0;

  // Runs `work` outside the loop, concurrently and in any order with other work, then `completion`
  // on the loop. `work` may block, and must not touch state that the loop owns.
  virtual void offload(WorkKind kind, Callback work, Callback completion) = 0;
};

}  // namespace capfs
