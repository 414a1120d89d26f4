#pragma once

// Records and merges the measurements of a load, from any number of machines.

#include "base/result.h"
#include "base/units.h"
#include "bench/load/load.pb.h"

namespace capfs {

void record_latency(proto::LatencyHistogram& histogram, Duration latency);
void merge_histograms(proto::LatencyHistogram& total, const proto::LatencyHistogram& part);
uint64_t count_samples(const proto::LatencyHistogram& histogram);
// Returns a value that is at most 1/64 above the quantile, or 0 without a sample.
Duration compute_quantile(const proto::LatencyHistogram& histogram, double fraction);

// kCorrupt counts as wrong data, and any other code as an error.
void record_failure(proto::LoadResult& result, const Error& error);
proto::LoadResult::Interval& get_interval(proto::LoadResult& result, int index);
void merge_results(proto::LoadResult& total, const proto::LoadResult& part);
// Adds only the lapsed leases and the lost sessions of `part`.
void add_session_failures(proto::LoadResult& total, const proto::LoadResult& part);
// Fails if `result` has wrong data or an error.
Result<void> check_load_result(const proto::LoadResult& result);

}  // namespace capfs
