#pragma once

#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <array>
#include <cstdint>
#include <numeric>

namespace capfs {

// Spreads the bulk calls to one address over parallel connections. Each connection is encrypted by
// one thread and has one TCP window, and either can limit its rate.
class ConnectionSelector {
 public:
  static constexpr uint32_t kConnectionCount = 4;

  // Returns the CallOptions::connection_index that has the fewest unfinished calls. A tie goes to
  // the lowest index, so a caller without concurrent calls opens one connection.
  uint32_t select_connection() const {
    return std::ranges::min_element(call_counts_) - call_counts_.begin();
  }

  // Like select_connection(), among the connections that earlier calls have opened.
  uint32_t select_used_connection() const {
    return std::min_element(call_counts_.begin(), call_counts_.begin() + max_used_index_ + 1) -
           call_counts_.begin();
  }

  // Counts a call on `connection_index` until the result is destroyed. The selector must outlive
  // the result. `opens_connection` is false for a call that is sent on another connection.
  [[nodiscard]] auto track_call(uint32_t connection_index, bool opens_connection) {
    uint32_t* call_count = &call_counts_.at(connection_index);
    ++*call_count;
    if (opens_connection) max_used_index_ = std::max(max_used_index_, connection_index);
    return absl::Cleanup([call_count] { --*call_count; });
  }

  uint32_t count_calls() const { return std::reduce(call_counts_.begin(), call_counts_.end()); }

 private:
  std::array<uint32_t, kConnectionCount> call_counts_{};
  uint32_t max_used_index_ = 0;
};

}  // namespace capfs
