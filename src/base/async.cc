#include "base/async.h"

#include <absl/cleanup/cleanup.h>

namespace capfs {

namespace internal {

StateAwaiter::~StateAwaiter() {
  state_->waiter = nullptr;
  if (timer_id_) state_->loop.cancel_timer(*timer_id_);
}

void StateAwaiter::await_suspend(std::coroutine_handle<> waiter) {
  state_->waiter = waiter;
  if (!timeout_) return;
  timer_id_ =
      state_->loop.start_timer(*timeout_, [state = state_] { WaitState::resume_waiter(state); });
}

}  // namespace internal

namespace {

Task<> discard_value(Task<std::monostate> task) { co_await task; }

Task<> run_and_count(Task<> task, size_t* remaining_count, Promise<> completion) {
  co_await task;
  if (--*remaining_count == 0) completion.set_value();
}

Task<> run_all(Promise<> completion, std::vector<Task<>> tasks) {
  size_t remaining_count = tasks.size();
  if (remaining_count == 0) co_return;
  TaskScope scope;
  for (Task<>& task : tasks) {
    scope.spawn(run_and_count(std::move(task), &remaining_count, completion));
  }
  co_await completion.wait();
}

Task<> wait_for_timeout(Promise<> promise, Duration timeout) { co_await promise.wait_for(timeout); }

}  // namespace

Promise<> Condition::add_waiter() {
  if (waiters_.size() == waiters_.capacity()) {
    std::erase_if(waiters_, [](const Promise<>& waiter) { return !waiter.has_waiter(); });
  }
  return waiters_.emplace_back(loop_);
}

Task<> Condition::wait() { co_await add_waiter().wait(); }

Task<bool> Condition::wait_for(Duration timeout) {
  co_return (co_await add_waiter().wait_for(timeout)).has_value();
}

void Condition::notify_all() {
  for (const Promise<>& waiter : waiters_) waiter.set_value();
  waiters_.clear();
}

bool Semaphore::can_admit(uint64_t count) const {
  return used_count_ == 0 || used_count_ + count <= capacity_;
}

Semaphore::Permit Semaphore::admit(uint64_t count) {
  used_count_ += count;
  return {this, Releaser{count}};
}

Semaphore::Permit Semaphore::try_acquire(uint64_t count) {
  return waiters_.empty() && can_admit(count) ? admit(count) : Permit();
}

Task<Semaphore::Permit> Semaphore::acquire(uint64_t count) {
  if (Permit permit = try_acquire(count)) co_return permit;
  // The permit stays in this frame, so a waiter that is destroyed after its admission returns it.
  Permit permit;
  const Promise<> admission(loop_);
  waiters_.push_back({count, &permit, admission});
  if (!lifetime_) lifetime_ = std::make_shared<std::monostate>();
  // A waiter that is destroyed before its admission must not block those behind it.
  const absl::Cleanup admit_successors = [&, lifetime = std::weak_ptr(lifetime_)] {
    if (!admission.is_set() && !lifetime.expired()) release(0);
  };
  co_await admission.wait();
  co_return permit;
}

void Semaphore::release(uint64_t count) {
  used_count_ -= count;
  for (; !waiters_.empty(); waiters_.pop_front()) {
    const Waiter& waiter = waiters_.front();
    if (!waiter.admission.has_waiter()) continue;
    if (!can_admit(waiter.count)) return;
    *waiter.permit = admit(waiter.count);
    waiter.admission.set_value();
  }
}

Task<> sleep_for(EventLoop& loop, Duration duration) {
  return wait_for_timeout(Promise<>(loop), duration);
}

Task<> yield_to_loop(EventLoop& loop) {
  const Promise<> promise(loop);
  loop.post([promise] { promise.set_value(); });
  return discard_value(promise.wait());
}

Task<> wait_for_all(EventLoop& loop, std::vector<Task<>> tasks) {
  return run_all(Promise<>(loop), std::move(tasks));
}

}  // namespace capfs
