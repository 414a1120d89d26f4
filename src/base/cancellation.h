#pragma once

#include <functional>

#include "base/result.h"
#include "base/task.h"

namespace capfs {

// Tells an operation that its caller has stopped waiting, so that it must change nothing any more.
// See Task::set_cancellation() and journal/cancelled-changes.md.
class Cancellation {
 public:
  // `is_abandoned` is polled, for causes that cannot call request_cancellation(). It may be empty.
  explicit Cancellation(std::function<bool()> is_abandoned = nullptr)
      : is_abandoned_(std::move(is_abandoned)) {}

  bool is_requested() const { return is_requested_ || (is_abandoned_ && is_abandoned_()); }
  // Also asks the server to drop the pending change.
  void request_cancellation() {
    if (!std::exchange(is_requested_, true) && withdraw_change_) withdraw_change_();
  }

  // True while a server may have a change of the operation, and has not answered it.
  bool has_pending_change() const { return withdraw_change_ != nullptr; }
  // `withdraw_change` is empty after the answer.
  void set_pending_change(std::function<void()> withdraw_change) {
    withdraw_change_ = std::move(withdraw_change);
  }

 private:
  const std::function<bool()> is_abandoned_;
  std::function<void()> withdraw_change_;
  bool is_requested_ = false;
};

namespace internal {

struct CancellationAwaiter : std::suspend_always {
  template <typename CallerPromise>
  bool await_suspend(std::coroutine_handle<CallerPromise> caller) {
    cancellation = caller.promise().cancellation;
    return false;
  }
  Cancellation* await_resume() const { return cancellation; }

  Cancellation* cancellation = nullptr;
};

struct CancellationCheckAwaiter : CancellationAwaiter {
  Result<void> await_resume() const {
    if (cancellation == nullptr || !cancellation->is_requested()) return {};
    return make_error(ErrorCode::kInterrupted, "the change was cancelled while it waited");
  }
};

}  // namespace internal

// Await these two; neither suspends. The first returns the calling task's Cancellation, or null.
[[nodiscard]] inline internal::CancellationAwaiter get_cancellation() { return {}; }
// Call after the last wait before a change.
[[nodiscard]] inline internal::CancellationCheckAwaiter check_not_cancelled() { return {}; }

}  // namespace capfs
