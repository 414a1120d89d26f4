#include "bench/load/load_result.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <map>

#include "base/text.h"

namespace capfs {
namespace {

// A bucket holds the values that agree in this many leading bits.
constexpr int kMantissaBitCount = 7;
constexpr size_t kMaxFailureLength = 512;

uint32_t get_bucket_index(uint64_t value) {
  const int exponent = std::max<int>(std::bit_width(value), kMantissaBitCount) - kMantissaBitCount;
  return (exponent << kMantissaBitCount) + (value >> exponent);
}

double get_bucket_end(uint32_t bucket_index) {
  return std::ldexp((bucket_index % (1U << kMantissaBitCount)) + 1,
                    static_cast<int>(bucket_index >> kMantissaBitCount));
}

template <typename Map>
void add_values(Map& total, const Map& part) {
  for (const auto& [key, value] : part) total[key] += value;
}

}  // namespace

void record_latency(proto::LatencyHistogram& histogram, Duration latency) {
  ++(*histogram.mutable_counts())[get_bucket_index(std::max(latency, Duration()).count())];
}

void merge_histograms(proto::LatencyHistogram& total, const proto::LatencyHistogram& part) {
  add_values(*total.mutable_counts(), part.counts());
}

uint64_t count_samples(const proto::LatencyHistogram& histogram) {
  uint64_t sample_count = 0;
  for (const auto& [bucket_index, count] : histogram.counts()) sample_count += count;
  return sample_count;
}

Duration compute_quantile(const proto::LatencyHistogram& histogram, double fraction) {
  double remaining_count = std::ceil(static_cast<double>(count_samples(histogram)) * fraction);
  const std::map<uint32_t, uint64_t> counts(histogram.counts().begin(), histogram.counts().end());
  for (const auto& [bucket_index, count] : counts) {
    remaining_count -= static_cast<double>(count);
    if (remaining_count <= 0) return Duration(std::llround(get_bucket_end(bucket_index)));
  }
  return {};
}

void record_failure(proto::LoadResult& result, const Error& error) {
  proto::LoadResult failure;
  const bool is_wrong = error.code == ErrorCode::kCorrupt;
  failure.set_wrong_count(is_wrong ? 1 : 0);
  failure.set_error_count(is_wrong ? 0 : 1);
  failure.set_first_failure(error.message);
  merge_results(result, failure);
}

proto::LoadResult::Interval& get_interval(proto::LoadResult& result, int index) {
  while (result.intervals_size() <= index) result.add_intervals();
  return *result.mutable_intervals(index);
}

void merge_results(proto::LoadResult& total, const proto::LoadResult& part) {
  for (const auto& [operation, histogram] : part.latencies()) {
    merge_histograms((*total.mutable_latencies())[operation], histogram);
  }
  add_values(*total.mutable_totals(), part.totals());
  add_values(*total.mutable_rates(), part.rates());
  for (int index = 0; index < part.intervals_size(); ++index) {
    const proto::LoadResult::Interval& added = part.intervals(index);
    proto::LoadResult::Interval& interval = get_interval(total, index);
    interval.set_open_count(interval.open_count() + added.open_count());
    interval.set_read_bytes(interval.read_bytes() + added.read_bytes());
    interval.set_max_latency_ns(std::max(interval.max_latency_ns(), added.max_latency_ns()));
    merge_histograms(*interval.mutable_open_latencies(), added.open_latencies());
  }
  if (total.first_failure().empty() || (total.wrong_count() == 0 && part.wrong_count() > 0)) {
    total.set_first_failure(part.first_failure().substr(0, kMaxFailureLength));
  }
  total.set_wrong_count(total.wrong_count() + part.wrong_count());
  total.set_error_count(total.error_count() + part.error_count());
  total.set_client_count(total.client_count() + part.client_count());
  total.set_max_uptime_ns(std::max(total.max_uptime_ns(), part.max_uptime_ns()));
}

void add_session_failures(proto::LoadResult& total, const proto::LoadResult& part) {
  for (const char* name : {"lease_lapses", "lost_sessions"}) {
    if (part.totals().contains(name)) (*total.mutable_totals())[name] += part.totals().at(name);
  }
}

Result<void> check_load_result(const proto::LoadResult& result) {
  if (result.wrong_count() > 0) {
    return make_error(ErrorCode::kCorrupt, "operations with WRONG DATA: {}. The first: {}",
                      result.wrong_count(), escape_bytes(result.first_failure()));
  }
  if (result.error_count() == 0) return {};
  return make_error(ErrorCode::kIoError, "failed operations: {}. The first: {}",
                    result.error_count(), escape_bytes(result.first_failure()));
}

}  // namespace capfs
