#pragma once

// The steps of `capfs bench opens` and `capfs bench farm`, as their coordinator sends them.

#include "bench/coordinator.h"
#include "bench/load/load.pb.h"

namespace capfs {

inline constexpr BenchmarkProtocol kLoadProtocol{
    .format = "load/2", .client_noun = "client", .poll_interval = 4s, .silence_timeout = 30s};

// Has every client run `step`, and merges the results. Fills in the step's client count and index.
// The result lacks the clients of a lost worker.
Result<proto::LoadResult> run_load_step(Coordinator& coordinator, proto::LoadStep step,
                                        Duration timeout);

}  // namespace capfs
