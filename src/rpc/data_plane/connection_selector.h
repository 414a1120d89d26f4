#pragma once

#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <array>
#include <cstdint>
#include <numeric>
#include <ranges>
#include <utility>

namespace capfs {

// Spreads the bulk calls to one address over parallel connections. Each connection is encrypted by
// one thread and has one TCP window, and either can limit its rate.
class ConnectionSelector {
 public:
  static constexpr uint32_t kConnectionCount = 4;

  enum class CallKind : uint8_t {
    kBulk,
    kShort,
    kControl,  // Sent on a connection of its own, so it opens none of these.
  };

  // Returns the CallOptions::connection_index that has the fewest unfinished calls. A tie goes to
  // the lowest index, so a caller without concurrent calls opens one connection.
  uint32_t select_connection() const {
    return std::ranges::min_element(call_counts_) - call_counts_.begin();
  }

  // Like select_connection(), among the connections that earlier calls have opened. Prefers one
  // without a kBulk call, whose chunk would have to pass first.
  uint32_t select_used_connection() const {
    const auto get_cost = [this](uint32_t index) {
      return std::pair(bulk_call_counts_.at(index), call_counts_.at(index));
    };
    return std::ranges::min(std::views::iota(0U, max_used_index_ + 1), {}, get_cost);
  }

  // True if each opened connection has a kBulk call.
  bool is_blocked_by_bulk() const { return bulk_call_counts_.at(select_used_connection()) > 0; }

  // Counts a call on `connection_index` until the result is destroyed. The selector must outlive
  // the result.
  [[nodiscard]] auto track_call(uint32_t connection_index, CallKind kind) {
    const uint32_t bulk_count = kind == CallKind::kBulk ? 1 : 0;
    ++call_counts_.at(connection_index);
    bulk_call_counts_.at(connection_index) += bulk_count;
    if (kind != CallKind::kControl) max_used_index_ = std::max(max_used_index_, connection_index);
    return absl::Cleanup([this, connection_index, bulk_count] {
      --call_counts_.at(connection_index);
      bulk_call_counts_.at(connection_index) -= bulk_count;
    });
  }

  uint32_t count_calls() const { return std::reduce(call_counts_.begin(), call_counts_.end()); }

 private:
  std::array<uint32_t, kConnectionCount> call_counts_{};
  std::array<uint32_t, kConnectionCount> bulk_call_counts_{};
  uint32_t max_used_index_ = 0;
};

}  // namespace capfs
