#pragma once

#include "base/async.h"
#include "bench/load/data_set.h"
#include "bench/load/load_target.h"
#include "bench/load/popularity.h"

namespace capfs {

inline constexpr int kFailedLookupsPerOpen = 3;

// Extends `step` by a burst of `open_rate` for `burst_duration`, and then by its own duration
// again.
void add_burst(proto::LoadStep& step, double open_rate, Duration burst_duration);

// What one client remembers from step to step.
struct LoadClientState {
  LoadClientState(const proto::LoadStep& step, uint32_t index);

  DataSet data_set;
  uint32_t client_index;
  uint32_t run_count = 0;
  // Without those that the client has created, unless it is the only client.
  DistinctIndexSource unread_files;
  DistinctIndexSource unread_artifacts;
  // The client's counters when they were last read, by their names in LoadResult::totals.
  std::map<std::string, double> counter_values;
};

// Adds to `result` what the client has counted since the previous call with `state`.
Task<> collect_client_counters(LoadTarget* target, LoadClientState* state,
                               proto::LoadResult* result);

// Runs one client's share of a KIND_RUN step. The load is open-loop: each operation has a scheduled
// start, which does not depend on the others, and its latency counts from then. The reads depend on
// the data set's seed and on `state` alone, so a second run with them reads the same files.
//
//   open            a small file, which is then read and closed
//   failed_lookup   an absent name beside a small file
//   create          a small file in a shared directory, synced and published by a rename
//   remove          such a file, some creates later
//   read, write     1 MiB of an artifact; these follow each other at the step's rate
Task<proto::LoadResult> run_load(EventLoop* loop, LoadTarget* target, LoadClientState* state,
                                 proto::LoadStep step);

}  // namespace capfs
