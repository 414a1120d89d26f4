#pragma once

#include <map>
#include <set>
#include <string>

#include "base/mutex.h"
#include "base/units.h"

namespace capfs {

// Limits the use of the reserved handshake capacity by hosts that do not authenticate. A
// ClientHello claims that capacity before its certificate is known, so each claim counts against
// its host until the handshake confirms it or it expires. Thread-safe.
class ReservationLimiter {
 public:
  static constexpr int kMaxUnconfirmedClaimCount = 32;  // Per host.
  // One unconfirmed claim of a host expires in each such interval.
  static constexpr Duration kClaimExpiryInterval = 2s;
  // While this many hosts have unconfirmed claims, a further one must have authenticated before.
  static constexpr size_t kMaxClaimingHostCount = 256;

  // Returns false if the handshake must use the workers' queue.
  bool admit_claim(const std::string& host, TimePoint now);
  // Reports that `host` has authenticated as a server or an administrator. `was_admitted` is the
  // result of admit_claim() for that handshake.
  void confirm_claim(const std::string& host, bool was_admitted);

 private:
  Mutex mutex_;
  // By host, the time at which its last unconfirmed claim expires.
  std::map<std::string, TimePoint> expiry_times_ ABSL_GUARDED_BY(mutex_);
  std::set<std::string> authenticated_hosts_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace capfs
