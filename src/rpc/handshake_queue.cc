#include "rpc/handshake_queue.h"

#include <sys/resource.h>
#include <unistd.h>

namespace capfs {

std::optional<Duration> HandshakeQueue::admit_step(const std::string& host, Callback step) {
  {
    const MutexLock lock(mutex_);
    const auto retry_delay = admission_.admit_handshake(host, std::chrono::steady_clock::now());
    publish_backlog();
    if (retry_delay) return retry_delay;
  }
  submit_step(/*is_first=*/true, [this, host, step = std::move(step)]() mutable {
    step();
    const MutexLock lock(mutex_);
    admission_.release_handshake(host, std::chrono::steady_clock::now());
    publish_backlog();
  });
  return std::nullopt;
}

bool HandshakeQueue::has_backlog() const {
  return HandshakeAdmission::Backlog{deferral_end_time_, overdue_time_}.contains(
      std::chrono::steady_clock::now());
}

void HandshakeQueue::publish_backlog() {
  const HandshakeAdmission::Backlog backlog = admission_.get_backlog();
  deferral_end_time_ = backlog.deferral_end_time;
  overdue_time_ = backlog.overdue_time;
}

void HandshakeQueue::submit_step(bool is_first, Callback step) {
  {
    const MutexLock lock(mutex_);
    (is_first ? first_steps_ : later_steps_).push_back(std::move(step));
  }
  pool_.submit([this] {
    if (niceness_ != 0) setpriority(PRIO_PROCESS, gettid(), niceness_);
    take_step()();
  });
}

Callback HandshakeQueue::take_step() {
  const MutexLock lock(mutex_);
  std::deque<Callback>& steps = later_steps_.empty() ? first_steps_ : later_steps_;
  Callback step = std::move(steps.front());
  steps.pop_front();
  return step;
}

}  // namespace capfs
