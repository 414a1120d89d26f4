#pragma once

#include <algorithm>
#include <list>

#include "rpc/data_plane/data_server_caller.h"

namespace capfs {

// The concurrent calls of one operation. Destroying the group cancels the unfinished ones.
template <typename T>
class AttemptGroup {
 public:
  struct Attempt {
    ServerIndex server_index = 0;
    CopysetId copyset_id = 0;
    TimePoint start_time;
    std::optional<Result<T>> result;
  };

  explicit AttemptGroup(EventLoop& loop) : loop_(loop), finished_(loop) {}

  void start_attempt(ServerIndex server_index, CopysetId copyset_id, Task<Result<T>> task) {
    pending_.push_back({server_index, copyset_id, loop_.get_time(), std::nullopt});
    tasks_.spawn(run_attempt(&pending_.back(), std::move(task)));
  }

  // Removes and returns a finished attempt, or returns nullopt after `timeout`.
  Task<std::optional<Attempt>> take_finished_attempt(Duration timeout = kDataPollInterval) {
    if (find_finished() == pending_.end()) co_await finished_.wait_for(timeout);
    const auto finished = find_finished();
    if (finished == pending_.end()) co_return std::nullopt;
    Attempt attempt = std::move(*finished);
    pending_.erase(finished);
    co_return attempt;
  }

  // The attempts that have not been taken, the oldest first.
  const std::list<Attempt>& get_pending_attempts() const { return pending_; }
  int count_pending_attempts(ServerIndex server_index) const {
    return static_cast<int>(std::ranges::count(pending_, server_index, &Attempt::server_index));
  }

 private:
  auto find_finished() {
    return std::ranges::find_if(pending_,
                                [](const Attempt& attempt) { return attempt.result.has_value(); });
  }

  Task<> run_attempt(Attempt* attempt, Task<Result<T>> task) {
    attempt->result.emplace(co_await task);
    finished_.notify_all();
  }

  EventLoop& loop_;
  Condition finished_;
  std::list<Attempt> pending_;
  TaskScope tasks_;
};

}  // namespace capfs
