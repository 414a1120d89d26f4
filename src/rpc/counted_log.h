#pragma once

#include <memory>
#include <string>

#include "base/event_loop.h"
#include "base/mutex.h"

namespace capfs {

// Logs one kind of warning that a peer can cause at any rate: the first at once, and the later ones
// as a count for each kInterval. Thread-safe. Must be owned by a shared_ptr.
class CountedLog : public std::enable_shared_from_this<CountedLog> {
 public:
  static constexpr Duration kInterval = 10s;

  explicit CountedLog(EventLoop& loop) : loop_(loop) {}

  void log_warning(std::string message);

 private:
  void start_interval();
  void finish_interval();

  EventLoop& loop_;
  Mutex mutex_;
  bool is_counting_ ABSL_GUARDED_BY(mutex_) = false;
  size_t warning_count_ ABSL_GUARDED_BY(mutex_) = 0;
  std::string last_message_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace capfs
