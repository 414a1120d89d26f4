#pragma once

// The steps of `capfs bench handoff`, as its writer sends them.

#include "bench/coordinator.h"
#include "bench/handoff.pb.h"

namespace capfs {

inline constexpr BenchmarkProtocol kHandoffProtocol{
    .format = "handoff/2", .client_noun = "reader", .poll_interval = 1s, .silence_timeout = 15s};

struct ReadSample {
  std::string reader_name;
  proto::HandoffOutcome outcome;
  // StepReport::end_time, which is late by the delay of one message.
  TimePoint end_time;
};

// Has every reader execute `read`, and returns one sample for each. A lost reader has failed.
Result<std::vector<ReadSample>> run_handoff_step(Coordinator& coordinator,
                                                 const proto::HandoffRead& read, Duration timeout);

}  // namespace capfs
