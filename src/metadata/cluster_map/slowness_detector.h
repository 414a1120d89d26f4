#pragma once

#include <deque>
#include <map>
#include <string>

#include "base/event_loop.h"

namespace capfs {

// Judges whether one data server is slow. Lag alone does not show that: in a saturated cluster, the
// whole queue forms at the server with the lowest capacity, however small the difference. So its
// total throughput must also be far below the rate at which the others store a single chunk.
class SlownessDetector {
 public:
  // The arguments are as in HeartbeatResponse and ReportLaggingMember.
  void record_transferred_bytes(TimePoint now, uint64_t transferred_bytes);
  void record_report(TimePoint now, const std::string& reporter_name, uint64_t quorum_rate);

  bool is_slow(TimePoint now) const;

 private:
  struct Sample {
    TimePoint time;
    uint64_t value = 0;
  };

  std::deque<Sample> transferred_bytes_;
  std::map<std::string, Sample> quorum_rates_;  // By reporter.
};

}  // namespace capfs
