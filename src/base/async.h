#pragma once

// Ways to suspend a Task. All are for use on one event loop. A waiter resumes in a later callback
// of that loop, never inside the call that wakes it, and it may be destroyed while it waits.

#include <list>
#include <memory>
#include <optional>
#include <type_traits>
#include <variant>
#include <vector>

#include "base/event_loop.h"
#include "base/task.h"

namespace capfs {

namespace internal {

struct WaitState {
  explicit WaitState(EventLoop& event_loop) : loop(event_loop) {}
  static void resume_waiter(const std::shared_ptr<WaitState>& state) {
    if (state->waiter) std::exchange(state->waiter, nullptr).resume();
  }

  EventLoop& loop;
  std::coroutine_handle<> waiter;
  bool is_ready = false;
};

// Suspends until the state is ready or the timeout expires.
class StateAwaiter {
 public:
  StateAwaiter(std::shared_ptr<WaitState> state, std::optional<Duration> timeout)
      : state_(std::move(state)), timeout_(timeout) {}
  StateAwaiter(const StateAwaiter&) = delete;
  StateAwaiter& operator=(const StateAwaiter&) = delete;
  ~StateAwaiter();

  bool await_ready() const { return state_->is_ready; }
  void await_suspend(std::coroutine_handle<> waiter);
  void await_resume() {}

 private:
  std::shared_ptr<WaitState> state_;
  std::optional<Duration> timeout_;
  std::optional<TimerId> timer_id_;
};

}  // namespace internal

// A value that is set once and taken by one waiter. Copies share the value.
template <typename T = std::monostate>
class Promise {
 public:
  explicit Promise(EventLoop& loop) : state_(std::make_shared<State>(loop)) {}

  // Only the first call has an effect.
  void set_value(T value = {}) const {
    if (std::exchange(state_->is_ready, true)) return;
    state_->value.emplace(std::move(value));
    if (state_->waiter) state_->loop.post([state = state_] { State::resume_waiter(state); });
  }

  bool is_set() const { return state_->is_ready; }
  bool has_waiter() const { return static_cast<bool>(state_->waiter); }

  Task<T> wait() const { return take_value(state_); }
  // Returns nullopt if `timeout` expires first. The caller may then wait again.
  Task<std::optional<T>> wait_for(Duration timeout) const {
    return take_value_within(state_, timeout);
  }

 private:
  struct State : internal::WaitState {
    using WaitState::WaitState;
    std::optional<T> value;
  };

  static Task<T> take_value(std::shared_ptr<State> state) {
    co_await internal::StateAwaiter(state, std::nullopt);
    co_return std::move(state->value).value();
  }
  static Task<std::optional<T>> take_value_within(std::shared_ptr<State> state, Duration timeout) {
    co_await internal::StateAwaiter(state, timeout);
    co_return std::move(state->value);
  }

  std::shared_ptr<State> state_;
};

// A condition variable. Waiters resume in arrival order and must test their predicate again.
class Condition {
 public:
  explicit Condition(EventLoop& loop) : loop_(loop) {}

  Task<> wait();
  // Returns false if `timeout` expires first.
  Task<bool> wait_for(Duration timeout);
  void notify_all();

 private:
  Promise<> add_waiter();

  EventLoop& loop_;
  std::vector<Promise<>> waiters_;
};

// A first-in first-out counting semaphore. It must outlive its permits.
class Semaphore {
 public:
  struct Releaser {
    void operator()(Semaphore* semaphore) const { semaphore->release(count); }
    uint64_t count;
  };
  // Returns its units when it is destroyed or reset.
  using Permit = std::unique_ptr<Semaphore, Releaser>;

  Semaphore(EventLoop& loop, uint64_t capacity) : loop_(loop), capacity_(capacity) {}

  // A `count` above the capacity is admitted when no other permit exists.
  Task<Permit> acquire(uint64_t count = 1);
  // Returns null if acquire() would wait.
  Permit try_acquire(uint64_t count = 1);
  // Existing permits stay valid.
  void set_capacity(uint64_t capacity) {
    capacity_ = capacity;
    release(0);
  }
  uint64_t get_used_count() const { return used_count_; }
  size_t get_waiter_count() const { return waiters_.size(); }

 private:
  struct Waiter {
    uint64_t count;
    Permit* permit;
    Promise<> admission;
  };

  bool can_admit(uint64_t count) const;
  Permit admit(uint64_t count);
  void release(uint64_t count);

  EventLoop& loop_;
  uint64_t capacity_;
  uint64_t used_count_ = 0;
  std::list<Waiter> waiters_;  // Allocates nothing while it is empty.
  // Lets a waiter that outlives the semaphore detect that. Null before the first waiter.
  std::shared_ptr<std::monostate> lifetime_;
};

Task<> sleep_for(EventLoop& loop, Duration duration);

// Resumes after the callbacks that are already posted.
Task<> yield_to_loop(EventLoop& loop);

// Runs `tasks` concurrently and resumes when all have returned.
Task<> wait_for_all(EventLoop& loop, std::vector<Task<>> tasks);

// Starts `work` at once through EventLoop::offload(), and returns a task for its result. `work`
// must own what it uses, because the waiter may be destroyed first.
template <typename Work>
auto run_offloaded(EventLoop& loop, WorkKind kind, Work work) {
  if constexpr (std::is_void_v<std::invoke_result_t<Work&>>) {
    const Promise<> promise(loop);
    loop.offload(kind, std::move(work), [promise] { promise.set_value(); });
    return promise.wait();
  } else {
    using Value = std::invoke_result_t<Work&>;
    const Promise<Value> promise(loop);
    auto value = std::make_shared<std::optional<Value>>();
    loop.offload(
        kind, [value, work = std::move(work)]() mutable { value->emplace(work()); },
        [value, promise] { promise.set_value(std::move(*value).value()); });
    return promise.wait();
  }
}

// Runs `work`, which hashes or copies `byte_count` bytes, like run_offloaded(). Small work runs on
// the loop instead, because it takes less time than waking a thread.
template <typename Work>
Task<std::invoke_result_t<Work&>> run_computation(EventLoop* loop, size_t byte_count, Work work) {
  constexpr size_t kMaxInlineBytes = 64 * kKiB;
  if (byte_count <= kMaxInlineBytes) co_return work();
  co_return co_await run_offloaded(*loop, WorkKind::kCompute, std::move(work));
}

}  // namespace capfs
