#pragma once

#include <coroutine>
#include <cstdint>
#include <exception>
#include <map>
#include <optional>
#include <utility>

namespace capfs {

class Cancellation;

namespace internal {

template <typename T>
struct TaskValue {
  void return_value(T result) { value.emplace(std::move(result)); }
  T take_value() { return std::move(value).value(); }
  std::optional<T> value;
};

template <>
struct TaskValue<void> {
  void return_void() {}
  void take_value() {}
};

}  // namespace internal

// A coroutine that starts when it is awaited, and resumes its caller synchronously when it
// returns. Destroying a Task destroys its suspended frame. A coroutine takes its parameters by
// value or by pointer, and a coroutine lambda has no captures.
template <typename T = void>
class [[nodiscard]] Task {
 public:
  struct promise_type : internal::TaskValue<T> {
    struct FinalAwaiter : std::suspend_always {
      std::coroutine_handle<> await_suspend(std::coroutine_handle<promise_type> handle) noexcept {
        return handle.promise().caller;
      }
    };

    Task get_return_object() { return Task(Handle::from_promise(*this)); }
    std::suspend_always initial_suspend() { return {}; }
    FinalAwaiter final_suspend() noexcept { return {}; }
    void unhandled_exception() { std::terminate(); }

    std::coroutine_handle<> caller;
    Cancellation* cancellation = nullptr;
  };

  Task(Task&& other) noexcept : handle_(std::exchange(other.handle_, nullptr)) {}
  Task& operator=(Task&& other) noexcept {
    std::swap(handle_, other.handle_);
    return *this;
  }
  ~Task() {
    if (handle_) handle_.destroy();
  }

  // Applies to this task and to those that it awaits, but not to those that it spawns.
  // `cancellation` must outlive the task.
  void set_cancellation(Cancellation* cancellation) {
    handle_.promise().cancellation = cancellation;
  }

  bool await_ready() const { return false; }
  template <typename CallerPromise>
  std::coroutine_handle<> await_suspend(std::coroutine_handle<CallerPromise> caller) {
    if constexpr (requires { caller.promise().cancellation; }) {
      if (handle_.promise().cancellation == nullptr)
        set_cancellation(caller.promise().cancellation);
    }
    handle_.promise().caller = caller;
    return handle_;
  }
  T await_resume() { return handle_.promise().take_value(); }

 private:
  using Handle = std::coroutine_handle<promise_type>;
  explicit Task(Handle handle) : handle_(handle) {}

  Handle handle_;
};

// Owns concurrently running tasks, and destroys the unfinished ones when it is destroyed. Declare
// it after every member that those tasks use. A task must not destroy its own scope.
class TaskScope {
 public:
  TaskScope() = default;
  TaskScope(const TaskScope&) = delete;
  TaskScope& operator=(const TaskScope&) = delete;
  ~TaskScope() { cancel_all(); }

  // Runs `task` until its first suspension before it returns.
  void spawn(Task<> task);
  // Destroys the suspended tasks, the newest first.
  void cancel_all();
  size_t get_task_count() const { return frames_.size(); }

 private:
  struct Root;
  Root run_root(uint64_t task_id, Task<> task);

  uint64_t next_task_id_ = 0;
  std::map<uint64_t, std::coroutine_handle<>> frames_;
};

}  // namespace capfs
