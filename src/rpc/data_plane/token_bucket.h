#pragma once

#include <algorithm>
#include <utility>

#include "base/units.h"

namespace capfs {

// A budget of events that time and other events refill. It starts full.
class TokenBucket {
 public:
  TokenBucket(double capacity, double tokens_per_second, TimePoint now)
      : capacity_(capacity),
        tokens_per_second_(tokens_per_second),
        token_count_(capacity),
        refill_time_(now) {}

  void add_tokens(double count) { token_count_ += count; }

  bool try_take_token(TimePoint now) {
    const std::chrono::duration<double> elapsed = now - std::exchange(refill_time_, now);
    token_count_ = std::min(capacity_, token_count_ + (elapsed.count() * tokens_per_second_));
    if (token_count_ < 1) return false;
    --token_count_;
    return true;
  }

 private:
  double capacity_;
  double tokens_per_second_;
  double token_count_;
  TimePoint refill_time_;
};

}  // namespace capfs
