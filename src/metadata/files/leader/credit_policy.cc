#include "metadata/files/leader/credit_policy.h"

#include <algorithm>

#include "protocol/limits.h"

namespace capfs::files {
namespace {

constexpr Duration kUpdateInterval = 100ms;
// Enough updates to restore every initial value.
constexpr Duration kMaxUpdateLag = 10s;
constexpr uint64_t kUpdatesPerDemandPeriod = 10;
// Small windows mean one message per request, so pacing comes first.
constexpr Duration kMaxQueueWait = 500ms;
constexpr size_t kMinPoolSize = 1024;
constexpr size_t kMinWindowSize = 2;

// Fewer sessions cannot fill a queue with packets.
constexpr size_t kMinPacedSessionCount = 32;
constexpr Duration kToleratedQueueingDelay = 25ms;
constexpr int kSendIntervalGain = 4;
constexpr Duration kMaxQueueingDelay = kToleratedQueueingDelay + 500ms;
constexpr int kRiseDivisor = 4;
constexpr int kFallDivisor = 8;
// Above this delay, the average rises twice as fast and falls half as fast, which damps the
// oscillation of the queues. One slow confirmation stays below it. See journal/unlogged-grants.md.
constexpr Duration kCongestedQueueingDelay = 2 * kToleratedQueueingDelay;

constexpr Duration kSiblingLookupInterval = 10ms;
constexpr int kSiblingLookupBurstCount = 16;

}  // namespace

void CreditPolicy::record_demand(SessionId session_id, bool has_backlog) {
  active_sessions_.add_session(session_id);
  if (has_backlog) backlogged_sessions_.add_session(session_id);
}

void CreditPolicy::record_confirmation(Duration duration) {
  min_confirmation_duration_ = std::min(min_confirmation_duration_, duration);
  last_confirmation_delay_ = duration - min_confirmation_duration_;
  last_confirmation_time_ = loop_.get_time();
  recent_delay_ = std::max(recent_delay_, last_confirmation_delay_);
}

void CreditPolicy::update_credits(Duration queue_wait) {
  const bool has_long_queue = queue_wait > kMaxQueueWait;
  recent_delay_ = std::max(recent_delay_, queue_wait);
  const TimePoint now = loop_.get_time();
  // Slow confirmations are also rare, and an interval without one does not show a short queue.
  if (now < last_confirmation_time_ + last_confirmation_delay_) {
    recent_delay_ = std::max(recent_delay_, last_confirmation_delay_);
  }
  for (update_time_ = std::max(update_time_, now - kMaxUpdateLag);
       update_time_ + kUpdateInterval <= now; update_time_ += kUpdateInterval) {
    // The queue was not observed during the intervals without a call.
    const bool is_latest = update_time_ + (2 * kUpdateInterval) > now;
    pool_size_ = std::clamp(has_long_queue && is_latest ? pool_size_ * 9 / 10 : pool_size_ * 9 / 8,
                            kMinPoolSize, kMaxPoolSize);
    const Duration change =
        std::min(std::exchange(recent_delay_, {}), kMaxQueueingDelay) - queueing_delay_;
    const int factor = queueing_delay_ > kCongestedQueueingDelay ? 2 : 1;
    queueing_delay_ += change / (change > 0s ? kRiseDivisor / factor : kFallDivisor * factor);
    if (++update_count_ % kUpdatesPerDemandPeriod != 0) continue;
    active_sessions_.start_period();
    backlogged_sessions_.start_period();
  }
  send_interval_ =
      active_sessions_.estimate_count() < kMinPacedSessionCount
          ? 0s
          : std::max<Duration>(kSendIntervalGain * (queueing_delay_ - kToleratedQueueingDelay), 0s);
}

bool CreditPolicy::admit_sibling_lookup() {
  if (active_sessions_.estimate_count() < kMinPacedSessionCount) return true;
  const TimePoint now = loop_.get_time();
  if (is_withholding_credits() ||
      sibling_refill_time_ >= now + (kSiblingLookupBurstCount * kSiblingLookupInterval)) {
    return false;
  }
  sibling_refill_time_ = std::max(sibling_refill_time_, now) + kSiblingLookupInterval;
  return true;
}

proto::SessionCredits CreditPolicy::get_credits(SessionId session_id, size_t session_count) const {
  const size_t share_count = backlogged_sessions_.has_session(session_id)
                                 ? backlogged_sessions_.estimate_count()
                                 : session_count;
  proto::SessionCredits credits;
  credits.set_window_size(std::clamp(pool_size_ / std::max<size_t>(share_count, 1), kMinWindowSize,
                                     kMaxWaitingRequests));
  credits.set_send_interval_ms(send_interval_ / 1ms);
  return credits;
}

}  // namespace capfs::files
