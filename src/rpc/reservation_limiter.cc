#include "rpc/reservation_limiter.h"

namespace capfs {
namespace {

constexpr size_t kMaxAuthenticatedHostCount = 16384;

}  // namespace

bool ReservationLimiter::admit_claim(const std::string& host, TimePoint now) {
  const MutexLock lock(mutex_);
  std::erase_if(expiry_times_, [now](const auto& entry) { return entry.second <= now; });
  if (expiry_times_.size() >= kMaxClaimingHostCount && !expiry_times_.contains(host) &&
      !authenticated_hosts_.contains(host)) {
    return false;
  }
  TimePoint& expiry_time = expiry_times_.try_emplace(host, now).first->second;
  if (expiry_time - now > (kMaxUnconfirmedClaimCount - 1) * kClaimExpiryInterval) return false;
  expiry_time += kClaimExpiryInterval;
  return true;
}

void ReservationLimiter::confirm_claim(const std::string& host, bool was_admitted) {
  const MutexLock lock(mutex_);
  if (authenticated_hosts_.size() >= kMaxAuthenticatedHostCount) authenticated_hosts_.clear();
  authenticated_hosts_.insert(host);
  const auto entry = expiry_times_.find(host);
  if (was_admitted && entry != expiry_times_.end()) entry->second -= kClaimExpiryInterval;
}

}  // namespace capfs
