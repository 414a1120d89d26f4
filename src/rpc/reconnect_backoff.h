#pragma once

#include <map>

#include "base/backoff.h"
#include "base/cluster_config.h"
#include "base/result.h"

namespace capfs {

// Spaces the connection attempts to addresses that keep failing. The delay counts from the start of
// an attempt, so one that timed out is repeated at once. Owned by one event loop.
class ReconnectBackoff {
 public:
  explicit ReconnectBackoff(EventLoop& loop) : loop_(loop) {}

  // Repeats the last error until the next attempt is due. Waiting instead would keep the caller
  // from trying another replica.
  Result<void> check_attempt(const Address& address) const {
    const auto entry = entries_.find(address);
    if (entry == entries_.end() || loop_.get_time() >= entry->second.attempt_time) return {};
    return make_error(ErrorCode::kUnavailable, "{}", entry->second.error_message);
  }

  void record_failure(const Address& address, TimePoint start_time, const Error& error) {
    if (entries_.size() >= kMaxAddressCount) entries_.clear();
    Entry& entry =
        entries_.try_emplace(address, Backoff(loop_, kMinDelay, kMaxDelay)).first->second;
    entry.attempt_time = start_time + entry.backoff.take_delay();
    entry.error_message = error.message;
  }

  void record_success(const Address& address) { entries_.erase(address); }

 private:
  static constexpr Duration kMinDelay = 10ms;
  // Also the longest time for which a restarted server stays unused.
  static constexpr Duration kMaxDelay = 500ms;
  static constexpr size_t kMaxAddressCount = 4096;

  struct Entry {
    Backoff backoff;
    TimePoint attempt_time{};
    std::string error_message{};
  };

  EventLoop& loop_;
  std::map<Address, Entry> entries_;
};

}  // namespace capfs
