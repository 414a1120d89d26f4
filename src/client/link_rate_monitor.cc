#include "client/link_rate_monitor.h"

namespace capfs {
namespace {

// Exceeds the burst of a traffic shaper.
constexpr uint64_t kMinSampleBytes = 16 * kMiB;
constexpr Duration kMaxSampleDuration = 250ms;
constexpr Duration kFastLinkLifetime = 10min;

}  // namespace

void LinkRateMonitor::record_transfer(uint64_t byte_count, Duration duration) {
  const TimePoint now = loop_.get_time();
  const TimePoint start_time = now - duration;
  if (now > sample_start_time_ + kMaxSampleDuration) {
    sample_start_time_ = start_time;
    sample_bytes_ = 0;
  }
  // The bytes of an earlier transfer may have crossed the link before the sample started.
  if (start_time < sample_start_time_) return;
  sample_bytes_ += byte_count;
  if (sample_bytes_ >= kMinSampleBytes &&
      now - sample_start_time_ < Duration(sample_bytes_ * std::nano::den / kFastBytesPerSecond)) {
    fast_expiry_time_ = now + kFastLinkLifetime;
    sample_start_time_ = TimePoint::min();
  }
}

}  // namespace capfs
