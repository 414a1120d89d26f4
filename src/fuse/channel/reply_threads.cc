#include "fuse/channel/reply_threads.h"

#include <sched.h>

#include <algorithm>

namespace capfs::fuse {
namespace {

// Callers are concurrent once they have changed several times at less than this interval.
constexpr Duration kCallerChangeInterval = 100us;
constexpr int kMinCallerChangeCount = 8;
constexpr int kMaxCallerChangeCount = 32;
// After this time without a poll, the threads are probably preempted.
constexpr Duration kMaxPollInterval = 50us;

}  // namespace

ReplyThreads::ReplyThreads(size_t max_thread_count, Duration poll_duration)
    : max_thread_count_(max_thread_count),
      poll_duration_(poll_duration),
      pool_("fuse-poll-reply", std::max<size_t>(max_thread_count, 1)) {}

void ReplyThreads::observe_caller(uint32_t thread_id) {
  const MutexLock lock(mutex_);
  if (std::exchange(last_caller_id_, thread_id) == thread_id) return;
  const Clock::time_point now = Clock::now();
  concurrency_time_ = std::min(std::max(concurrency_time_, now) + kCallerChangeInterval,
                               now + (kMaxCallerChangeCount * kCallerChangeInterval));
}

bool ReplyThreads::try_submit(Callback& reply) {
  const Clock::time_point now = Clock::now();
  {
    const MutexLock lock(mutex_);
    if (concurrency_time_ < now + (kMinCallerChangeCount * kCallerChangeInterval)) return false;
    const bool is_polled = now - last_poll_time_.load() < kMaxPollInterval;
    if (is_polled && replies_.size() < thread_count_) {
      replies_.push_back(std::move(reply));
      has_replies_ = true;
      return true;
    }
    if ((!is_polled && thread_count_ > 0) || thread_count_ == max_thread_count_ ||
        std::exchange(is_thread_starting_, true)) {
      return false;
    }
  }
  pool_.submit([this] { run_thread(); });
  return false;
}

void ReplyThreads::run_thread() {
  {
    const MutexLock lock(mutex_);
    is_thread_starting_ = false;
    ++thread_count_;
  }
  while (Callback reply = take_reply()) reply();
}

Callback ReplyThreads::take_reply() {
  const Clock::time_point deadline = Clock::now() + poll_duration_;
  for (;; sched_yield()) {
    const Clock::time_point now = Clock::now();
    last_poll_time_ = now;
    if (!has_replies_ && now < deadline) continue;
    const MutexLock lock(mutex_);
    if (!replies_.empty()) {
      Callback reply = std::move(replies_.front());
      replies_.pop_front();
      has_replies_ = !replies_.empty();
      return reply;
    }
    if (now < deadline) continue;
    --thread_count_;
    return nullptr;
  }
}

}  // namespace capfs::fuse
