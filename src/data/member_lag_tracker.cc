#include "data/member_lag_tracker.h"

#include <algorithm>

namespace capfs {
namespace {

constexpr Duration kMinLateLatency = 500ms;
constexpr int kMinLatencyRatio = 4;
constexpr Duration kMinLagDuration = 3s;
// No write starts while those of all clients wait.
constexpr Duration kMinStallDuration = 8s;
// Ends a period without further writes.
constexpr Duration kMaxSampleGap = 15s;
// Small writes may be timely even on a slow link.
constexpr uint64_t kMinLateBytesPerTimelyByte = 4;

}  // namespace

bool MemberLagTracker::is_late(const WriteSample& write, Duration member_latency) {
  return member_latency >= std::max(kMinLateLatency, kMinLatencyRatio * write.quorum_latency);
}

void MemberLagTracker::record_late_write(const WriteSample& write, TimePoint now) {
  if (!period_ || now - period_->update_time > kMaxSampleGap) {
    period_ = {.first_start_time = write.start_time, .last_start_time = write.start_time};
  }
  period_->last_start_time = std::max(period_->last_start_time, write.start_time);
  period_->update_time = now;
  period_->late_bytes += write.size;
  period_->total_quorum_latency += write.quorum_latency;
}

void MemberLagTracker::record_timely_write(uint64_t size) {
  if (!period_) return;
  period_->timely_bytes += size;
  if (period_->late_bytes < kMinLateBytesPerTimelyByte * period_->timely_bytes) period_.reset();
}

std::optional<uint64_t> MemberLagTracker::get_quorum_rate(TimePoint now) const {
  if (!period_ || (period_->last_start_time - period_->first_start_time < kMinLagDuration &&
                   now - period_->first_start_time < kMinStallDuration)) {
    return std::nullopt;
  }
  const std::chrono::duration<double> latency =
      std::max<Duration>(period_->total_quorum_latency, 1us);
  return static_cast<uint64_t>(static_cast<double>(period_->late_bytes) / latency.count());
}

}  // namespace capfs
