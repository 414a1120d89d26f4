#pragma once

#include "base/async.h"
#include "base/disk.h"

namespace capfs {

// Decides whether a data disk has failed, from the results of appends and of its own probes. Owned
// by one event loop.
class DiskMonitor {
 public:
  DiskMonitor(EventLoop& loop, Disk& disk)
      : loop_(loop), disk_(disk), probe_time_(loop.get_time()) {}

  void record_append(const Result<void>& result);
  // Starts a probe in the background if one is due. It writes only after a failure.
  void request_probe();
  // True from repeated I/O errors until a write succeeds, and while a probe is stuck.
  bool is_failing() const;
  bool is_stuck(TimePoint start_time) const;

 private:
  void record_failure();
  Task<> run_probe();

  EventLoop& loop_;
  Disk& disk_;
  size_t consecutive_failure_count_ = 0;
  TimePoint failure_time_;
  TimePoint probe_time_;  // The start of the last probe.
  bool is_probing_ = false;
  TaskScope tasks_;
};

}  // namespace capfs
