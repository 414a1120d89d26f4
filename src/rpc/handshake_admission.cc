#include "rpc/handshake_admission.h"

#include <algorithm>
#include <utility>

namespace capfs {
namespace {

constexpr size_t kMinCapacity = 8;
constexpr size_t kMaxCapacity = 1024;
// With fewer, one short stall delays the return of thousands of clients by seconds.
constexpr int kAveragedSampleCount = 64;

}  // namespace

std::optional<Duration> HandshakeAdmission::admit_handshake(const std::string& host,
                                                            TimePoint now) {
  const size_t capacity =
      std::clamp<size_t>(kMaxQueueDelay / release_interval_, kMinCapacity, kMaxCapacity);
  const auto entry = queued_counts_by_host_.find(host);
  if (queued_count_ + (entry == queued_counts_by_host_.end() ? 0 : entry->second) < capacity) {
    if (queued_count_++ == 0) interval_start_time_ = now;
    ++queued_counts_by_host_[host];
    return std::nullopt;
  }
  // The first one returns before the queue is empty.
  const Duration min_delay = release_interval_ * static_cast<int64_t>(queued_count_) / 2;
  last_retry_time_ = std::max(last_retry_time_, now + min_delay) + release_interval_;
  if (last_retry_time_ > now + kMaxRetryDelay) last_retry_time_ = now + kMaxRetryDelay / 2;
  deferral_end_time_ = std::max(deferral_end_time_, last_retry_time_ + kMaxQueueDelay);
  return last_retry_time_ - now;
}

HandshakeAdmission::Backlog HandshakeAdmission::get_backlog() const {
  constexpr Duration kMaxNormalDelay = kMaxQueueDelay / 2;
  Backlog backlog{.deferral_end_time = deferral_end_time_};
  if (release_interval_ * static_cast<int64_t>(queued_count_) > kMaxNormalDelay) {
    backlog.overdue_time = TimePoint::min();
  } else if (queued_count_ > 0) {
    backlog.overdue_time = interval_start_time_ + kMaxNormalDelay;
  }
  return backlog;
}

void HandshakeAdmission::release_handshake(const std::string& host, TimePoint now) {
  if (--queued_counts_by_host_.at(host) == 0) queued_counts_by_host_.erase(host);
  --queued_count_;
  const Duration sample =
      std::clamp<Duration>(now - std::exchange(interval_start_time_, now), 1us, kMaxQueueDelay);
  release_interval_ += (sample - release_interval_) / kAveragedSampleCount;
}

}  // namespace capfs
