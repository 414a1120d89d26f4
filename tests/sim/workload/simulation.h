#pragma once

#include "base/result.h"
#include "base/units.h"
#include "sim/workload/probes.h"

namespace capfs::sim {

inline constexpr uint64_t kMinOperationCount = 1000;

struct SimulationResult {
  // Describes the first violation.
  Result<void> verdict;
  Probes probes;
  // Equal in two runs of one seed.
  uint64_t trace_hash = 0;
};

// Runs a whole cluster under a workload of at least kMinOperationCount operations and at least one
// fault, lets it heal, and checks the history. The arguments determine everything. The default
// logger's lines show the simulated time meanwhile. Aborts if the system under test does. If
// `is_reconfigured`, the cluster starts with one shard, and its topology changes during the faults.
SimulationResult run_simulation(uint64_t seed, uint32_t shard_count = 1,
                                bool is_reconfigured = false);

}  // namespace capfs::sim
