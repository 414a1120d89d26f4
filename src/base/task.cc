#include "base/task.h"

namespace capfs {

// A coroutine that frees its own frame when it returns.
struct TaskScope::Root {
  struct promise_type {
    Root get_return_object() { return {std::coroutine_handle<promise_type>::from_promise(*this)}; }
    std::suspend_always initial_suspend() { return {}; }
    std::suspend_never final_suspend() noexcept { return {}; }
    void return_void() {}
    void unhandled_exception() { std::terminate(); }
  };

  std::coroutine_handle<> handle;
};

TaskScope::Root TaskScope::run_root(uint64_t task_id, Task<> task) {
  co_await task;
  frames_.erase(task_id);
}

void TaskScope::spawn(Task<> task) {
  const uint64_t task_id = next_task_id_++;
  const std::coroutine_handle<> handle = run_root(task_id, std::move(task)).handle;
  frames_.emplace(task_id, handle);
  handle.resume();
}

void TaskScope::cancel_all() {
  while (!frames_.empty()) frames_.extract(std::prev(frames_.end())).mapped().destroy();
}

}  // namespace capfs
