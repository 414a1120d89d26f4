#include "rpc/counted_log.h"

#include <spdlog/spdlog.h>

namespace capfs {

void CountedLog::log_warning(std::string message) {
  const MutexLock lock(mutex_);
  if (is_counting_) {
    ++warning_count_;
    last_message_ = std::move(message);
    return;
  }
  is_counting_ = true;
  spdlog::warn("{}", message);
  loop_.post([self = shared_from_this()] { self->start_interval(); });
}

void CountedLog::start_interval() {
  loop_.start_timer(kInterval, [self = shared_from_this()] { self->finish_interval(); });
}

void CountedLog::finish_interval() {
  const MutexLock lock(mutex_);
  is_counting_ = warning_count_ > 0;
  if (!is_counting_) return;
  spdlog::warn("{} (the last of {} in {}s)", last_message_, warning_count_, kInterval / 1s);
  warning_count_ = 0;
  start_interval();
}

}  // namespace capfs
